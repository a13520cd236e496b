package io.kestrel.agent;

import io.kestrel.agent.border.Evidence;
import io.kestrel.agent.peers.Peers;
import io.kestrel.client.AgentLinks;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import java.util.Collection;
import java.util.List;
import java.util.stream.Gatherers;

/** Shares the {@link Evidence} with the agents of other processes, from level 8. */
final class Gossip {
  private static final int FACTS_A_PARCEL = 128;

  /** The repeat mends what a full queue has dropped. */
  private static final long REPEAT_NANOS = 60_000_000_000L;

  private final Endpoint self;
  private final Peers peers;
  private final AgentLinks links;
  private List<AgentLinks.Way> toldAll = List.of();
  private long repeatedNanos;

  Gossip(Endpoint self, Peers peers, AgentLinks links) {
    this.self = self;
    this.peers = peers;
    this.links = links;
  }

  /** Call it before a request leaves, so that what that has shown arrives first. */
  void tellNews() {
    if (peers.evidence().hasNews()) {
      List<Evidence.Fact> news = peers.evidence().takeNews();
      if (isOn()) {
        tell(news, links.best().values());
      }
    }
  }

  /** The first threads of two processes tell each other all that they know when they meet. */
  void poll() {
    tellNews();
    if (self.thread() != 0 || !isOn()) {
      return;
    }
    if (Math.abs(peers.nowNanos() - repeatedNanos) >= REPEAT_NANOS) {
      repeatedNanos = peers.nowNanos();
      toldAll = List.of();
    }
    List<AgentLinks.Way> firsts =
        links.best().values().stream().filter(way -> way.agent().thread() == 0).toList();
    List<AgentLinks.Way> met = firsts.stream().filter(way -> !toldAll.contains(way)).toList();
    toldAll = firsts;
    if (!met.isEmpty()) {
      tell(peers.evidence().all(), met);
    }
  }

  void onParcel(Decoder parcel) {
    parcel.getAll(Evidence.Fact::decode).forEach(peers.evidence()::merge);
  }

  private boolean isOn() {
    return peers.client().level().atLeast(Level.V8);
  }

  private static void tell(List<Evidence.Fact> facts, Collection<AgentLinks.Way> ways) {
    facts.stream()
        .gather(Gatherers.windowFixed(FACTS_A_PARCEL))
        .forEach(some -> {
          Encoder out = new Encoder().putEnum(OtherAgents.Parcel.EVIDENCE);
          byte[] parcel = out.putAll(some, out::put).toBytes();
          ways.forEach(way -> way.send(parcel, false));
        });
  }
}
