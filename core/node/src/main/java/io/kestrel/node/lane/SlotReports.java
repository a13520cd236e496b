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
  private final Unreported unreported;

  /** The rows below this one have all the slots that the log knows of. */
  private int learntRows;

  private int nextRow;

  SlotReports(int site, IndSlots slots, Supplier<GivenInds> logged) {
    this.site = site;
    this.slots = slots;
    this.logged = logged;
    unreported = slots.unreported;
  }

  /** Another lane may have reported since this one last looked. */
  void startOver() {
    learntRows = 0;
  }

  /** Another lane has used this half since ours did, so the log's order is the later one. */
  void yieldHalf(int half, int fromRow, int toRow) {
    GivenInds inds = logged.get();
    for (int row = fromRow; row < toRow; row++) {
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
        unreported.marked.set(learntRows);
      }
    }
  }

  /**
   * What AIRs have changed, and the next marked rows that the log lacks. Null if there are none.
   */
  Command.@Nullable ReportInds next(int rows) {
    GivenInds inds = logged.get();
    BitSet marked = unreported.marked;
    Encoder report = unreported.report;
    int row = marked.nextSetBit(nextRow);
    row = row < 0 ? marked.nextSetBit(0) : row;
    for (int left = 2 * STEP_ROWS; row >= 0 && left > 0; left--) {
      learn(row);
      marked.clear(row);
      int orders = slots.orders(row);
      if (row < rows && orders != inds.get(row, site)) {
        GivenInds.encode(row, orders, report);
      }
      row = marked.nextSetBit(row + 1);
    }
    nextRow = Math.max(row, 0);
    if (report.size() == 0) {
      return null;
    }
    var command = new Command.ReportInds(site, report.toBytes());
    report.clear();
    return command;
  }

  void onFailed(Command.ReportInds report) {
    unreported.onFailed(report.report());
  }
}
