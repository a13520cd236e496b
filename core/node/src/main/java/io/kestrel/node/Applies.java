package io.kestrel.node;

import io.kestrel.codec.Bulkhead;
import io.kestrel.store.Lookahead;
import java.util.ArrayDeque;

/**
 * The partitions that have committed entries to apply. The rows that those name are fetched
 * together.
 */
final class Applies {
  private static final int PARTITIONS_AT_ONCE = 16;

  /**
   * A batch takes no further partition once it has so many. The last of many more would be out of
   * the cache again.
   */
  private static final int ENOUGH_ROWS = 24;

  private final Lookahead lookahead;
  private final Bulkhead bulkhead;
  private final ArrayDeque<Partition> due = new ArrayDeque<>();
  private final Partition[] batch = new Partition[PARTITIONS_AT_ONCE];

  Applies(Lookahead lookahead, Bulkhead bulkhead) {
    this.bulkhead = bulkhead;
    this.lookahead = lookahead;
  }

  void add(Partition partition) {
    if (!partition.appliesSoon) {
      partition.appliesSoon = true;
      due.add(partition);
    }
  }

  void run() {
    while (!due.isEmpty()) {
      int count = 0;
      while (count < batch.length && lookahead.keys() < ENOUGH_ROWS && !due.isEmpty()) {
        Partition partition = due.remove();
        partition.appliesSoon = false;
        if (!partition.hasStopped()) {
          expect(partition);
          batch[count++] = partition;
        }
      }
      lookahead.fetch();
      for (int i = 0; i < count; i++) {
        batch[i].replica.apply();
      }
    }
  }

  /** What throws here will throw again, where it has a request or an entry to fail. */
  private void expect(Partition partition) {
    try {
      partition.replica.expect();
    } catch (RuntimeException fault) {
      bulkhead.contain(fault, "a row was not fetched ahead");
    }
  }
}
