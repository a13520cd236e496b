package io.kestrel.node;

import io.kestrel.codec.Level;
import io.kestrel.protocol.ToAgent;
import io.kestrel.state.PartitionState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Notices the swaps that stay open for longer than their callers would need. */
final class SwapWatch {
  private static final long PATIENCE_NANOS = 4_000_000_000L;

  private Map<ToAgent, Long> openSinceNanos = Map.of();

  /** Asks for the end of each once in every such time, at the owner of either SIM. */
  void look(Iterable<Partition> partitions, long nowNanos, Consumer<ToAgent> ask) {
    Map<ToAgent, Long> open = new HashMap<>();
    for (Partition partition : partitions) {
      for (ToAgent wish : partition.log.isOwner() ? wishesOf(partition) : List.<ToAgent>of()) {
        long sinceNanos = openSinceNanos.getOrDefault(wish, nowNanos);
        boolean due = nowNanos - sinceNanos > PATIENCE_NANOS;
        if (open.put(wish, due ? nowNanos : sinceNanos) == null && due) {
          ask.accept(wish);
        }
      }
    }
    openSinceNanos = open;
  }

  /** A swap of release 0.8.1 has no intent below level 9, so the agent must search for it. */
  private static List<ToAgent> wishesOf(Partition partition) {
    PartitionState state = partition.log.state();
    if (state.eps.isAt(Level.V9)) {
      return state.eps.intents.open().stream().<ToAgent>map(ToAgent.FinishSwap::new).toList();
    }
    return state.eps.searches.anyIsSwapping()
        ? List.of(new ToAgent.Mend(partition.id()))
        : List.of();
  }
}
