package io.kestrel.state.ims;

import io.kestrel.codec.Decoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ImsAnswer.Outcome;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.ImsRequest.ImsChange;
import io.kestrel.protocol.Refusal;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.table.RecentWrites;
import io.kestrel.store.Memory;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a peer's write from undoing a newer one. It says which write is the last, and which would
 * change nothing, and {@link RecentWrites} judges. Before level 8 a write does not name itself, and
 * only some rules have a guard.
 */
final class LateWrites {
  // The kinds of its chunks.
  private static final int OF_CX = 76;
  private static final int OF_SH = 77;
  private static final int EARLIER_OF_CX = 194;
  private static final int EARLIER_OF_SH = 195;

  private final ImsPart state;
  private final RecentWrites cx;
  private final RecentWrites sh;

  LateWrites(ImsPart state, Memory memory) {
    this.state = state;
    cx = new RecentWrites(EARLIER_OF_CX, memory);
    sh = new RecentWrites(EARLIER_OF_SH, memory);
  }

  @Nullable Refusal refusal(Applying entry, int row, ImsChange write) {
    return (isOfSh(write) ? sh : cx)
        .refusal(
            entry,
            row,
            write.user().requestKey(),
            write.user().mayBeACopy(),
            lastIndex(row, write),
            () -> changesNothing(row, write));
  }

  /** One that only confirms what is stored counts too, since its sender relies on that. */
  void onApplied(Applying entry, int row, ImsChange write, Answer answer) {
    boolean reads =
        write instanceof ImsRequest.Assign sar
            && sar.type() == ImsRequest.AssignmentType.NO_ASSIGNMENT;
    boolean succeeded = answer instanceof Answer.Ims ims && ims.outcome() == Outcome.SUCCESS;
    if (!reads && (succeeded || state.table.wasAssignedBy(row, entry))) {
      (isOfSh(write) ? sh : cx).add(entry, row, write.user().requestKey());
    }
  }

  void vacate(int row) {
    cx.rows.clear(row);
    sh.rows.clear(row);
  }

  void save(Chunks chunks) {
    chunks.addRows(OF_CX, cx.rows);
    chunks.addRows(OF_SH, sh.rows);
    cx.saveEarlier(chunks);
    sh.saveEarlier(chunks);
  }

  boolean load(int kind, Decoder in) {
    boolean ours = kind == OF_CX || kind == OF_SH;
    if (ours) {
      (kind == OF_SH ? sh : cx).rows.load(in);
    }
    return ours || cx.loadEarlier(kind, in) || sh.loadEarlier(kind, in);
  }

  long bytes() {
    return cx.bytes() + sh.bytes();
  }

  void close() {
    cx.rows.close();
    sh.rows.close();
  }

  /** The operator ends registrations, writes Sh's data, and gives its numbers to others. */
  private long lastIndex(int row, ImsChange write) {
    return isOfSh(write)
        ? Math.max(sh.index(row), state.subscribers.lastWrites.index(row))
        : Math.max(cx.index(row), state.table.changedIndex(row));
  }

  private boolean changesNothing(int row, ImsChange write) {
    return switch (write) {
      case ImsRequest.Challenge mar -> state.assignments.isSettledAt(row, mar.scscf());
      case ImsRequest.Assign sar -> state.assignments.changesNothing(row, sar);
      case ImsRequest.Reassign _ ->
          state.table.scscf(row) == null || state.table.isReassigning(row);
      case ImsRequest.SetStnSr pur -> state.eps.ownStnSr(row) == pur.stnSr();
      case ImsRequest.Subscribe snr -> state.sh.changesNothing(row, snr);
      case ImsRequest.Update _, ImsRequest.Unassign _ -> false;
    };
  }

  private static boolean isOfSh(ImsChange write) {
    return switch (write) {
      case ImsRequest.FromScscf _, ImsRequest.Reassign _, ImsRequest.Unassign _ -> false;
      case ImsRequest.Update _, ImsRequest.SetStnSr _, ImsRequest.Subscribe _ -> true;
    };
  }
}
