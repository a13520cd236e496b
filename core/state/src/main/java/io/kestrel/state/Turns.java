package io.kestrel.state;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Turn;
import io.kestrel.protocol.WriteDate;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Dating;
import io.kestrel.state.table.SubscriberTable;

/** Applies a change unless it is out of its {@link Turn}, and tells the {@link WriteOrder}. */
final class Turns {
  private Turns() {}

  static Answer apply(PartitionState state, Applying entry, Request.Change change, Dating clock) {
    long nowNanos = clock.nowNanos();
    return switch (change) {
      case Provision.Put put -> write(state, entry, put, put.key(), put.date(), nowNanos);
      case Provision.Delete gone -> write(state, entry, gone, gone.key(), gone.date(), nowNanos);
      case Provision.Swap step -> write(state, entry, step, step.key(), step.date(), nowNanos);
      case Provision.ClaimNumber claim when !claim.turn().isNone() ->
          claim(state, entry, claim, nowNanos);
      default -> Parts.apply(state, entry, change);
    };
  }

  private static Answer write(
      PartitionState state,
      Applying entry,
      Request.Change write,
      long imsi,
      WriteDate date,
      long nowNanos) {
    Turn turn = date.turn();
    long formerIndex = lastWrite(state.subscribers, imsi);
    Answer answer = applyInTurn(state, entry, write, turn);
    boolean stored = lastWrite(state.subscribers, imsi) == entry.index();
    if (stored) {
      state.writeOrder.stamps.add(imsi, turn.stamp(), entry.index(), nowNanos);
    }
    if (turn.isNone() && date.writer() != WriteDate.SWAP) {
      return answer;
    }
    if (stored) {
      state.writeOrder.onStored(imsi, turn, formerIndex, entry.index(), nowNanos);
    } else if (Refusal.CONFLICT.matches(answer)) {
      state.writeOrder.onWaiting(imsi, turn, nowNanos);
    } else {
      state.writeOrder.onRefused(imsi, turn);
    }
    return answer;
  }

  private static Answer claim(
      PartitionState state, Applying entry, Provision.ClaimNumber claim, long nowNanos) {
    // Its first answer may have been lost. Those that wait are then waiting for it.
    boolean stands = state.numbers.find(claim.msisdn()).imsi() == claim.imsi();
    Answer answer = applyInTurn(state, entry, claim, stands ? Turn.NONE : claim.turn());
    if (answer instanceof Answer.Claim standing && standing.imsi() == claim.imsi()) {
      state.claimOrder.stamps.add(claim.key(), claim.turn().stamp(), entry.index(), nowNanos);
      state.claimOrder.onStored(claim.key(), claim.turn(), 0, entry.index(), nowNanos);
    } else {
      state.claimOrder.onWaiting(claim.key(), claim.turn(), nowNanos);
    }
    return answer;
  }

  private static Answer applyInTurn(
      PartitionState state, Applying entry, Request.Change change, Turn turn) {
    return turn.has(Turn.DEFERRED) ? Refusal.CONFLICT.answer() : Parts.apply(state, entry, change);
  }

  private static long lastWrite(SubscriberTable table, long imsi) {
    int row = table.index.find(imsi);
    return row == SubscriberTable.NO_ROW ? 0 : table.lastWrites.index(row);
  }
}
