package io.kestrel.state.eps;

import static io.kestrel.codec.Level.V10;
import static io.kestrel.codec.Level.V5;
import static io.kestrel.codec.Level.V6;
import static io.kestrel.codec.Level.V7;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.FeedEvent.Kind;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.KeptFields;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Plan;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Uncancelled;
import io.kestrel.protocol.WriteDate;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.part.Changes.Event;
import io.kestrel.state.table.Graves;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.table.SubscriberTable.Flag;
import io.kestrel.state.tariff.AgreementChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operator's changes to subscribers. */
final class Provisioner {
  static final int SWEEP_ROWS = 4096;

  /** With about 256 steps every 100 ms in a cluster, MMEs get about 10,000 updates a second. */
  static final int SWEEP_UPDATES = 4;

  /** Each restore or waiver raises the total surcharge by at least twice this. */
  private static final long LIFE_SEQS = 1 << 23;

  private static final int LIVES = 10_000;

  private final EpsPart state;

  Provisioner(EpsPart state) {
    this.state = state;
  }

  Answer put(Applying entry, Provision.Put request) {
    SubscriberTable table = state.subscribers;
    Subscriber wanted = withKeptFields(request);
    Plan plan = wanted.plan();
    boolean created = table.find(wanted.imsi()) == SubscriberTable.NO_ROW;
    if (!isOnVersion(wanted.imsi(), request.expectedVersion(), request.date())
        || !isAsRead(wanted.imsi(), request.date())) {
      return Refusal.CONFLICT.answer();
    }
    if (isOvertaken(wanted.imsi(), request.date())
        && (created
            || !wanted.changesNothingIn(
                state.records.subscriber(table.find(wanted.imsi()), true)))) {
      return Refusal.STRAGGLER.answer();
    }
    if (!state.items.areOpen(plan.references())) {
      return Refusal.UNKNOWN_PROFILE.answer();
    }
    if (!state.plans.hasRoomFor(plan)) {
      return Refusal.NO_ROOM_FOR_PLAN.answer();
    }
    Profile profile = state.plans.tariffOf(plan).profile();
    if (wanted.keys().length != Subscriber.KEYS_BYTES && (created || wanted.keys().length != 0)) {
      return Refusal.KEYS_MISSING.answer();
    }
    int row = table.findOrAdd(wanted.imsi());
    long formerKeys = table.keysFingerprint(row);
    if (wanted.status() == SimStatus.SWAPPING
        || request.date().writer() == WriteDate.SWAP
        || mayBeInASwap(entry, row)) {
      table.journal.onStepOfSwap(entry);
    }
    if (created) {
      // A subscriber that the backup lacks may be attached all the same.
      if (entry.since(V6)
          && (wanted.barred() || profile.apns().isEmpty())
          && state.unlocated.isUnlocated(row, entry)) {
        if (!cutOff(row, entry, request.routedAway())) {
          return Refusal.BUSY.answer();
        }
      } else if (!request.routedAway()
          && !profile.roamingRule().equals("true")
          && !state.unlocated.cancelAbroad(row, entry)) {
        return Refusal.BUSY.answer();
      }
      create(row, entry, wanted);
    } else if (entry.since(V5) && endsService(entry, row, profile, wanted)) {
      if (!cutOff(row, entry, request.routedAway())) {
        return Refusal.BUSY.answer();
      }
      if (!request.routedAway() && !wanted.keepsKeysOf(state.records.subscriber(row, true))) {
        retireSim(row, entry, false);
      }
      change(row, entry, wanted);
    } else {
      change(row, entry, wanted);
    }
    state.messageWaiting.onNumberGiven(row, entry);
    if (request.routedAway()) {
      state.unlocated.onCopied(row, created);
    }
    // Only a restore raises a SEQ while it replaces all of the IMS's data.
    boolean restores = wanted.imsData() != null && wanted.imsData().extent() == ImsData.Extent.ALL;
    raise(entry, row, wanted.seq(), restores);
    noteWrite(entry, row, request.date());
    boolean rekeyed = table.keysFingerprint(row) != formerKeys;
    Event ofKeys = rekeyed ? Event.KEYS_REPLACED : Event.KEYS_WRITTEN;
    Event change = wanted.keys().length > 0 ? ofKeys : Event.CHANGED;
    state.changes.onSubscriber(entry, row, created ? Event.ADDED : change, request.routedAway());
    Kind kind = rekeyed ? Kind.REKEYED : Kind.CHANGED;
    state.feed.onSubscriber(entry, row, created ? Kind.ADDED : kind);
    return new Answer.Stored(table.version(row), created);
  }

  /** The end of a swap at its new SIM. It is no put, since nothing may refuse it. */
  void unreserve(Applying entry, int row, WriteDate date) {
    state.cards.write(row, state.records.subscriber(row, false).unreserved().attributes());
    state.subscribers.raiseVersion(row);
    noteWrite(entry, row, date);
    state.feed.onSubscriber(entry, row, Kind.CHANGED);
  }

  Answer delete(Applying entry, Provision.Delete request) {
    boolean existed = state.subscribers.find(request.imsi()) != SubscriberTable.NO_ROW;
    if (existed
        && entry.since(Level.V8)
        && !isOnVersion(request.imsi(), request.expectedVersion(), request.date())) {
      return Refusal.CONFLICT.answer(); // As a put, it yields only to what it has read.
    }
    if (existed && isOvertaken(request.imsi(), request.date())) {
      return Refusal.STRAGGLER.answer();
    }
    Answer outcome =
        request.usedSeq() == Provision.Delete.NO_SEQ
            ? remove(entry, request)
            : bury(entry, request);
    int row = state.subscribers.index.find(request.imsi());
    if (outcome instanceof Answer.Done || Refusal.USER_UNKNOWN.matches(outcome)) {
      noteWrite(entry, row, request.date());
    }
    if (outcome instanceof Answer.Done) {
      if (existed || !entry.since(Level.V8)) {
        state.changes.onSubscriber(entry, row, Event.DELETED, false);
      }
      state.feed.onSubscriber(entry, row, Kind.DELETED);
    }
    return outcome;
  }

  /**
   * Whether its caller may have given the write up, and made a later one. It then yields, unless it
   * would change nothing.
   */
  private boolean isOvertaken(long imsi, WriteDate date) {
    int row = state.subscribers.recall(imsi);
    return row != SubscriberTable.NO_ROW && state.subscribers.lastWrites.hasOvertaken(row, date);
  }

  /** An agent of 0.8.0 does not say which of its writes are steps. */
  private boolean mayBeInASwap(Applying entry, int row) {
    return !entry.since(Level.V8)
        || (state.subscribers.has(row, Flag.PROVISIONED)
            && state.statusOf(row) == SimStatus.SWAPPING);
  }

  private Subscriber withKeptFields(Provision.Put put) {
    Subscriber stored = put.kept().equals(KeptFields.NONE) ? null : state.records.stored(put.key());
    return stored == null ? put.subscriber() : put.kept().merge(put.subscriber(), stored);
  }

  private boolean isOnVersion(long imsi, int version, WriteDate date) {
    return state.records.version(imsi) == version
        || date.isAsOf(state.subscribers.versionIndexOf(imsi));
  }

  private boolean isAsRead(long imsi, WriteDate date) {
    return date.mayReplace(() -> state.records.stored(imsi));
  }

  private void noteWrite(Applying entry, int row, WriteDate date) {
    if (entry.since(V7)) {
      state.subscribers.lastWrites.note(row, entry.index(), date);
    }
  }

  private Answer bury(Applying entry, Provision.Delete request) {
    SubscriberTable table = state.subscribers;
    int row = table.findOrAdd(request.imsi());
    if (table.has(row, Flag.PROVISIONED)) {
      Answer outcome = remove(entry, request);
      if (outcome instanceof Answer.Refused) {
        return outcome;
      }
    } else {
      table.raiseVersion(row);
    }
    raise(entry, row, request.usedSeq(), true);
    return Answer.DONE;
  }

  /**
   * Any restore lifts a card to the surcharge, so only the rest counts against the backups. Before
   * level 8, each row of a restore also brings the jump.
   */
  private void raise(Applying entry, int row, long usedSeq, boolean restores) {
    long toSurcharge = Math.max(0, state.epochs.offsetAfter(0) - state.subscribers.offset(row));
    long jumpSeqs =
        restores && !entry.since(Level.V8) ? state.epochs.surcharge().totalSeqs() : toSurcharge;
    state.subscribers.raiseOffset(entry, row, state.epochs.offsetAfter(usedSeq), jumpSeqs);
  }

  private Answer remove(Applying entry, Provision.Delete request) {
    SubscriberTable table = state.subscribers;
    int row = table.find(request.imsi());
    if (row == SubscriberTable.NO_ROW) {
      return entry.since(V6)
          ? deleteAbsent(table.findOrAdd(request.imsi()), entry, request.routedAway())
          : Refusal.USER_UNKNOWN.answer();
    }
    if (!isOnVersion(request.imsi(), request.expectedVersion(), request.date())
        || !isAsRead(request.imsi(), request.date())) {
      return Refusal.CONFLICT.answer();
    }
    if (!cutOff(row, entry, request.routedAway())) {
      return Refusal.BUSY.answer();
    }
    if (mayBeInASwap(entry, row)) {
      table.journal.onStepOfSwap(entry);
    }
    retireSim(row, entry, request.routedAway());
    state.registrations.withdraw(row, entry); // Also where none served it, for stragglers.
    state.messageWaiting.onNumberLost(row, entry);
    state.messageWaiting.onDeleted(row, entry);
    for (Owed owed : state.notices.of(request.imsi())) {
      if (owed.kind() == Owed.Kind.ALERT) {
        state.notices.remove(owed.imsi(), owed.id());
      }
    }
    state.subscribers.provisioned--;
    state.plans.takeFrom(table, row, entry);
    setProvisioned(row, entry, false);
    write(
        row,
        new Subscriber(
            request.imsi(),
            Digits.NONE,
            new byte[Subscriber.KEYS_BYTES],
            0,
            0,
            "",
            false,
            List.of()));
    return Answer.DONE;
  }

  /** A subscriber that the backup or the import lacks may be attached all the same. */
  private Answer deleteAbsent(int row, Applying entry, boolean routedAway) {
    if (!cutOff(row, entry, routedAway)) {
      return Refusal.BUSY.answer();
    }
    state.subscribers.raiseVersion(row); // This voids a creation that is still on its way.
    if (state.unlocated.isUnlocated(row, entry)) {
      state.unlocated.revoke(row, entry);
      if (entry.since(Level.V8) && !routedAway) {
        state.unlocated.retire(row);
      }
      if (entry.since(Level.V10) && !routedAway) {
        state.nodes.onSimEnded(entry, row);
      }
    }
    return Refusal.USER_UNKNOWN.answer();
  }

  Answer cancel(Applying entry, Maintenance.Cancel request) {
    if (!request.owedTo().isEmpty()) {
      return renew(state.subscribers.findOrAdd(request.imsi()), entry, request.owedTo());
    }
    int row = state.subscribers.find(request.imsi());
    if (row == SubscriberTable.NO_ROW) {
      return Refusal.USER_UNKNOWN.answer();
    }
    if (!cutOff(row, entry, false)) {
      return Refusal.BUSY.answer();
    }
    state.unlocated.revoke(row, entry);
    return new Answer.Mmes(state.nodes.onCancelled(entry, row));
  }

  /** It needs no limit: the lost cluster owed as many. */
  private Answer renew(int row, Applying entry, List<Host> mmes) {
    if (entry.since(Level.V8) && Uncancelled.awaitsReset(mmes.getFirst())) {
      state.unlocated.defer(row, entry);
      if (mmes.getFirst().key() != Uncancelled.AT_RESET.key()) {
        state.unlocated.revoke(row, entry);
        state.unlocated.retire(row);
      }
      if (mmes.getFirst().key() == Uncancelled.REPLACED_AT_RESET.key()) {
        state.unlocated.onCopied(row, false);
      }
      return new Answer.Mmes(List.of());
    }
    if (state.unlocated.isUnlocated(row, entry)) {
      state.unlocated.cutOff(row, entry);
      for (Host mme : mmes) {
        if (state.registrations.withdrawalsOwed(row).stream()
            .noneMatch(told -> told.key() == mme.key())) {
          state.registrations.withdrawAt(row, entry, mme);
        }
      }
      state.unlocated.revoke(row, entry);
    }
    // A restore renews each MME's debts in turn, so the whole list would be sent once for each.
    return new Answer.Mmes(
        state.registrations.withdrawalsOwed(row).stream()
            .filter(told -> mmes.stream().anyMatch(mme -> mme.key() == told.key()))
            .toList());
  }

  /** Once it is cut off. A ULR needs no vector, so the old SIM's must not excuse its MME. */
  private void retireSim(int row, Applying entry, boolean routedAway) {
    if (entry.since(V6)) {
      state.unlocated.revoke(row, entry);
      state.notices.insistOnAll(state.subscribers.imsi(row), state.unlocated.isLocated(row));
    }
    if (entry.since(Level.V8)) {
      oweCancelsAnew(state.subscribers.imsi(row));
      if (!routedAway || state.registrations.hasRegistered(row)) {
        state.unlocated.retire(row);
      }
    }
  }

  /** A copy that is under way may have overtaken a ULA, so its answer must release no ULR. */
  private void oweCancelsAnew(long imsi) {
    for (Owed owed : state.notices.of(imsi)) {
      if (owed.insistent() && owed.kind().isForMme()) {
        state.notices.owe(
            imsi,
            owed.kind(),
            owed.target(),
            owed.carrier(),
            owed.answerIndex(),
            Withdrawn.NOTHING);
      }
    }
  }

  /** Returns false, and changes nothing, if too many notices are owed. */
  private boolean cutOff(int row, Applying entry, boolean routedAway) {
    if (routedAway && state.registrations.mme(row) == null) {
      state.unlocated.defer(row, entry); // Agents would hold back each of its cancels.
      state.unlocated.onCopied(row, false);
    } else if (state.unlocated.hasRoomToCancel(row, entry)) {
      state.registrations.cutOff(row, entry);
    } else {
      return false;
    }
    return true;
  }

  Answer disown(Applying entry, Provision.Disown request) {
    int row = state.subscribers.findOrAdd(request.imsi());
    if (state.subscribers.msisdn(row) == request.msisdn()) {
      return Refusal.CONFLICT.answer();
    }
    if (!state.intents.locks(request.imsi())) {
      state.subscribers.voidWrites(entry, row); // Otherwise the swap's end does.
    }
    state.messageWaiting.onNumberTaken(row, entry, request.msisdn());
    return Answer.DONE;
  }

  /** Runs what may cover a waiver. If it does, every version passes those that were lost. */
  void passLostVersions(Applying entry, Runnable mayCoverWaiver) {
    int before = firstVersion(entry);
    mayCoverWaiver.run();
    int first = firstVersion(entry);
    if (first != before) {
      for (int row = 0; row < state.subscribers.size(); row++) {
        state.subscribers.raiseVersionTo(row, first);
      }
    }
  }

  /** From level 7 on, a write names the record that it has read, and no version is lifted. */
  private int firstVersion(Applying entry) {
    long life = state.epochs.surcharge().totalSeqs() / LIFE_SEQS % LIVES;
    return entry.since(V7) ? 0 : (int) life * Provision.VERSIONS_OF_A_LIFE;
  }

  void sweep(Applying entry) {
    Plans plans = state.plans;
    SubscriberTable table = state.subscribers;
    if (plans.sweepRow == Plans.NONE) {
      return;
    }
    int end = Math.min(table.size(), plans.sweepRow + SWEEP_ROWS);
    for (int updates = 0; plans.sweepRow < end && updates < SWEEP_UPDATES; plans.sweepRow++) {
      int row = plans.sweepRow;
      Withdrawn change = plans.changeAtSweep(state.planOf(row), Roaming.placeOf(state, row));
      if (change != null
          && state.registrations.update(
              row, entry, state.sentApns.narrow(change, row, state.registrations.mme(row)))) {
        updates++;
      }
      // A lost AMF may be in any network.
      Withdrawn anywhere = plans.changeAtSweep(state.planOf(row), AgreementChange.EVERYWHERE);
      updates += tellLostNodes(row, entry, anywhere) ? 1 : 0;
    }
    plans.endStep(table.size(), entry);
    if (plans.sweepRow == Plans.NONE) {
      state.sentApns.clear();
    }
  }

  /** Only MMEs get a Reset, so after a restore nothing else would reach a node that was lost. */
  private boolean tellLostNodes(int row, Applying entry, @Nullable Withdrawn change) {
    return change != null
        && state.subscribers.has(row, Flag.PROVISIONED)
        && state.nodes.onAccessLost(entry, row, change.lostKinds());
  }

  /**
   * An MME never checks the keys of an attached phone, so new ones must detach the old SIM. A
   * restriction goes to a known MME as an update, but one that was lost track of is cancelled.
   */
  private boolean endsService(Applying entry, int row, Profile to, Subscriber wanted) {
    Subscriber before = state.records.subscriber(row, true);
    if (!wanted.keepsKeysOf(before)) {
      return true;
    }

    Profile from = state.profileOf(row);
    boolean restricts =
        (wanted.barred() && !before.barred())
            || (to.apns().isEmpty() && !from.apns().isEmpty())
            || (from.roaming()
                && !to.roamingRule().equals("true")
                && !to.roamingRule().equals(from.roamingRule()));
    return restricts && !state.registrations.isConfirmed(row, entry);
  }

  private void setProvisioned(int row, Applying entry, boolean exists) {
    state.subscribers.set(row, Flag.PROVISIONED, exists);
    if (entry.since(V7)) {
      state.activities.reset(row);
    }
  }

  private void create(int row, Applying entry, Subscriber wanted) {
    SubscriberTable table = state.subscribers;
    if (table.hasOffset(row)) {
      table.raiseOffset(entry, row, offsetOfNextLife(entry, row));
    } else if (entry.since(V10) && state.epochs.surcharge().seqs() > 0) {
      table.givenInds.assumeAll(row); // It may have had a life in the history that was lost.
    }
    table.raiseVersionTo(row, firstVersion(entry));
    state.subscribers.provisioned++;
    state.plans.give(table, row, wanted.plan());
    setProvisioned(row, entry, true);
    write(row, wanted);
  }

  private long offsetOfNextLife(Applying entry, int row) {
    SubscriberTable table = state.subscribers;
    long next = table.offset(row) + state.epochs.windowSeqs();
    int grave = table.graves.find(table.imsi(row));
    if (grave == Graves.NONE) {
      return next;
    }
    // No lane's counter says how far it has gone beyond the log's epoch in the row that was buried.
    return entry.since(V10)
        ? Math.max(next, state.epochs.offsetFor(state.epochs.boundFor(table.graves.offset(grave))))
        : state.epochs.offsetFor(state.epochs.boundFor(table.offset(row)));
  }

  private void change(int row, Applying entry, Subscriber wanted) {
    Subscriber before = state.records.subscriber(row, true);
    boolean sameService = wanted.hasServiceOf(before);
    if (wanted.changesNothingIn(before)) {
      if (entry.since(V6)) {
        // This voids an earlier write on the same version that is still on its way.
        state.subscribers.raiseVersion(row);
      }
      return;
    }
    if (entry.since(V6) && !wanted.keepsKeysOf(before)) {
      state.subscribers.set(row, Flag.MEMORY_FULL, false); // A new card never reports free memory.
    }
    if (before.msisdn() != wanted.msisdn()) {
      state.messageWaiting.onNumberLost(row, entry);
    }
    Profile from = state.records.told(row).profile();
    Profile whole = state.profileOf(row);
    Withdrawn ofPlan = state.planOf(row).change;
    Withdrawn unswept =
        ofPlan == null ? null : state.sentApns.narrow(ofPlan, row, state.registrations.mme(row));
    if (entry.since(V5)) {
      state.smsRegistrations.dropUnconfirmed(row);
    }
    if (!wanted.plan().equals(before.plan())) {
      state.plans.takeFrom(state.subscribers, row, entry);
      state.plans.give(state.subscribers, row, wanted.plan());
    }
    write(row, wanted);
    if (before.status() == SimStatus.SWAPPING
        && before.msisdn() != Digits.NONE
        && before.msisdn() != wanted.msisdn()) {
      state.messageWaiting.onNumberTaken(row, entry, before.msisdn());
    }
    if (!sameService) {
      Withdrawn withdrawn =
          Withdrawn.between(from, state.records.told(row).profile(), entry)
              .and(new Withdrawn(before.msisdn() == Digits.NONE ? 0 : Withdrawn.MSISDN, List.of()));
      // The sweep of the old profile may not have come by yet.
      state.registrations.update(row, entry, unswept == null ? withdrawn : withdrawn.and(unswept));
      if (entry.since(Level.V10)) {
        Withdrawn lost = Withdrawn.between(whole, state.profileOf(row), entry);
        lost = wanted.barred() && !before.barred() ? lost.and(Withdrawn.OTHER_NODES) : lost;
        tellLostNodes(row, entry, ofPlan == null ? lost : lost.and(ofPlan));
      }
    }
  }

  private void write(int row, Subscriber wanted) {
    SubscriberTable table = state.subscribers;
    if (wanted.keys().length > 0) {
      table.setKeys(row, wanted.keys());
    }
    table.setAmf(row, wanted.amf());
    state.cards.write(row, wanted.attributes());
    table.setMsisdn(row, wanted.msisdn());

    table.set(row, Flag.BARRED, wanted.barred());
    if (!wanted.staticAddresses().isEmpty()) {
      state.subscribers.staticAddresses.put(wanted.imsi(), wanted.staticAddresses());
    } else if (table.has(row, Flag.STATIC_ADDRESSES)) {
      state.subscribers.staticAddresses.remove(wanted.imsi());
    }
    table.set(row, Flag.STATIC_ADDRESSES, !wanted.staticAddresses().isEmpty());
    table.raiseVersion(row);
  }
}
