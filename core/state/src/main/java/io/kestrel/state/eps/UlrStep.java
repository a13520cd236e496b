package io.kestrel.state.eps;

import static io.kestrel.codec.Level.V5;
import static io.kestrel.codec.Level.V6;
import static io.kestrel.codec.Level.V8;
import static io.kestrel.protocol.Request.UpdateLocation.IGNORES_BARS;
import static io.kestrel.protocol.Request.UpdateLocation.KEEPS_SMS;
import static io.kestrel.protocol.Request.UpdateLocation.ROAMING;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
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
import org.jspecify.annotations.Nullable;

/** What a ULR does to its row, once the {@link UlrRules} have accepted it. */
final class UlrStep {
  private final EpsPart state;
  private final ShardTables tables;
  private final SubscriberTable table;
  private final OwedNotices notices;
  private final Catalogue<ServingNode> mmes;

  /** Whether the feed wants ULRs. It lies here so that a ULR fetches nothing to find out. */
  boolean watched;

  UlrStep(EpsPart state, ShardTables tables) {
    this.state = state;
    this.tables = tables;
    table = state.subscribers;
    notices = state.notices;
    mmes = state.mmes;
  }

  /**
   * Cancels the MME that the phone has left, and notes the way that the ULA takes. Even a copy of a
   * ULR does that.
   */
  void reroute(int row, Applying entry, UlrEntry ulr, int mmeId, @Nullable ServingNode previous) {
    long carrier = Carrier.of(ulr.route, entry.site());
    boolean otherCarrier;
    boolean lacksPcscf = false;
    if (previous != null && previous.host().key() == ulr.hostKey()) {
      otherCarrier =
          table.registeredIndex(row) > entry.quietIndex() && table.carrier(row) != carrier;
    } else {
      lacksPcscf = previous != null && cancel(row, entry, ulr, mmeId, previous.host());
      otherCarrier = notices.onReturn(ulr.imsi, ulr.hostKey(), carrier, entry.quietIndex());
      noteArrival(row, entry);
    }
    table.setCarrier(row, otherCarrier ? Carrier.of(Carrier.ANY_ROUTE, entry.site()) : carrier);
    if (lacksPcscf) {
      state.registrations.passRestorationOn(row, entry, ulr);
    }
  }

  /**
   * A fresh cancel cannot be found until its entry ends, and the rules for a first ULR look for
   * one. A ULR that names its MME is too rare to need one. Returns whether that MME was owed a
   * P-CSCF's restoration.
   */
  private boolean cancel(int row, Applying entry, UlrEntry ulr, int mmeId, Host former) {
    Registrations registrations = state.registrations;
    if (mmeId != Catalogue.NONE
        && entry.since(V8)
        && registrations.hasRegistered(row)
        && notices.mayCancelAfresh(entry, ulr.imsi, former.key())) {
      notices.cancelAfresh(
          ulr.imsi,
          former,
          table.carrier(row),
          registrations.answerIndex(row, entry),
          registrations.cancelsAsPurged(row, entry));
      return false;
    }
    tables.ulrsOffFlatPath++;
    return registrations.cancel(row, entry, Owed.Kind.CANCEL).hasPcscf();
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
      int row, Applying entry, UlrEntry ulr, int mmeId, @Nullable ServingNode previous) {
    ServingNode mme = ulr.mme;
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
    if (table.mayHaveMissedTexts(row) || state.gateways.isNotReachable(row)) {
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
}
