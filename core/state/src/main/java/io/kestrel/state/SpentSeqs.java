package io.kestrel.state;

import io.kestrel.aka.Sqn;
import io.kestrel.state.entry.Command;
import io.kestrel.state.table.SubscriberTable;
import java.util.ArrayList;
import java.util.List;

/**
 * A replica that differs has issued SQNs by its own state, however wrong that is. Before another
 * state takes its place, the log must pass them all, or they could be issued again.
 */
public final class SpentSeqs {
  /** The next state to be offered shows the rest. */
  private static final int MOST_COMMANDS = 1024;

  private static final int MOST_WALKS = 255;

  private SpentSeqs() {}

  /** The commands after which {@code next} would cover all that {@code own} can have issued. */
  public static List<Command> missingFrom(
      PartitionState next, PartitionState own, int site, long waiver) {
    List<Command> commands = new ArrayList<>();
    long epoch = own.epochs.epoch();
    // Nothing is issued in a window that lies beyond the last SEQ.
    if (epoch > next.epochs.epoch() && epoch <= Sqn.MAX_SEQ / own.epochs.windowSeqs()) {
      commands.add(
          new Command.ReportEpoch(
              site, epoch, next.epochs.restarts(site), next.epochs.issuers(site)));
    }
    SubscriberTable ours = own.subscribers;
    SubscriberTable theirs = next.subscribers;
    for (int row = 0; row < ours.size() && commands.size() < MOST_COMMANDS; row++) {
      if (!ours.hasOffset(row)) {
        continue;
      }
      long imsi = ours.imsi(row);
      int their = row < theirs.size() && theirs.imsi(row) == imsi ? row : theirs.index.find(imsi);
      boolean lacksIt = their == SubscriberTable.NO_ROW;
      long seq = lacksIt || ours.offset(row) > theirs.offset(their) ? boundOf(next, ours, row) : 0;
      long imsSeq = own.ims.assignments.lastSeq(row);
      if (imsSeq > 0 && (lacksIt || imsSeq >= next.ims.assignments.nextSeq(their))) {
        seq = Math.max(seq, imsSeq + 1);
      }
      if (seq > 0 && seq <= Sqn.MAX_SEQ) {
        commands.add(new Command.RaiseOffset(imsi, seq));
      }
      int walks = lacksIt ? 0 : ours.walks(row) - theirs.walks(their);
      if (walks > 0 && theirs.find(imsi) == their) {
        commands.add(new Command.Walk(imsi, Math.min(walks, MOST_WALKS), waiver));
      }
    }
    return commands;
  }

  private static long boundOf(PartitionState next, SubscriberTable ours, int row) {
    return next.epochs.boundFor(ours.offset(row));
  }
}
