package io.kestrel.node.lane;

import io.kestrel.codec.Encoder;
import io.kestrel.state.entry.Command;
import io.kestrel.state.table.GivenInds;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the log's {@link GivenInds} and a lane's {@link IndSlots} in step, behind the answers. So a
 * lane whose disk has never seen a half still knows on which of its INDs vectors may be held. See
 * journal/inds-in-the-log.md.
 */
final class SlotReports {
  /** No step looks at more rows, so none holds up an AIR for long. */
  private static final int STEP_ROWS = 1024;

  private final int site;
  private final IndSlots slots;
  private final Supplier<GivenInds> logged;
  private final Encoder report = new Encoder();

  /** A row stays here until it is seen to equal the log's. */
  private final BitSet changed;

  /** The rows below this one have all the slots that the log knows of. */
  private int learntRows;

  private int nextRow;

  SlotReports(int site, IndSlots slots, Supplier<GivenInds> logged) {
    this.site = site;
    this.slots = slots;
    this.logged = logged;
    changed = slots.changed;
  }

  /** Another lane may have reported since this one last looked. */
  void startOver() {
    learntRows = 0;
  }

  /** Another lane has used this half since ours did, so the log's order is the later one. */
  void yieldHalf(int half, int rows) {
    GivenInds inds = logged.get();
    for (int row = 0; row < rows; row++) {
      slots.reorder(row, half, inds.get(row, site));
    }
  }

  /** Comes before a slot of this row is given. */
  void learn(int row) {
    if (row >= learntRows) {
      slots.addUnknown(row, logged.get().get(row, site));
    }
  }

  /** Also finds what an earlier run gave, and did not report. */
  void learnMore(int rows) {
    for (int end = Math.min(rows, learntRows + STEP_ROWS); learntRows < end; learntRows++) {
      learn(learntRows);
      if (slots.orders(learntRows) != logged.get().get(learntRows, site)) {
        changed.set(learntRows);
      }
    }
  }

  /** The next rows that the log lacks, in turn, or null if there are none. */
  @Nullable Command next(int rows) {
    GivenInds inds = logged.get();
    report.clear();
    int row = changed.nextSetBit(nextRow);
    row = row < 0 ? changed.nextSetBit(0) : row;
    for (int left = 2 * STEP_ROWS; row >= 0 && left > 0; left--) {
      learn(row);
      int orders = slots.orders(row);
      if (row >= rows || orders == inds.get(row, site)) {
        changed.clear(row);
      } else {
        GivenInds.encode(row, orders, report);
      }
      row = changed.nextSetBit(row + 1);
    }
    nextRow = Math.max(row, 0);
    return report.size() == 0 ? null : new Command.ReportInds(site, report.toBytes());
  }
}
