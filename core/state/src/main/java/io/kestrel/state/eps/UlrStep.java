package io.kestrel.state.eps;

import static io.kestrel.codec.Level.V5;
import static io.kestrel.codec.Level.V6;
import static io.kestrel.codec.Level.V8;
import static io.kestrel.protocol.Request.UpdateLocation.IGNORES_BARS;
import static io.kestrel.protocol.Request.UpdateLocation.KEEPS_SMS;
import static io.kestrel.protocol.Request.UpdateLocation.ROAMING;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.UlrEntry;
import io.kestrel.state.notice.Carrier;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.table.Catalogue;
import io.kestrel.state.table.ShardTables;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.table.SubscriberTable.Flag;
import org.jspecify.annotations.Nullable;

/**
 * What an accepted ULR does to its row. The usual ULR comes here straight from its entry's bytes,
 * and makes no object. A guard hands any other to the {@link UlrRules} before anything has changed,
 * and those end in the same step.
 */
public final class UlrStep {
  // The bits of rarities. Each says that a side table of the partition is not empty.
  private static final int UNKNOWN = 1;
  private static final int DENIALS = 1 << 1;
  private static final int MARKS = 1 << 2;
  private static final int OTHER_HSS = 1 << 3;
  private static final int UNREACHED_GATEWAYS = 1 << 4;

  private final EpsPart state;
  private final ShardTables tables;
  private final SubscriberTable table;
  private final OwedNotices notices;
  private final Catalogue<ServingNode> mmes;

  /** It is worked out again after any other kind of entry, so no table has to keep it true. */
  private int rarities = UNKNOWN;

  /** Whether the feed wants ULRs. It lies here so that a ULR fetches nothing to find out. */
  boolean watched;

  UlrStep(EpsPart state, ShardTables tables) {
    this.state = state;
    this.tables = tables;
    table = state.subscribers;
    notices = state.notices;
    mmes = state.mmes;
  }

  /** Call it for each entry that does not come through {@link #apply}. */
  public void onOtherEntry() {
    rarities = UNKNOWN;
  }

  /** For an entry of level 8 or later. */
  public Answer apply(Applying entry, UlrEntry ulr) {
    int row = table.find(ulr.imsi);
    int mmeId = mmes.heldId(ulr.mmeFingerprint);
    if (row == SubscriberTable.NO_ROW || mmeId == Catalogue.NONE) {
      return leaveToTheRules(entry, ulr);
    }
    ServingNode mme = mmes.get(mmeId);
    ServingNode previous = state.registrations.mme(row);
    if (!isNewest(row, entry, ulr)
        || !isPlain(row, entry, ulr, mme, previous == null ? mme : previous)
        || !isServed(row, ulr, mme)) {
      return leaveToTheRules(entry, ulr);
    }
    if (previous == null || isSame(previous, mme)) {
      reroute(row, entry, ulr, mme, previous, true);
      register(row, entry, ulr, mme, mmeId, previous, true);
    } else {
      move(row, entry, ulr, mme, mmeId, previous);
    }
    return Answer.DONE;
  }

  /** The cancel comes last, since its copy is sent at once. It is of the row as it was. */
  private void move(
      int row, Applying entry, UlrEntry ulr, ServingNode mme, int mmeId, ServingNode previous) {
    long carrier = table.carrier(row);
    long answerIndex = state.registrations.answerIndex(row, entry);
    boolean purged = state.registrations.cancelsAsPurged(row, entry);
    reroute(row, entry, ulr, mme, previous, true);
    register(row, entry, ulr, mme, mmeId, previous, true);
    notices.cancelAtOnce(entry, ulr.imsi, previous.host(), carrier, answerIndex, purged);
  }

  private Answer leaveToTheRules(Applying entry, UlrEntry ulr) {
    onOtherEntry();
    tables.ulrsOffFlatPath++;
    return state.ulrs.register(entry, ulr.toCommand());
  }

  /** Whether it is no copy, and too young to yield to what its row has seen. */
  private boolean isNewest(int row, Applying entry, UlrEntry ulr) {
    long lastIndex = table.registeredIndex(row);
    // One that races with another of its phone has come before the row's last entry.
    boolean inTime =
        lastIndex <= entry.arrivalIndex()
            || (lastIndex <= entry.stragglerIndex() && !state.applied.isUncheckable(row, entry));
    return inTime
        && !(ulr.retransmitted && lastIndex > entry.retransmissionIndex())
        && !state.applied.isCopy(row, entry, ulr.imsi, ulr.requestKey, ulr.retransmitted);
  }

  /** Whether no notice, no waiting ULR and no side table bears on it. */
  private boolean isPlain(
      int row, Applying entry, UlrEntry ulr, ServingNode mme, ServingNode former) {
    if (rarities == UNKNOWN) {
      rarities = findRarities();
    }
    return notices.mayCancelAtOnce(
            entry, ulr.imsi, table.registeredIndex(row), former.host().key(), mme.host().key())
        && !state.overtakings.has(ulr.imsi)
        && (rarities == 0 || !isRare(row, entry, ulr));
  }

  private boolean isRare(int row, Applying entry, UlrEntry ulr) {
    return ((rarities & DENIALS) != 0
            && state.denied.contains(
                AppliedUlrs.nameOf(ulr.imsi, ulr.requestKey), entry.quietIndex()))
        || ((rarities & MARKS) != 0 && state.unlocated.mattersToUlr(row))
        || ((rarities & OTHER_HSS) != 0
            && (!state.registrations.hasRegistered(row) || state.rollbacks.leftMmes.has(ulr.imsi)));
  }

  private int findRarities() {
    return (state.denied.isEmpty() ? 0 : DENIALS)
        | (state.unlocated.mattersToAnyUlr() ? MARKS : 0)
        | (state.lastMmes.isEmpty() && state.waitsElsewhere.isEmpty() ? 0 : OTHER_HSS)
        | (state.gateways.isAnyNotReachable() ? UNREACHED_GATEWAYS : 0);
  }

  private boolean isServed(int row, UlrEntry ulr, ServingNode mme) {
    return !(ulr.has(IGNORES_BARS) && table.has(row, Flag.BARRED))
        && state.records.refusalAt(mme, row, ulr.has(ROAMING), ulr.ratRestriction) == null;
  }

  /**
   * Cancels the MME that the phone has left, and notes the way that the ULA takes. Even a copy of a
   * ULR does that.
   *
   * @param plain whether it has passed the guard, so that neither MME has a notice. Its caller then
   *     cancels.
   */
  void reroute(
      int row,
      Applying entry,
      UlrEntry ulr,
      ServingNode mme,
      @Nullable ServingNode previous,
      boolean plain) {
    long carrier = Carrier.of(ulr.route, entry.site());
    boolean otherCarrier;
    if (previous != null && isSame(previous, mme)) {
      otherCarrier =
          table.registeredIndex(row) > entry.quietIndex() && table.carrier(row) != carrier;
    } else if (plain) {
      otherCarrier = notices.mayHaveForgottenUla(entry.quietIndex());
      noteArrival(row, entry);
    } else {
      state.registrations.cancel(row, entry, Owed.Kind.CANCEL);
      otherCarrier = notices.onReturn(ulr.imsi, mme.host().key(), carrier, entry.quietIndex());
      noteArrival(row, entry);
    }
    table.setCarrier(row, otherCarrier ? Carrier.of(Carrier.ANY_ROUTE, entry.site()) : carrier);
  }

  private void noteArrival(int row, Applying entry) {
    if (state.plans.sweepRow != Plans.NONE && entry.since(V8)) {
      state.sentApns.arrivals.set(row);
    }
  }

  /**
   * Stores a ULR that is no copy. Returns false if it has only renewed a registration for SMS.
   *
   * @param mmeId or {@link Catalogue#NONE}, if it has yet to be found
   */
  boolean register(
      int row,
      Applying entry,
      UlrEntry ulr,
      ServingNode mme,
      int mmeId,
      @Nullable ServingNode previous,
      boolean plain) {
    long lastIndex = table.registeredIndex(row);
    state.applied.keepOldest(row, entry);
    table.rememberRequest(row, ulr.requestKey);
    state.registrations.stamp(row, entry.index());
    boolean keepsSms =
        ulr.has(KEEPS_SMS)
            && state.smsRegistrations.outlasts(row, entry, previous, mme.host())
            && state.registrations.renewMme(row, mme);
    if (!keepsSms) {
      state.recent.onRegisteredAnew(previous);
      state.registrations.setMme(
          row, mmeId == Catalogue.NONE ? mmes.acquire(mme) : mmes.hold(mmeId));
    }
    boolean smsDenied = entry.since(V5) && !state.planTariff(row).sms();
    boolean offered = keepsSms || mme.smsNumber() != Digits.NONE;
    describe(row, entry, ulr, mme, smsDenied && (offered || !entry.since(V6)));
    if (!smsDenied && offered) {
      state.sightings.onUlr(row, entry, mme.host(), previous, lastIndex);
    }
    if (!plain || (rarities & UNREACHED_GATEWAYS) != 0 || table.mayHaveMissedTexts(row)) {
      alertCentres(row, entry, offered, smsDenied);
    }
    return !keepsSms;
  }

  /** Stores what the ULR says of the phone and its MME. */
  private void describe(int row, Applying entry, UlrEntry ulr, ServingNode mme, boolean smsDenied) {
    long formerDevice = watched ? state.activities.device(row) : Digits.NONE;
    state.activities.onRegistered(row, ulr.device, ulr.visit);
    if (watched) {
      watched = state.feed.onUlr(entry.index(), row, formerDevice);
    }
    boolean roaming = entry.since(V5) && ulr.has(ROAMING);
    table.setAttached(row, roaming, Request.UpdateLocation.missingFeaturesIn(ulr.flags), smsDenied);
    if (entry.since(V6)) {
      table.setTraits(row, ulr.has(IGNORES_BARS));
      state.retiredMmes.onRegistration(mme.host());
    }
  }

  private void alertCentres(int row, Applying entry, boolean offered, boolean smsDenied) {
    if (!smsDenied && offered) {
      state.messageWaiting.onReachable(row, entry, false, Notice.Alert.NO_TIME);
    }
    // With SMS, the list was dealt with above.
    if (state.gateways.isNotReachable(row)
        || (!offered && !state.messageWaiting.lists.of(row).isEmpty())) {
      state.messageWaiting.byGateway.onReturn(row, entry);
    }
  }

  private static boolean isSame(ServingNode one, ServingNode other) {
    return one.host().key() == other.host().key();
  }
}
