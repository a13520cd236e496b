package io.kestrel.state;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Turn;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Dating;

/** Applies a change, and tells the {@link RecentStamps} if it is a write that has taken effect. */
final class Stamps {
  private Stamps() {}

  static Answer apply(PartitionState state, Applying entry, Request.Change change, Dating clock) {
    return switch (change) {
      case Provision.Dated write -> write(state, entry, write, clock);
      case Provision.ClaimNumber claim when !claim.turn().isNone() ->
          claim(state, entry, claim, clock);
      default -> Parts.apply(state, entry, change);
    };
  }

  private static Answer write(
      PartitionState state, Applying entry, Provision.Dated write, Dating clock) {
    Turn turn = write.date().turn();
    if (turn.has(Turn.DEFERRED)) {
      return Refusal.CONFLICT.answer();
    }
    Answer answer = Parts.apply(state, entry, write);
    if (state.lastWriteIndex(write.key()) == entry.index()) {
      state.writeStamps.add(write.key(), turn, entry.index(), clock.nowNanos());
    }
    return answer;
  }

  private static Answer claim(
      PartitionState state, Applying entry, Provision.ClaimNumber claim, Dating clock) {
    if (claim.turn().has(Turn.DEFERRED)
        && state.numbers.find(claim.msisdn()).imsi() != claim.imsi()) {
      return Refusal.CONFLICT.answer();
    }
    Answer answer = Parts.apply(state, entry, claim);
    if (answer instanceof Answer.Claim standing && standing.imsi() == claim.imsi()) {
      state.claimStamps.add(claim.key(), claim.turn(), entry.index(), clock.nowNanos());
    }
    return answer;
  }
}
