package io.kestrel.client;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import io.kestrel.protocol.Topology;
import java.util.ArrayList;
import java.util.List;

/** A client at site 0 of a one-partition cluster, with shards that the test plays. */
final class Rig {
  static final long MS = 1_000_000;

  final NodeClient client = new NodeClient(0, new Topology(1, List.of()), Timings.DEFAULT);
  private final List<Shard> shards = new ArrayList<>();
  long nowNanos = -5000 * MS;

  Rig() {
    client.setTime(nowNanos);
  }

  Shard serving(int site) {
    Shard shard = new Shard(new Endpoint(Endpoint.Role.NODE, site, 1, shards.size()));
    shard.say(new ToAgent.Hosting(0, 1, Readiness.SERVING));
    return shard;
  }

  Shard open(int site) {
    return new Shard(new Endpoint(Endpoint.Role.NODE, site, 2, shards.size()));
  }

  void run(long millis) {
    for (long passed = 0; passed < millis; passed += 5) {
      jump(5);
      shards.stream().filter(shard -> shard.beating).forEach(Shard::beat);
      client.endTurn();
    }
  }

  /** Time passes with no turn. */
  void jump(long millis) {
    nowNanos += millis * MS;
    client.setTime(nowNanos);
  }

  final class Shard implements Link {
    final List<ToNode.Call> calls = new ArrayList<>();
    final List<ToNode> others = new ArrayList<>();
    final long clockOffsetNanos = MS * 1_000_000 * (shards.size() + 1);
    private final Endpoint endpoint;
    boolean beating = true;
    boolean hearsUs = true;
    boolean writable = true;

    Shard(Endpoint endpoint) {
      this.endpoint = endpoint;
      shards.add(this);
      client.onOpen(this);
      beat();
    }

    void beat() {
      say(new ToAgent.Heartbeat(nowNanos + clockOffsetNanos, hearsUs));
    }

    void say(ToAgent message) {
      client.onMessage(this, new Decoder(Encoder.bytesOf(message)));
    }

    void host(long generation, Readiness readiness) {
      say(new ToAgent.Hosting(0, generation, readiness));
    }

    void answer(Answer answer) {
      say(new ToAgent.Reply(calls.removeFirst().id(), answer));
    }

    void answerInASwapTo(long successor, Answer answer) {
      say(new ToAgent.Reply(calls.removeFirst().id(), answer, successor));
    }

    @Override
    public Endpoint peer() {
      return endpoint;
    }

    @Override
    public void send(Encodable message) {
      switch (ToNode.decode(new Decoder(Encoder.bytesOf(message)))) {
        case ToNode.Call call -> calls.add(call);
        case ToNode.Heartbeat _ -> {}
        case ToNode other -> others.add(other);
      }
    }

    @Override
    public boolean isWritable() {
      return writable;
    }

    @Override
    public void close() {
      beating = false;
      client.onClose(this);
    }
  }
}
