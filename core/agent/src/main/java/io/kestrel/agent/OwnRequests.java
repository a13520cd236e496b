package io.kestrel.agent;

import io.kestrel.agent.app.PeerRequests;
import io.kestrel.agent.messages.RequestEncoder;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Our own requests take the ways of another HSS's. */
final class OwnRequests implements PeerRequests {
  private static final long OFFER_NANOS = 1_000_000_000;

  // The rests double. Together they outlast the repeat of a listing that was dropped.
  private static final long FIRST_REST_NANOS = 50_000_000;
  private static final long LAST_REST_NANOS = 1_600_000_000;

  private static final class Awaited {
    final long deadlineNanos;
    @Nullable Consumer<@Nullable Message> done;

    Awaited(long deadlineNanos, Consumer<@Nullable Message> done) {
      this.deadlineNanos = deadlineNanos;
      this.done = done;
    }

    void end(@Nullable Message answer) {
      Consumer<@Nullable Message> first = done;
      done = null;
      if (first != null) {
        first.accept(answer);
      }
    }
  }

  private final ArrayDeque<Awaited> awaited = new ArrayDeque<>();
  private final LongSupplier nowNanos;
  private final Relay relay;
  private final RequestEncoder requests;

  OwnRequests(Relay relay, RequestEncoder requests, LongSupplier nowNanos) {
    this.nowNanos = nowNanos;
    this.relay = relay;
    this.requests = requests;
  }

  @Override
  public void ask(
      Host host,
      Command command,
      long patienceNanos,
      Consumer<MessageWriter> body,
      Consumer<@Nullable Message> done) {
    var waiting = new Awaited(nowNanos.getAsLong() + patienceNanos, done);
    awaited.add(waiting);
    Relayed relayed = open(host, command, body, waiting.deadlineNanos);
    relayed.asker =
        (_, answer) -> waiting.end(answer != null && isFrom(host, answer) ? answer : null);
    relay.forward(relayed);
  }

  @Override
  public void tell(Host host, Command command, Consumer<MessageWriter> body) {
    offer(host, command, body, FIRST_REST_NANOS);
  }

  private void offer(Host host, Command command, Consumer<MessageWriter> body, long restNanos) {
    Relayed relayed = open(host, command, body, nowNanos.getAsLong() + OFFER_NANOS);
    relayed.asker =
        (_, answer) -> {
          if (answer == null && !relayed.mayHaveActed && restNanos <= LAST_REST_NANOS) {
            awaited.add(
                new Awaited(
                    nowNanos.getAsLong() + restNanos,
                    _ -> offer(host, command, body, 2 * restNanos)));
          }
        };
    relay.forward(relayed);
  }

  private Relayed open(
      Host host, Command command, Consumer<MessageWriter> body, long deadlineNanos) {
    MessageWriter out = requests.begin(command, 0, host);
    body.accept(out);
    Message request = new Message().wrap(out.end().array(), 0);
    Relayed relayed = relay.open(Relayed.Purpose.FROM_HSS);
    relayed.request.beginLike(request, 0).putAvpsOf(request).end();
    relayed.deadlineNanos = deadlineNanos;
    relayed.itinerary.open(request.applicationId(), Hashes.hostKey(host.realm()), false);
    relayed.itinerary.name(host.name(), host.key());
    return relayed;
  }

  /** Gives up on the answers whose time has passed, and ends the rests between offers. */
  void poll() {
    for (int left = awaited.size(); left > 0; left--) {
      Awaited next = awaited.remove();
      if (nowNanos.getAsLong() - next.deadlineNanos >= 0) {
        next.end(null);
      } else if (next.done != null) {
        awaited.add(next);
      }
    }
  }

  /** A relay may have answered, or have taken the request to another host of the realm. */
  private static boolean isFrom(Host host, Message answer) {
    AvpReader avps = answer.avps();
    return avps.find(Avp.ORIGIN_HOST) && avps.text().equalsIgnoreCase(host.name());
  }
}
