package io.kestrel.node.procedure;

import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.state.PartitionState;
import io.kestrel.state.entry.Command;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** An owner's search for tombstones whose rows can be freed. It proposes nothing in vain. */
public final class Burials {
  /** Such an entry takes about a quarter of a millisecond. */
  private static final int ROWS_A_STEP = 128;

  private static final long REST_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Context context;
  private final PartitionLog log;
  private final Chore chore;
  private int nextRow;
  private long roundNanos;

  public Burials(Context context, PartitionLog log) {
    this.context = context;
    this.log = log;
    chore = new Chore(context, log);
  }

  public void tick() {
    if (nextRow == 0) {
      if (roundNanos != 0 && context.nanosSince(roundNanos) < REST_NANOS) {
        return;
      }
      roundNanos = context.nowNanos();
    }
    if (!chore.isTooSoon() && !log.state().quarantine.holds(Command.Upkeep.BURIALS)) {
      step(log.state());
    }
  }

  private void step(PartitionState state) {
    BitSet tombstones = state.subscribers.tombstones;
    List<Long> imsis = new ArrayList<>();
    int row = tombstones.nextSetBit(nextRow);
    for (int left = ROWS_A_STEP; row >= 0 && left > 0; left--) {
      if (log.expiredIndex() > 0 && state.mayBury(row, log.expiredIndex())) {
        imsis.add(state.subscribers.imsi(row));
      }
      row = tombstones.nextSetBit(row + 1);
    }
    nextRow = Math.max(0, row);
    if (!imsis.isEmpty()) {
      context.count(Stat.BURIALS, imsis.size());
      chore.submit(new Command.Bury(imsis));
    }
  }
}
