package io.kestrel.agent.peers;

import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.ToNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which of one thread's connections lead to each host. Other threads may only test and count. */
public final class Ways {
  /** How a connection leads to a host, the surest first. */
  public enum Kind {
    OWN,
    SEEN_BEHIND,
    ANY_RELAY,
    /** A relay with more hosts than are listed. Only an agent that lists one is asked for it. */
    CROWDED_RELAY
  }

  private static final long CROWDED_CODE = 1;

  private final Map<Long, List<PeerLink>> links = new ConcurrentHashMap<>();
  private final Set<Long> relays = ConcurrentHashMap.newKeySet();
  private @Nullable List<Long> codes;

  /** Stands for one kind of way to one host. Agents tell each other these, so they never change. */
  public static long code(Kind kind, long hostKey) {
    return switch (kind) {
      case OWN -> hostKey;
      case SEEN_BEHIND -> ~hostKey;
      case ANY_RELAY -> ToNode.Reaches.ANY_HOST;
      case CROWDED_RELAY -> CROWDED_CODE;
    };
  }

  /** Stands for a further connection with the same code. */
  public static long asSecond(long code) {
    return code + 2;
  }

  /** Stands for a connection with a route's target that does not take the route's application. */
  public static long asLacking(long hostKey, int application) {
    return Hashes.mix(hostKey + Hashes.mix(application));
  }

  public boolean has(Kind kind, long hostKey) {
    return links.containsKey(code(kind, hostKey));
  }

  /** Whether this peer is connected, and takes requests for other hosts. */
  public boolean hasRelay(long hostKey) {
    return relays.contains(hostKey);
  }

  public int count(long code) {
    return links.getOrDefault(code, List.of()).size();
  }

  /** The oldest first. */
  public List<PeerLink> all(Kind kind, long hostKey) {
    return links.getOrDefault(code(kind, hostKey), List.of());
  }

  public List<Long> codes() {
    if (codes == null) {
      Stream<Long> seconds =
          links.entrySet().stream()
              .filter(each -> each.getValue().size() > 1)
              .map(each -> asSecond(each.getKey()));
      codes = Stream.concat(links.keySet().stream(), seconds).toList();
    }
    return codes;
  }

  void add(Kind kind, long hostKey, PeerLink link) {
    add(code(kind, hostKey), link);
  }

  void add(long code, PeerLink link) {
    links.computeIfAbsent(code, _ -> new CopyOnWriteArrayList<>()).add(link);
    codes = null;
  }

  void remove(long code, PeerLink link) {
    links.computeIfPresent(
        code, (_, leading) -> leading.remove(link) && leading.isEmpty() ? null : leading);
    codes = null;
  }

  void setRelay(long hostKey, boolean passesOn) {
    if (passesOn) {
      relays.add(hostKey);
    } else {
      relays.remove(hostKey);
    }
  }

  void remove(PeerLink link) {
    links.values().removeIf(leading -> leading.remove(link) && leading.isEmpty());
    relays.removeIf(key -> !has(Kind.OWN, key));
    codes = null;
  }
}
