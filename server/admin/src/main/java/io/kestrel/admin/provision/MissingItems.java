package io.kestrel.admin.provision;

import io.kestrel.admin.cluster.Cluster;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Plan;
import io.kestrel.protocol.Selection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** {@link ItemCopies#mend} for a load, in which millions of rows may name a wrong item. */
final class MissingItems {
  /** Rows that were sent before a mending go on failing for about this long. */
  private static final long SETTLE_NANOS = 2_000_000_000L;

  private final Cluster cluster;

  /** The items that exist, each with the time from which it is worth mending again. */
  private @Nullable Map<Item.Ref, Long> dueNanos;

  MissingItems(Cluster cluster) {
    this.cluster = cluster;
  }

  /**
   * The first of a plan's items that does not exist. If there is none, its row should be sent
   * again. It blocks.
   */
  Optional<Item.Ref> of(Plan plan) {
    return plan.references().stream().filter(item -> !exists(item)).findFirst();
  }

  private boolean exists(Item.Ref name) {
    if (dueNanos == null) {
      long nowNanos = System.nanoTime();
      Map<Item.Ref, Long> found = new HashMap<>();
      cluster
          .catalogue(Selection.EVERYTHING)
          .items()
          .keySet()
          .forEach(item -> found.put(item, nowNanos));
      dueNanos = found;
    }
    Long due = dueNanos.get(name);
    if (due != null && System.nanoTime() - due >= 0) {
      if (ItemCopies.mend(cluster, name)) {
        dueNanos.put(name, System.nanoTime() + SETTLE_NANOS);
      } else {
        dueNanos.remove(name);
      }
    }
    return dueNanos.containsKey(name);
  }
}
