package io.kestrel.state.eps;

import static io.kestrel.codec.Level.V5;
import static io.kestrel.codec.Level.V6;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.TariffFeatures;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.UlrEntry;
import io.kestrel.state.notice.Carrier;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.table.Catalogue;
import io.kestrel.state.table.ShardTables;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.table.SubscriberTable.Flag;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Which MME serves each subscriber (TS 29.272 5.2.1), and what is owed to those that did. */
public final class Registrations {
  private final EpsPart state;

  Registrations(EpsPart state) {
    this.state = state;
  }

  /** Whether a fingerprint can stand for its MME in a command. */
  public boolean holds(long mmeFingerprint) {
    return state.mmes.holds(mmeFingerprint);
  }

  /** See {@link Catalogue#expect}. */
  public void expectUlrs(int soFar) {
    state.mmes.expect(soFar);
  }

  public boolean hasMme(long imsi) {
    int row = state.subscribers.find(imsi);
    return row != SubscriberTable.NO_ROW && mme(row) != null;
  }

  /** Where we have lost track, a SIM that was only cancelled has insistent withdrawals too. */
  boolean awaitsNewSim(int row) {
    return mme(row) == null
        && (state.records.isAt(Level.V8) ? state.unlocated.isRetired(row) : hasRegistered(row));
  }

  /** Call it just before level 8 begins. Until then, only its withdrawal shows a replaced SIM. */
  public void markReplacedSims() {
    for (int row = 0; row < state.subscribers.size() && state.notices.size() > 0; row++) {
      if (awaitsNewSim(row)
          && state.notices.of(state.subscribers.imsi(row)).stream()
              .anyMatch(Owed::holdsOtherMmesBack)) {
        state.unlocated.retire(row);
      }
    }
  }

  /** Ends the registration, because the subscriber may no longer be served. */
  void withdraw(int row, Applying entry) {
    cancel(row, entry, Owed.Kind.WITHDRAWAL);
    end(row, entry.index());
    state.subscribers.setRegisteredIndex(row, entry.index());
    state.subscribers.set(row, Flag.PURGED, false);
  }

  /** An AMF has registered the phone. A late ULR yields to that, as it does to another MME's. */
  void onRegisteredAtAmf(int row, Applying entry, boolean dual) {
    if (!dual) {
      cancel(row, entry, Owed.Kind.CANCEL);
      end(row, entry.index());
      state.subscribers.set(row, Flag.PURGED, false);
    }
    state.subscribers.setRegisteredIndex(row, entry.index());
  }

  /** Withdraws the subscriber from the MME that serves it, or else from each that may. */
  void cutOff(int row, Applying entry) {
    boolean confirmed = isConfirmed(row, entry);
    if (mme(row) != null) {
      withdraw(row, entry);
    }
    if (confirmed) {
      return;
    }
    List<Long> told = withdrawalsOwed(row).stream().map(Host::key).toList();
    for (Host suspect : state.unlocated.cutOff(row, entry)) {
      if (!told.contains(suspect.key())) {
        withdrawAt(row, entry, suspect);
      }
    }
  }

  /** Whether a ULR has named the row's MME. The phone may have left one that a restore named. */
  boolean isConfirmed(int row, Applying entry) {
    return mme(row) != null && (state.unlocated.isLocated(row) || !entry.since(Level.V7));
  }

  Answer locate(Applying entry, Maintenance.Locate request) {
    SubscriberTable table = state.subscribers;
    ServingNode mme = request.mme();
    for (long imsi : request.imsis()) {
      int row = table.find(imsi);
      if (row != SubscriberTable.NO_ROW
          && table.registeredIndex(row) == 0
          && !table.mayHaveForgotten(entry, row)
          && state.unlocated.isUnlocated(row, entry)
          && state.notices.of(imsi).stream()
              .noneMatch(owed -> owed.kind().isForMme() || !entry.since(Level.V8))
          && (!state.profileOf(row).apns().isEmpty() || entry.since(Level.V10))) {
        if (!state.mmes.hasRoomFor(mme)) {
          return Refusal.BUSY.answer();
        }
        setMme(row, state.mmes.acquire(mme));
        table.set(row, Flag.ROAMING, mme.visitedPlmn() != ServingNode.NO_PLMN);
        table.setRegisteredIndex(row, entry.index());
        if (entry.since(Level.V9)) {
          state.homeSweep.onLocated(row, request);
        }
        state.feed.onDeparture(entry.index(), row);
        if (entry.since(Level.V10) && isForbidden(row, mme)) {
          withdraw(row, entry);
        }
      }
    }
    return Answer.DONE;
  }

  /** A backup holds no sweep that was under way, and its catalogue may be of an earlier time. */
  private boolean isForbidden(int row, ServingNode mme) {
    boolean roams =
        mme.visitedPlmn() != ServingNode.NO_PLMN && !state.homeSweep.isHome(row, mme.visitedPlmn());
    return state.records.refusalAt(mme, row, roams, 0) != null;
  }

  Answer renewCancel(Applying entry, long imsi, Debt debt) {
    int row = state.subscribers.findOrAdd(imsi);
    Host former = debt.peer();
    ServingNode serving = mme(row);
    if (serving != null && isSame(serving.host(), former)) {
      return Answer.DONE;
    }
    if (!state.notices.isOwedToMme(imsi, former.key())) {
      long carrier = Carrier.of(Carrier.ANY_ROUTE, entry.site());
      state.notices.owe(imsi, Owed.Kind.CANCEL, former, carrier, 0, Owed.OVERDUE);
    }
    if (debt.cause() != Debt.Cause.NEW_MME) {
      state.notices.insist(imsi, former.key());
      state.unlocated.retire(row);
    }
    return Answer.DONE;
  }

  void withdrawAt(int row, Applying entry, Host suspect) {
    if (hasRegistered(row)) {
      // The row's own carrier leads to another MME.
      long route = entry.since(Level.V8) ? Carrier.NO_ULR : Carrier.ANY_ROUTE;
      long carrier = Carrier.of(route, Carrier.site(state.subscribers.carrier(row)));
      state.notices.owe(
          state.subscribers.imsi(row),
          Owed.Kind.WITHDRAWAL,
          suspect,
          carrier,
          0,
          Withdrawn.NOTHING);
    } else {
      owe(row, entry, Owed.Kind.WITHDRAWAL, suspect, Withdrawn.NOTHING);
    }
  }

  /** A phone whose MME or AMF takes no update registers again, and so gets the change. */
  public void detachUnheeded(Applying entry) {
    Owed update;
    while ((update = state.notices.nextUnheeded()) != null) {
      if (entry.spares(update.imsi())) {
        continue; // Its update stays owed, and comes here again.
      }
      int row = state.subscribers.find(update.imsi());
      if (update.kind().isForMme()) {
        withdraw(row, entry);
      } else if (state.otherCore != null && row != SubscriberTable.NO_ROW) {
        state.otherCore.onUnheeded(entry, row);
      }
    }
  }

  /** Leaves the row as if it had never registered, and tells no MME. */
  void erase(int row, long index) {
    dropUpdate(row);
    end(row, index);
    state.subscribers.forgetRequests(row);
    state.subscribers.setCarrier(row, Carrier.of(Carrier.ANY_ROUTE, 0));
    state.subscribers.setRegisteredIndex(row, index);
    state.subscribers.set(row, Flag.PURGED, false);
  }

  List<Host> withdrawalsOwed(int row) {
    return state.notices.of(state.subscribers.imsi(row)).stream()
        .filter(owed -> owed.kind() == Owed.Kind.WITHDRAWAL)
        .map(Owed::target)
        .toList();
  }

  /** Tells the serving MME that the subscription has changed. Returns whether there is one. */
  boolean update(int row, Applying entry, Withdrawn ofSubscription) {
    Withdrawn change = state.homeSweep.review(row, entry, ofSubscription);
    Withdrawn withdrawn =
        entry.since(V5) ? state.smsRegistrations.review(row, entry, change) : change;
    ServingNode mme = mme(row);
    if (mme == null || state.subscribers.has(row, Flag.PURGED)) {
      return false;
    }
    Profile profile = state.records.told(row).profile();
    boolean mayRoam = profile.roaming() && !Roaming.isInUnknownNetwork(state, row, mme);
    if (profile.apns().isEmpty()
        || change.needsNewAttach(profile)
        || (entry.since(Level.V8) && needsUnknownFeatures(row, mme))
        || (!mayRoam && Roaming.isAbroad(state, row, mme.host(), change, entry))
        || (state.subscribers.has(row, Flag.BARRED) && state.subscribers.ignoresBars(row))) {
      withdraw(row, entry);
    } else {
      owe(row, entry, Owed.Kind.UPDATE, mme.host(), dropUpdate(row).and(withdrawn));
    }
    return true;
  }

  /** A ULR from before level 7 has left no features, so only a new one says what the MME takes. */
  private boolean needsUnknownFeatures(int row, ServingNode mme) {
    return mme.features() == TariffFeatures.NONE
        && state.tariffOf(row).features() != TariffFeatures.NONE
        && hasRegistered(row)
        && !state.activities.hasVisit(row);
  }

  /** Whether a ULR of the subscriber is remembered. */
  boolean hasRegistered(int row) {
    return !state.subscribers.isRequest(row, 0, 0);
  }

  public @Nullable ServingNode mme(int row) {
    int id = state.subscribers.mme(row);
    return id == Catalogue.NONE ? null : state.mmes.get(id);
  }

  /**
   * A host takes a place for each number and network. It gets none once it has as many as are free.
   */
  boolean hasPlaceFor(ServingNode mme, Applying entry) {
    if (!entry.since(Level.V8)
        || state.mmes.room() > ShardTables.MAX_MMES / 2
        || holds(mme.fingerprint())) {
      return state.mmes.hasRoomFor(mme);
    }
    long places = state.records.namedMmes().filter(host -> isSame(host, mme.host())).count();
    int room = state.mmes.room();
    return places < room
        || (places < Math.min(room + state.mmes.reserve(), ShardTables.MAX_MMES / 2)
            && state.records.isAnMmeOverItsQuota());
  }

  void withdrawFrom(long hostKey, int row, Applying entry) {
    ServingNode mme = mme(row);
    if (mme != null && mme.host().key() == hostKey) {
      withdraw(row, entry);
    }
  }

  /** Like a ULR, this NOR or RDR overtakes late requests. */
  void stampAsReport(int row, Applying entry) {
    stamp(row, entry.index());
    state.recent.keepAsReport(state.subscribers.imsi(row));
  }

  void stamp(int row, long index) {
    state.recent.add(index, state.subscribers.registeredIndex(row));
    state.subscribers.setRegisteredIndex(row, index);
  }

  /**
   * Takes the features and the network from a ULR that keeps the number for SMS. Returns false if
   * there is no room.
   */
  boolean renewMme(int row, ServingNode now) {
    ServingNode stored = Objects.requireNonNull(mme(row));
    if (stored.features() == now.features() && stored.visitedPlmn() == now.visitedPlmn()) {
      return true;
    }
    ServingNode renewed = now.withSmsNumber(stored.smsNumber());
    boolean fits = state.mmes.hasRoomFor(renewed);
    if (fits) {
      setMme(row, state.mmes.acquire(renewed));
    }
    return fits;
  }

  private void end(int row, long index) {
    if (mme(row) != null) {
      setMme(row, Catalogue.NONE);
      state.feed.onDeparture(index, row);
    }
  }

  void setMme(int row, int id) {
    state.mmes.release(state.subscribers.mme(row));
    state.subscribers.setMme(row, id);
  }

  /** Returns what the update that it replaces would have withdrawn. */
  Withdrawn cancel(int row, Applying entry, Owed.Kind kind) {
    ServingNode mme = mme(row);
    if (mme == null) {
      return Withdrawn.NOTHING;
    }
    Withdrawn dropped = dropUpdate(row);
    boolean purged = cancelsAsPurged(row, entry);
    owe(row, entry, kind, mme.host(), purged ? Owed.PURGED : Withdrawn.NOTHING);
    return dropped;
  }

  /**
   * A phone that moves keeps its sessions, and so its failed P-CSCF. One that attaches does not.
   */
  void passRestorationOn(int row, Applying entry, UlrEntry ulr) {
    if (!ulr.has(Request.UpdateLocation.ATTACH)
        && (ulr.mme.features() & TariffFeatures.PCSCF_RESTORATION) != 0) {
      state.notices.owe(
          ulr.imsi,
          Owed.Kind.UPDATE,
          ulr.mme.host(),
          state.subscribers.carrier(row),
          entry.index(),
          Withdrawn.FAILED_PCSCF);
    }
  }

  boolean cancelsAsPurged(int row, Applying entry) {
    return state.subscribers.has(row, Flag.PURGED) && entry.since(Level.V9);
  }

  /** The entry whose ULA may still be on its way to the row's MME, or 0. */
  long answerIndex(int row, Applying entry) {
    long stamp = state.subscribers.registeredIndex(row);
    // A deletion stamps a row too, but no ULA can be on its way for one that has never registered.
    return stamp > entry.quietIndex() && (hasRegistered(row) || !entry.since(V6)) ? stamp : 0;
  }

  /** Removes the update that is owed, if any, and returns what it would have withdrawn. */
  private Withdrawn dropUpdate(int row) {
    List<Owed> debts = state.notices.of(state.subscribers.imsi(row));
    for (int i = 0; i < debts.size(); i++) {
      Owed owed = debts.get(i);
      if (owed.kind() == Owed.Kind.UPDATE) {
        state.notices.remove(owed.imsi(), owed.id());
        return owed.withdrawn();
      }
    }
    return Withdrawn.NOTHING;
  }

  private void owe(int row, Applying entry, Owed.Kind kind, Host target, Withdrawn withdrawn) {
    SubscriberTable table = state.subscribers;
    long answerIndex = answerIndex(row, entry);
    state.notices.owe(table.imsi(row), kind, target, table.carrier(row), answerIndex, withdrawn);
    if (kind != Owed.Kind.CANCEL) {
      table.journal.touch(entry, row); // A backup holds withdrawals and bars that are owed.
    }
  }

  static boolean isSame(Host one, Host other) {
    return one.key() == other.key();
  }
}
