package io.kestrel.server;

import io.kestrel.node.Shard;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Counter;
import io.kestrel.protocol.ToAgent;
import io.kestrel.wire.Core;
import io.kestrel.wire.Decoder;
import io.kestrel.wire.Encodable;
import io.kestrel.wire.Endpoint;
import io.kestrel.wire.Link;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;

/** A shard whose status reports also carry its node's {@link Vitals}. */
final class WithVitals implements Core {
  private final Shard shard;
  private final Vitals vitals;
  private final IdentityHashMap<Link, Link> agentLinks = new IdentityHashMap<>();

  WithVitals(Shard shard, Vitals vitals) {
    this.shard = shard;
    this.vitals = vitals;
  }

  Shard shard() {
    return shard;
  }

  @Override
  public void setTime(long nowNanos) {
    shard.setTime(nowNanos);
  }

  @Override
  public void onOpen(Link link) {
    if (link.peer().role() == Endpoint.Role.AGENT) {
      agentLinks.put(link, new AgentLink(link));
    }
    shard.onOpen(agentLinks.getOrDefault(link, link));
  }

  @Override
  public void onMessage(Link link, Decoder message) {
    shard.onMessage(agentLinks.getOrDefault(link, link), message);
  }

  @Override
  public void onClose(Link link) {
    shard.onClose(agentLinks.getOrDefault(link, link));
    agentLinks.remove(link);
  }

  @Override
  public void endTurn() {
    shard.endTurn();
  }

  private final class AgentLink implements Link {
    private final Link link;

    AgentLink(Link link) {
      this.link = link;
    }

    @Override
    public void send(Encodable message) {
      if (message instanceof ToAgent.Reply(long id, Answer.Status status)) {
        List<Counter> counters =
            Stream.concat(status.counters().stream(), vitals.latest().stream()).toList();
        link.send(
            new ToAgent.Reply(
                id, new Answer.Status(status.replicas(), counters, status.reachable())));
      } else {
        link.send(message);
      }
    }

    @Override
    public Endpoint peer() {
      return link.peer();
    }

    @Override
    public boolean isWritable() {
      return link.isWritable();
    }

    @Override
    public void close() {
      link.close();
    }
  }
}
