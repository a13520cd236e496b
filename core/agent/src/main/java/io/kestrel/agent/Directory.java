package io.kestrel.agent;

import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.client.AgentLinks;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.protocol.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

/** Which agent threads of other processes reach which hosts. */
final class Directory {
  /** A listing is sent when it changes. The repeat mends one that was dropped or overtaken. */
  private static final long REPEAT_NANOS = 2_000_000_000L;

  private record Heard(byte[] bytes, Listing listing) {}

  private final Map<Endpoint, Heard> heard = new HashMap<>();
  private final Long2ObjectHashMap<List<AgentLinks.Way>> ways = new Long2ObjectHashMap<>();
  private final Endpoint self;
  private final Consumer<AgentLinks.Way> onTelling;
  private Map<Endpoint, AgentLinks.Way> inReach = Map.of();
  private Map<Endpoint, List<AgentMetrics.OpenPeer>> peers = Map.of();
  private Listing own = Listing.EMPTY;
  private long toldNanos;
  private boolean stale;

  /** {@code onTelling} gets each way just before a listing takes it. */
  Directory(Endpoint self, Consumer<AgentLinks.Way> onTelling) {
    this.onTelling = onTelling;
    this.self = self;
  }

  /** The code of a peer that takes requests for other hosts. */
  static long asRelay(long hostKey) {
    return hostKey + 1;
  }

  /** The ways to the threads that have listed this code, those of our own site first. */
  List<AgentLinks.Way> toward(long code) {
    refresh();
    return ways.getOrDefault(code, List.of());
  }

  /** The peers of each thread that is in reach. */
  Map<Endpoint, List<AgentMetrics.OpenPeer>> peers() {
    refresh();
    return peers;
  }

  /** Whether a thread in reach has a sound connection with this peer, and means to keep it. */
  boolean keeps(String host) {
    return inReach.keySet().stream()
        .flatMap(agent -> Stream.ofNullable(heard.get(agent)))
        .filter(last -> !last.listing.dismisses())
        .flatMap(last -> last.listing.peers().stream())
        .anyMatch(peer -> !peer.silent() && peer.host().equalsIgnoreCase(host));
  }

  void onListing(Endpoint agent, Decoder parcel) {
    Heard last = heard.get(agent);
    if (last == null || !Arrays.equals(last.bytes, parcel.array())) {
      heard.put(agent, new Heard(parcel.array(), Listing.decode(parcel)));
      stale = true;
    }
  }

  void onWays(Map<Endpoint, AgentLinks.Way> best) {
    if (!best.equals(inReach)) {
      tell(best.values().stream().filter(way -> !way.equals(inReach.get(way.agent()))).toList());
      inReach = best;
      stale = true;
    }
  }

  void publish(Listing listing, long nowNanos) {
    if (!listing.equals(own) || Math.abs(nowNanos - toldNanos) >= REPEAT_NANOS) {
      own = listing;
      toldNanos = nowNanos;
      tell(inReach.values());
    }
  }

  private void tell(Collection<AgentLinks.Way> others) {
    byte[] parcel = new Encoder().putEnum(OtherAgents.Parcel.LISTING).put(own).toBytes();
    others.forEach(onTelling.andThen(way -> way.send(parcel, false)));
  }

  private void refresh() {
    if (!stale) {
      return;
    }
    stale = false;
    ways.clear();
    peers = new LinkedHashMap<>();
    for (AgentLinks.Way way :
        inReach.values().stream()
            .sorted(Comparator.comparingLong(each -> rank(each.agent())))
            .toList()) {
      Heard last = heard.get(way.agent());
      Listing listing = last == null ? Listing.EMPTY : last.listing;
      peers.put(way.agent(), listing.peers());
      Stream<Long> relays =
          listing.peers().stream()
              .filter(AgentMetrics.OpenPeer::relay)
              .map(peer -> asRelay(Hashes.hostKey(peer.host())));
      Stream.concat(listing.ways().stream(), relays)
          .forEach(code -> ways.computeIfAbsent(code, _ -> new ArrayList<>()).add(way));
    }
  }

  /**
   * Each thread has its own order among equals, which spreads the load over a host's connections.
   */
  private long rank(Endpoint agent) {
    long spread =
        Hashes.mix(
            Objects.hash(
                self.site(),
                self.process(),
                self.thread(),
                agent.site(),
                agent.process(),
                agent.thread()));
    return (agent.site() == self.site() ? 0 : 1L << Integer.SIZE) | spread >>> Integer.SIZE;
  }
}
