package io.kestrel.udm;

import io.kestrel.client.NodeClient;
import io.kestrel.client.UdmCalls;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.UdmRequest;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts the exchanges' calls as the shards have room. Whatever follows a phone's authentication
 * goes first, so an overload turns away only phones that have yet to begin.
 */
final class CallQueue {
  /** Diameter may take all the room, and must not starve 5G. */
  private static final int LEAST_A_TURN = 16;

  /** A second's wait is better than a refusal, which costs the phone ten. */
  private static final long SHED_NANOS = 1_000_000_000;

  private record Waiting(Exchange exchange, Runnable start) {}

  final UdmCalls repeater;
  private final NodeClient client;
  private final Queue<Waiting> sequels = new ArrayDeque<>();
  private final Queue<Waiting> beginnings = new ArrayDeque<>();

  CallQueue(NodeClient client) {
    this.client = client;
    repeater = new UdmCalls(client);
  }

  /** Makes a phone's first call once, unless that would be too late. */
  void begin(Exchange exchange, Request request, Consumer<Answer> done) {
    beginnings.add(once(exchange, request, done));
  }

  /** Makes a later call once. */
  void follow(Exchange exchange, Request request, Consumer<Answer> done) {
    sequels.add(once(exchange, request, done));
  }

  /** Makes a write once, ahead of all that waits. */
  void tryOnce(Exchange exchange, UdmRequest request, Consumer<Answer> done) {
    repeater.call(request, client.nowNanos(), guarded(exchange, done));
  }

  /** Repeats a call for as long as its caller waits. A refusal ends the exchange. */
  void insist(Exchange exchange, UdmRequest request, Consumer<Answer> succeeded) {
    insist(exchange, request, null, succeeded);
  }

  /** The same, with a refusal that counts as a success. */
  void insist(
      Exchange exchange,
      UdmRequest request,
      @Nullable Refusal harmless,
      Consumer<Answer> succeeded) {
    Consumer<Answer> done =
        answer -> {
          if (answer instanceof Answer.Refused(Refusal reason) && reason != harmless) {
            Problems.end(exchange, answer);
          } else {
            succeeded.accept(answer);
          }
        };
    sequels.add(
        new Waiting(
            exchange,
            () ->
                repeater.call(
                    aged(request, exchange), exchange.deadlineNanos(), guarded(exchange, done))));
  }

  void endTurn() {
    while (!beginnings.isEmpty()
        && client.nowNanos() - beginnings.element().exchange.arrivedNanos > SHED_NANOS) {
      beginnings.remove().exchange.giveUp();
    }
    if (sequels.isEmpty() && beginnings.isEmpty()) {
      return;
    }
    for (int room = Math.max(LEAST_A_TURN, client.window().room() / 2); room > 0; ) {
      Waiting next = sequels.isEmpty() ? beginnings.poll() : sequels.poll();
      if (next == null) {
        return;
      }
      if (next.exchange.isAwaited() && client.nowNanos() - next.exchange.deadlineNanos() < 0) {
        next.exchange.guard(next.start);
        room--;
      } else {
        next.exchange.giveUp();
      }
    }
  }

  private UdmRequest aged(UdmRequest request, Exchange exchange) {
    long waitedNanos = Math.max(0, client.nowNanos() - exchange.arrivedNanos);
    return request instanceof UdmRequest.Write write
        ? write.with(write.sent().olderBy(waitedNanos))
        : request;
  }

  private Waiting once(Exchange exchange, Request request, Consumer<Answer> done) {
    return new Waiting(
        exchange, () -> client.call(request, client.nowNanos(), guarded(exchange, done)));
  }

  private static Consumer<Answer> guarded(Exchange exchange, Consumer<Answer> done) {
    return answer -> exchange.guard(() -> done.accept(answer));
  }
}
