package io.kestrel.agent.peers;

import io.kestrel.protocol.ToNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Which of one thread's connections lead to each host. Other threads may only ask {@link #has}. */
public final class Ways {
  /** How a connection leads to a host, the surest first. */
  public enum Kind {
    OWN,
    SEEN_BEHIND,
    ANY_RELAY
  }

  private record Key(Kind kind, long hostKey) {
    Key {
      hostKey = kind == Kind.ANY_RELAY ? ToNode.Reaches.ANY_HOST : hostKey;
    }
  }

  private final Map<Key, List<PeerLink>> links = new ConcurrentHashMap<>();

  public boolean has(Kind kind, long hostKey) {
    return links.containsKey(new Key(kind, hostKey));
  }

  /** The oldest such connection that passes the test. */
  public @Nullable PeerLink find(Kind kind, long hostKey, Predicate<PeerLink> fits) {
    for (PeerLink link : links.getOrDefault(new Key(kind, hostKey), List.of())) {
      if (fits.test(link)) {
        return link;
      }
    }
    return null;
  }

  void add(Kind kind, long hostKey, PeerLink link) {
    links.computeIfAbsent(new Key(kind, hostKey), _ -> new ArrayList<>()).add(link);
  }

  void remove(PeerLink link) {
    links.values().removeIf(leading -> leading.remove(link) && leading.isEmpty());
  }
}
