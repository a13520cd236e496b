package io.kestrel.state.eps;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.table.SubscriberTable.Flag;

/**
 * The subscribers that have gone back to another HSS. Their phones move unseen there, so what we
 * knew of them must not be taken for true when their range returns.
 */
public final class Rollbacks {
  private final EpsPart state;

  Rollbacks(EpsPart state) {
    this.state = state;
  }

  /** Whether a ULR at the other HSS would change anything here. */
  public boolean concerns(long imsi) {
    int row = state.subscribers.index.find(imsi);
    return row != SubscriberTable.NO_ROW
        && (state.registrations.hasRegistered(row)
            || isAwaited(row)
            || !state.notices.of(imsi).isEmpty());
  }

  /** The other HSS knows nothing of the MME that the phone has left, so we cancel that. */
  Answer onRegistered(Applying entry, Request.RegisteredElsewhere ulr) {
    int row = state.subscribers.index.find(ulr.imsi());
    if (row == SubscriberTable.NO_ROW) {
      return Answer.DONE;
    }
    if (concernsOnlyCentres(row, ulr.imsi())) {
      // Without them no entry would be written, so a cancel that awaits the Reset must stand.
      if (!ulr.late()) {
        alertCentres(row, entry);
      }
      return Answer.DONE;
    }
    // Late word may be older than the registration here, so it only spares its own MME.
    boolean late =
        ulr.late()
            || (state.registrations.hasRegistered(row)
                && state.subscribers.registeredIndex(row) > entry.arrivalIndex());
    for (Owed owed : state.notices.of(ulr.imsi())) {
      boolean moot = late ? owed.kind() == Owed.Kind.CANCEL : owed.kind() != Owed.Kind.ALERT;
      if (!moot || owed.target().key() != ulr.hostKey()) {
        continue;
      }
      if (late && owed.insistent()) {
        // That ULR may have been the old SIM's. Agents hold a withdrawal back while the route
        // stands.
        state.notices.owe(
            owed.imsi(),
            Owed.Kind.WITHDRAWAL,
            owed.target(),
            owed.carrier(),
            owed.answerIndex(),
            Withdrawn.NOTHING);
      } else {
        state.notices.remove(owed.imsi(), owed.id());
      }
    }
    if (!late) {
      ServingNode mme = state.registrations.mme(row);
      if (mme != null && mme.host().key() != ulr.hostKey()) {
        state.registrations.cancel(row, entry, Owed.Kind.CANCEL);
        // Word of a ULR that raced with this one, or of a quick return, may be close behind.
        state.notices.holdForUlr(ulr.imsi(), mme.host().key());
      }
      loseTrack(row, entry);
    }
    return Answer.DONE;
  }

  Answer release(Applying entry, Maintenance.Release release) {
    for (int row = 0; row < state.subscribers.size(); row++) {
      long imsi = state.subscribers.imsi(row);
      if (ImsiRange.anyHas(release.named(), imsi) && ImsiRange.anyHas(release.routed(), imsi)) {
        loseTrack(row, entry);
      }
    }
    release.routed().forEach(state.unlocated::endWithin);
    return Answer.DONE;
  }

  private void loseTrack(int row, Applying entry) {
    state.unlocated.acquit(row);
    for (Owed owed : state.notices.of(state.subscribers.imsi(row))) {
      if (owed.kind() == Owed.Kind.WITHDRAWAL) {
        state.notices.remove(owed.imsi(), owed.id()); // Agents hold it back while the route stands.
      }
    }
    if (state.registrations.hasRegistered(row)) {
      state.registrations.erase(row, entry.index());
    }
    alertCentres(row, entry);
  }

  /** No word of the phone will reach us, so its waiting centres must ask the other HSS. */
  private void alertCentres(int row, Applying entry) {
    if (isAwaited(row)) {
      state.messageWaiting.onReachable(row, entry, true);
    }
  }

  private boolean concernsOnlyCentres(int row, long imsi) {
    return concerns(imsi)
        && !state.registrations.hasRegistered(row)
        && state.notices.of(imsi).stream().allMatch(owed -> owed.kind() == Owed.Kind.ALERT);
  }

  /** A deleted row has no number to alert for, so its centres wait for the next subscriber. */
  private boolean isAwaited(int row) {
    return state.subscribers.has(row, Flag.PROVISIONED)
        && !state.messageWaiting.waiting(row).isEmpty();
  }
}
