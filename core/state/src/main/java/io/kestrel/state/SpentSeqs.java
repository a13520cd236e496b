package io.kestrel.state;

import io.kestrel.aka.Sqn;
import io.kestrel.state.entry.Command;
import io.kestrel.state.table.Graves;
import io.kestrel.state.table.Places;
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
    var places = new Places(ours);
    for (int place = places.from(0);
        place != Places.END && commands.size() < MOST_COMMANDS;
        place = places.from(place + 1)) {
      int row = places.rowAt(place);
      if (row == SubscriberTable.NO_ROW && places.graveAt(place) == Graves.NONE) {
        continue;
      }
      long imsi = places.imsiAt(place);
      long seq = seqToPass(imsi, row, next, own);
      if (seq > 0 && seq <= Sqn.MAX_SEQ) {
        commands.add(new Command.RaiseOffset(imsi, seq));
      }
      int walks = row == SubscriberTable.NO_ROW ? 0 : ours.walks(row);
      int their = walks == 0 ? SubscriberTable.NO_ROW : next.subscribers.find(imsi);
      if (their != SubscriberTable.NO_ROW && walks > next.subscribers.walks(their)) {
        int more = Math.min(walks - next.subscribers.walks(their), MOST_WALKS);
        commands.add(new Command.Walk(imsi, more, waiver));
      }
    }
    return commands;
  }

  /** It is 0 if the next state has passed all. The row is in our own, if there is one. */
  private static long seqToPass(long imsi, int row, PartitionState next, PartitionState own) {
    long ours =
        row == SubscriberTable.NO_ROW
            ? own.subscribers.offsetOf(imsi)
            : own.subscribers.offset(row);
    boolean isInSameRow =
        row != SubscriberTable.NO_ROW
            && row < next.subscribers.size()
            && next.subscribers.imsi(row) == imsi;
    long theirs = isInSameRow ? next.subscribers.offset(row) : next.subscribers.offsetOf(imsi);
    long seq = ours > theirs ? next.epochs.boundFor(ours) : 0;

    long imsSeq = row == SubscriberTable.NO_ROW ? 0 : own.ims.assignments.lastSeq(row);
    if (imsSeq == 0) {
      return seq;
    }
    int their = isInSameRow ? row : next.subscribers.index.find(imsi);
    long nextImsSeq =
        their == SubscriberTable.NO_ROW
            ? next.epochs.boundFor(theirs)
            : next.ims.assignments.nextSeq(their);
    return imsSeq < nextImsSeq ? seq : Math.max(seq, imsSeq + 1);
  }
}
