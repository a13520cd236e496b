package io.kestrel.agent.watch;

import io.kestrel.codec.Endpoint;
import io.kestrel.protocol.Hashes;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The peers that one thread sees connected, here or at other agents, and those that have left. */
public final class PeerSightings {
  private static final int MAX_GONE = 4096;
  private static final long MEMORY_MILLIS = Duration.ofDays(1).toMillis();

  /**
   * One peer.
   *
   * @param agents the thread of each of its connections
   * @param sinceMillis the time of day at which it came, or left
   */
  public record Sighting(
      String host, String realm, List<Endpoint> agents, boolean silent, long sinceMillis) {
    /** Two views of one peer. */
    public Sighting and(Sighting other) {
      if (agents.isEmpty() || other.agents.isEmpty()) {
        boolean later = other.agents.isEmpty() && sinceMillis > other.sinceMillis;
        return !agents.isEmpty() || later ? this : other;
      }
      return new Sighting(
          host,
          realm,
          Stream.concat(agents.stream(), other.agents.stream()).toList(),
          silent || other.silent,
          Math.min(sinceMillis, other.sinceMillis));
    }
  }

  private final Map<String, Sighting> byHost = new TreeMap<>();
  private Map<Endpoint, List<AgentMetrics.OpenPeer>> last = Map.of();
  private volatile List<Sighting> all = List.of();

  /** Any thread may call this. */
  public List<Sighting> all() {
    return all;
  }

  public void update(Map<Endpoint, List<AgentMetrics.OpenPeer>> connected, long nowMillis) {
    boolean forgot =
        byHost
            .values()
            .removeIf(
                peer -> peer.agents.isEmpty() && nowMillis - peer.sinceMillis > MEMORY_MILLIS);
    if (!forgot && connected.equals(last)) {
      return;
    }
    last = connected;
    Map<String, Sighting> up = new HashMap<>();
    connected.forEach((agent, peers) -> {
      for (AgentMetrics.OpenPeer peer : peers) {
        String host = peer.host().toLowerCase(Locale.ROOT);
        Sighting before = byHost.get(host);
        long since = before == null || before.agents.isEmpty() ? nowMillis : before.sinceMillis;
        up.merge(
            host,
            new Sighting(host, peer.realm(), List.of(agent), peer.silent(), since),
            Sighting::and);
      }
    });
    if (byHost.size() > up.size() + MAX_GONE) {
      byHost.values().removeIf(peer -> peer.agents.isEmpty());
    }
    byHost.replaceAll((host, peer) ->
        peer.agents.isEmpty() ? peer : new Sighting(host, peer.realm, List.of(), false, nowMillis));
    byHost.putAll(up);
    all = List.copyOf(byHost.values());
  }

  /** Drops a peer that has left for good. */
  public void forget(long hostKey) {
    byHost.values().removeIf(peer -> peer.agents.isEmpty() && Hashes.hostKey(peer.host) == hostKey);
    all = List.copyOf(byHost.values());
  }
}
