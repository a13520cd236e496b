package io.kestrel.node;

import io.kestrel.raft.Workspace;
import io.kestrel.store.Lookahead;
import java.util.ArrayDeque;

/** The partitions that have committed entries to apply. Their rows are fetched together first. */
final class Applies {
  private static final int PARTITIONS_AT_ONCE = 16;

  /**
   * A batch takes no further partition once it has so many. The last of many more would be out of
   * the cache again.
   */
  private static final int ENOUGH_ROWS = 24;

  private final Lookahead lookahead;
  private final Workspace workspace;
  private final ArrayDeque<Partition> due = new ArrayDeque<>();
  private final Partition[] batch = new Partition[PARTITIONS_AT_ONCE];

  Applies(Lookahead lookahead, Workspace workspace) {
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
    if (!due.isEmpty()) {
      fetchEntries();
      applyDue();
    }
  }

  /** An owner wrote them a round trip ago. The misses of this short loop overlap. */
  private void fetchEntries() {
    for (int left = due.size(); left > 0; left--) {
      Partition partition = due.remove();
      partition.replica.fetch();
      due.add(partition);
    }
    workspace.fetch();
  }

  private void applyDue() {
    while (!due.isEmpty()) {
      int count = 0;
      while (count < batch.length && lookahead.keys() < ENOUGH_ROWS && !due.isEmpty()) {
        Partition partition = due.remove();
        partition.appliesSoon = false;
        if (!partition.hasStopped()) {
          partition.replica.expect();
          batch[count++] = partition;
        }
      }
      workspace.fetch();
      lookahead.fetch();
      for (int i = 0; i < count; i++) {
        batch[i].replica.apply();
      }
    }
  }
}
