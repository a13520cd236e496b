package io.kestrel.node;

import io.kestrel.protocol.SwapIntent;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Notices the swaps that stay open for longer than their callers would need. */
final class SwapWatch {
  private static final long PATIENCE_NANOS = 4_000_000_000L;

  private Map<SwapIntent, Long> openSinceNanos = Map.of();

  /** Names each once in every such time, at the owner of either SIM. */
  void look(Iterable<Partition> partitions, long nowNanos, Consumer<SwapIntent> overdue) {
    Map<SwapIntent, Long> open = new HashMap<>();
    for (Partition partition : partitions) {
      if (!partition.log.isOwner()) {
        continue;
      }
      for (SwapIntent intent : partition.log.state().eps.intents.open()) {
        long sinceNanos = openSinceNanos.getOrDefault(intent, nowNanos);
        boolean due = nowNanos - sinceNanos > PATIENCE_NANOS;
        if (open.put(intent, due ? nowNanos : sinceNanos) == null && due) {
          overdue.accept(intent);
        }
      }
    }
    openSinceNanos = open;
  }
}
