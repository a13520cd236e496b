package io.kestrel.agent.peers;

import io.kestrel.protocol.ToNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Which of one thread's connections lead to each host. Other threads may only ask {@link #has}. */
public final class Ways {
  /** How a connection leads to a host, the surest first. */
  public enum Kind {
    OWN,
    SEEN_BEHIND,
    ANY_RELAY
  }

  private final Map<Long, List<PeerLink>> links = new ConcurrentHashMap<>();
  private @Nullable List<Long> codes;

  /** Stands for one kind of way to one host. Agents tell each other these, so they never change. */
  public static long code(Kind kind, long hostKey) {
    return switch (kind) {
      case OWN -> hostKey;
      case SEEN_BEHIND -> ~hostKey;
      case ANY_RELAY -> ToNode.Reaches.ANY_HOST;
    };
  }

  public boolean has(Kind kind, long hostKey) {
    return links.containsKey(code(kind, hostKey));
  }

  /** The oldest first. */
  public List<PeerLink> all(Kind kind, long hostKey) {
    return links.getOrDefault(code(kind, hostKey), List.of());
  }

  public List<Long> codes() {
    if (codes == null) {
      codes = List.copyOf(links.keySet());
    }
    return codes;
  }

  void add(Kind kind, long hostKey, PeerLink link) {
    links.computeIfAbsent(code(kind, hostKey), _ -> new ArrayList<>()).add(link);
    codes = null;
  }

  void remove(PeerLink link) {
    links.values().removeIf(leading -> leading.remove(link) && leading.isEmpty());
    codes = null;
  }
}
