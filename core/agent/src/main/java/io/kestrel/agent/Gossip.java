package io.kestrel.agent;

import io.kestrel.agent.border.Evidence;
import io.kestrel.agent.peers.Peers;
import io.kestrel.client.AgentLinks;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;

/** Shares the {@link Evidence} with the agents of other processes, from level 8. */
final class Gossip {
  private static final int FACTS_A_PARCEL = 128;

  /** The repeat mends what a full queue has dropped. */
  private static final long REPEAT_NANOS = 60_000_000_000L;

  private static final long ASK_NANOS = 500_000_000;

  /** An agent that has not been told by then may be alone, and judges by what it knows. */
  private static final long ALONE_NANOS = 3_000_000_000L;

  /** What a parcel says besides its facts. */
  private enum Sequel {
    NONE,
    QUESTION,
    END
  }

  private static final Sequel[] SEQUELS = Sequel.values();

  private final Endpoint self;
  private final Peers peers;
  private final AgentLinks links;
  private final Set<AgentLinks.Way> asked = new HashSet<>();
  private final Set<AgentLinks.Way> toldBy = new HashSet<>();
  private long askedNanos;
  private long repeatedNanos;
  private long waitNanos;
  private boolean polled;
  private boolean linked;
  private boolean told;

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

  /** The first thread of a process asks that of each other for all it knows, until it is told. */
  void poll() {
    tellNews();
    if (self.thread() != 0) {
      return;
    }
    long nowNanos = peers.nowNanos();
    if (Math.abs(nowNanos - repeatedNanos) >= REPEAT_NANOS) {
      repeatedNanos = nowNanos;
      toldBy.clear();
    }
    if (Math.abs(nowNanos - askedNanos) >= ASK_NANOS) {
      askedNanos = nowNanos;
      asked.clear();
    }
    List<AgentLinks.Way> awaited =
        links.best().values().stream()
            .filter(way -> isOn() && way.agent().thread() == 0 && !toldBy.contains(way))
            .toList();
    send(Sequel.QUESTION, List.of(), awaited.stream().filter(asked::add).toList());
    reviewStart(nowNanos, awaited.isEmpty() && !toldBy.isEmpty());
  }

  /** The wait begins at the start, and once more with the first link to a shard. */
  private void reviewStart(long nowNanos, boolean toldByAll) {
    if (!polled || (!linked && peers.client().hasHeardAShard())) {
      polled = true;
      linked = peers.client().hasHeardAShard();
      waitNanos = nowNanos;
    }
    told |= toldByAll;
    peers.evidence().setAwaited(!told && nowNanos - waitNanos < ALONE_NANOS && (isOn() || !linked));
  }

  void onParcel(AgentLinks.Way way, Decoder parcel) {
    Sequel sequel = parcel.getEnum(SEQUELS);
    parcel.getAll(Evidence.Fact::decode).forEach(peers.evidence()::merge);
    if (sequel == Sequel.QUESTION) {
      tell(peers.evidence().all(), List.of(way));
      send(Sequel.END, List.of(), List.of(way));
    } else if (sequel == Sequel.END) {
      toldBy.add(way);
    }
  }

  private boolean isOn() {
    return peers.client().level().atLeast(Level.V8);
  }

  private static void tell(List<Evidence.Fact> facts, Collection<AgentLinks.Way> ways) {
    facts.stream()
        .gather(Gatherers.windowFixed(FACTS_A_PARCEL))
        .forEach(some -> send(Sequel.NONE, some, ways));
  }

  private static void send(
      Sequel sequel, List<Evidence.Fact> facts, Collection<AgentLinks.Way> ways) {
    if (!ways.isEmpty()) {
      Encoder out = new Encoder().putEnum(OtherAgents.Parcel.EVIDENCE).putEnum(sequel);
      byte[] parcel = out.putAll(facts, out::put).toBytes();
      ways.forEach(way -> way.send(parcel, false));
    }
  }
}
