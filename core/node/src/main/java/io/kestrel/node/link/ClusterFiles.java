package io.kestrel.node.link;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.Counter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Which cluster file this node runs on, and whether its site's agents run on the same. */
public final class ClusterFiles {
  /** In listening time, since when the agent has had that file. */
  private record Word(int id, long sinceNanos, long heardNanos) {}

  private final Context context;
  private final Map<Endpoint, Word> agents = new HashMap<>();
  private int ownId;
  private long ownSinceNanos;

  public ClusterFiles(Context context) {
    this.context = context;
  }

  public void setOwn(int id) {
    if (id != ownId) {
      ownId = id;
      ownSinceNanos = context.listenedNanos();
    }
  }

  /** An id of 0 says nothing. */
  public void onAgent(Endpoint agent, int id) {
    if (id != 0 && agent.site() == context.site()) {
      Word last = agents.get(agent);
      long nowNanos = context.listenedNanos();
      agents.put(
          agent,
          new Word(id, last != null && last.id == id ? last.sinceNanos : nowNanos, nowNanos));
    }
  }

  public List<Counter> counters() {
    long nowNanos = context.listenedNanos();
    long differedNanos =
        agents.values().stream()
            .filter(word ->
                word.id != ownId && nowNanos - word.heardNanos < context.timings.callNanos())
            .mapToLong(word -> nowNanos - Math.max(word.sinceNanos, ownSinceNanos))
            .max()
            .orElse(0);
    return List.of(
        new Counter("cluster_file_id", Integer.toUnsignedLong(ownId)),
        new Counter(
            "cluster_file_seconds", TimeUnit.NANOSECONDS.toSeconds(nowNanos - ownSinceNanos)),
        new Counter(
            "site_agent_other_file_seconds", TimeUnit.NANOSECONDS.toSeconds(differedNanos)));
  }
}
