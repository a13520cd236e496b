package io.kestrel.admin;

import io.kestrel.client.NodeClient;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import io.kestrel.protocol.Activity;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CallHead;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** The only node of a cluster, with one profile, where every subscriber exists. */
class PlayedNode implements Link {
  final List<Request> served = new CopyOnWriteArrayList<>();
  volatile Profile profile = Profile.DEFAULT;

  /** Runs on the client's thread, once a request has been answered. */
  volatile Consumer<Request> afterAnswer = _ -> {};

  /** Answers that are given, in turn, in place of the usual ones to Get, Put, Forget and Drain. */
  final Queue<Answer> script = new ConcurrentLinkedQueue<>();

  /** When the call that is being served was sent, by the machine's clock. */
  long askedNanos;

  private final Queue<Long> sendingNanos = new ArrayDeque<>();
  private final NodeClient client;
  private final Queue<ToNode.Call> calls = new ArrayDeque<>();
  private final Map<Long, Answer.Claim> claims = new HashMap<>();

  PlayedNode(NodeClient client) {
    this.client = client;
    client.onOpen(this);
    for (int partition = 0; partition < client.topology().partitions(); partition++) {
      say(new ToAgent.Hosting(partition, 1, Readiness.SERVING));
    }
  }

  /** One turn of the client's thread. */
  void turn(long nanos) {
    client.setTime(client.nowNanos() + nanos);
    say(new ToAgent.Heartbeat(client.nowNanos(), true));
    for (ToNode.Call call; (call = calls.poll()) != null; ) {
      served.add(call.request());
      askedNanos = sendingNanos.remove();
      say(new ToAgent.Reply(call.id(), serve(call.request())));
      afterAnswer.accept(call.request());
    }
    client.endTurn();
  }

  Answer serve(Request request) {
    return switch (request) {
      case Provision.Get _, Provision.Put _, Maintenance.Forget _, Maintenance.Drain _
          when !script.isEmpty() ->
          script.remove();
      case Provision.Announce _ -> Answer.DONE;
      case Request.FindNumber find -> claim(find.msisdn());
      case Provision.ClaimNumber(long key, long claimant, int takeOverVersion, _) -> {
        Answer.Claim held = claim(key);
        if (held.imsi() == Digits.NONE
            || held.imsi() == claimant
            || held.version() == takeOverVersion) {
          claims.put(key, new Answer.Claim(claimant, held.version() + 1));
        }
        yield claim(key);
      }
      case Provision.Get get -> {
        var stored = new Subscriber(get.imsi(), 0, new byte[0], 0, 1, "default", false, List.of());
        yield new Answer.Found(
            new SubscriberState(
                stored, 1, List.of(), 0, false, 0, List.of(), List.of(), Activity.NONE));
      }
      case Provision.Put _ -> new Answer.Stored(2, false);
      case Provision.GetItems _ -> new Answer.Items(List.of(profile));
      case Provision.PutProfile put -> {
        profile = (Profile) put.items().getFirst();
        yield Answer.DONE;
      }
      default -> throw new AssertionError(request);
    };
  }

  @Override
  public Endpoint peer() {
    return new Endpoint(Endpoint.Role.NODE, 0, 1, 0);
  }

  @Override
  public void send(Encodable message) {
    byte[] bytes = Encoder.bytesOf(message);
    if (bytes[0] == CallHead.TAG && ToNode.decode(new Decoder(bytes)) instanceof ToNode.Call call) {
      calls.add(call);
      sendingNanos.add(System.nanoTime());
    }
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void close() {}

  private Answer.Claim claim(long key) {
    return claims.getOrDefault(key, new Answer.Claim(Digits.NONE, 0));
  }

  private void say(ToAgent message) {
    client.onMessage(this, new Decoder(Encoder.bytesOf(message)));
  }
}
