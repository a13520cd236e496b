package io.kestrel.node;

import io.kestrel.codec.Bulkhead;
import io.kestrel.raft.Workspace;
import io.kestrel.store.Lookahead;
import java.util.ArrayDeque;

/**
 * The partitions that have committed entries to apply. Their entries and tickets are fetched
 * together, and then the rows that those name.
 */
final class Applies {
  private static final int PARTITIONS_AT_ONCE = 16;

  /**
   * A batch takes no further partition once it has so many. The last of many more would be out of
   * the cache again.
   */
  private static final int ENOUGH_ROWS = 24;

  private final Lookahead lookahead;
  private final Workspace workspace;
  private final Bulkhead bulkhead;
  private final ArrayDeque<Partition> due = new ArrayDeque<>();
  private final ArrayDeque<Partition> fetched = new ArrayDeque<>();
  private final Partition[] batch = new Partition[PARTITIONS_AT_ONCE];

  Applies(Lookahead lookahead, Workspace workspace, Bulkhead bulkhead) {
    this.bulkhead = bulkhead;
    this.workspace = workspace;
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
      // Tickets, and an owner's entries, were written a round trip ago.
      while (!due.isEmpty() && !workspace.hasEnoughToFetch()) {
        Partition partition = due.remove();
        partition.replica.prefetch();
        fetched.add(partition);
      }
      workspace.fetch();
      applyFetched();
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

  private void applyFetched() {
    while (!fetched.isEmpty()) {
      int count = 0;
      while (count < batch.length && lookahead.keys() < ENOUGH_ROWS && !fetched.isEmpty()) {
        Partition partition = fetched.remove();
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
}
