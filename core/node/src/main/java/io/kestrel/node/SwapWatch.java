package io.kestrel.node;

import java.util.HashMap;
import java.util.Map;

/** Notices a partition in which SIM swaps stay open for longer than their callers would need. */
final class SwapWatch {
  private static final long PATIENCE_NANOS = 8_000_000_000L;

  private final Map<Integer, Long> openSinceNanos = new HashMap<>();

  /** True once in each such time, at the owner. */
  boolean isOverdue(Partition partition, long nowNanos) {
    if (partition.log.isOwner() && partition.log.state().eps.searches.anyIsSwapping()) {
      long sinceNanos = openSinceNanos.computeIfAbsent(partition.id(), _ -> nowNanos);
      return nowNanos - sinceNanos > PATIENCE_NANOS
          && openSinceNanos.remove(partition.id(), sinceNanos);
    }
    if (!openSinceNanos.isEmpty()) {
      openSinceNanos.remove(partition.id());
    }
    return false;
  }
}
