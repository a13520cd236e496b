package io.kestrel.state.eps;

import static io.kestrel.codec.Level.V5;
import static io.kestrel.codec.Level.V6;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Srvcc;
import io.kestrel.protocol.Subscription;
import io.kestrel.protocol.TariffFeatures;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Command;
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
  public final Overtakings overtakings = new Overtakings();
  public final AppliedUlrs applied;
  final DeniedRequests denied = new DeniedRequests();
  private final EpsPart state;

  /** Whether the feed wants ULRs. It lies here so that a ULR fetches nothing to find out. */
  boolean watched;

  Registrations(EpsPart state) {
    this.state = state;
    applied = new AppliedUlrs(state);
  }

  /** Whether this ULR is the one that the subscriber's registration rests on. */
  private boolean isLatest(int row, Request.UpdateLocation request) {
    return state.subscribers.requestAge(row, request.requestKey()) == 0
        && isAttachedAt(row, request.mme().host());
  }

  /** Whether the subscriber is barred, and this ULR's MME would serve it all the same. */
  private boolean ignoresBar(int row, Request.UpdateLocation request) {
    return request.ignoresBars() && state.subscribers.has(row, Flag.BARRED);
  }

  /** Whether a fingerprint can stand for this MME in a command. */
  public boolean holds(ServingNode mme) {
    return state.mmes.holds(mme.fingerprint());
  }

  public boolean hasMme(long imsi) {
    int row = state.subscribers.find(imsi);
    return row != SubscriberTable.NO_ROW && mme(row) != null;
  }

  /** The data for the ULA of a ULR that has just been applied as {@link Command.Overtaken}. */
  public Subscription subscriptionOfOvertaken(Request.UpdateLocation request) {
    int row = state.subscribers.find(request.imsi());
    Subscription stored = state.records.subscription(row);
    boolean sms = request.mme().smsNumber() != Digits.NONE && state.profileOf(row).sms();
    return isAttachedAt(row, request.mme().host())
        ? stored
        : stored.forMme(
            state.records.offered(row, request).encoded(), sms, request.missingFeatures());
  }

  public Answer register(Applying entry, Command.Register command) {
    // A phone that returns at once may have been its MME's last.
    ServingNode mme =
        entry.since(V5)
            ? state.mmes.known(command.mmeFingerprint())
            : state.mmes.held(command.mmeFingerprint());
    return mme == null ? Refusal.CONFLICT.answer() : updateLocation(entry, command.from(mme));
  }

  Answer updateLocation(Applying entry, Request.UpdateLocation request) {
    int row = state.subscribers.find(request.imsi());
    Refusal refusal =
        row == SubscriberTable.NO_ROW ? Refusal.USER_UNKNOWN : refusal(row, entry, request);
    long name = AppliedUlrs.nameOf(request.imsi(), request.requestKey());
    if (denied.contains(name, entry.quietIndex()) && refusal == null) {
      refusal = ignoresBar(row, request) ? Refusal.BARRED : Refusal.OLD_COPY;
    }
    Answer answer = refusal != null ? refusal.answer() : accept(row, entry, request, false);
    // Its failover may come after the CLA. If need be, the row knows it as a superseded ULR.
    if (isRefusedAsOldSim(request) && !denied.add(name, entry.index())) {
      applied.rememberOnce(row, entry, request);
    }
    if (request.isRepeated()
        && answer instanceof Answer.Refused(Refusal reason)
        && reason.deniesService()
        && (applied.mayHaveApplied(entry, request) || !denied.add(name, entry.index()))) {
      return Refusal.OLD_COPY.answer();
    }
    if (answer instanceof Answer.Refused(Refusal reason) && reason.deniesService()) {
      state.activities.onDenied(row, reason, request.mme().host(), request.visit());
    }
    return answer;
  }

  /** Whether it must not take effect even once every cancel has been accepted. */
  public boolean isRefusedAsOldSim(Request.UpdateLocation request) {
    return mayDisplaceNewSim(request) || movesOldSim(request);
  }

  /**
   * Whether a phone comes with its context though no MME is registered, while another MME may still
   * hand a revoked SIM's context out. A new SIM would have had to attach first.
   */
  private boolean movesOldSim(Request.UpdateLocation request) {
    return request.isNoAttach() && mayBringOldSim(request);
  }

  /** The same for any ULR, since an attach can use that context too. From level 8 on, it waits. */
  public boolean mayBringOldSim(Request.UpdateLocation request) {
    if (!state.notices.insistsOnWithdrawalElsewhere(request.imsi(), request.mme().host().key())) {
      return false;
    }
    int row = state.subscribers.find(request.imsi());
    return row != SubscriberTable.NO_ROW && awaitsNewSim(row);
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

  /** Whether its MME may still serve a revoked SIM, while another has registered the IMSI. */
  private boolean mayDisplaceNewSim(Request.UpdateLocation request) {
    return state.notices.insists(request.imsi(), request.mme().host().key())
        && hasMme(request.imsi());
  }

  private Answer accept(
      int row, Applying entry, Request.UpdateLocation request, boolean overtaken) {
    SubscriberTable table = state.subscribers;
    Host host = request.mme().host();
    if (!state.unlocated.tellBeforeUlr(row, entry, host)) {
      return Refusal.BUSY.answer();
    }
    if (ignoresBar(row, request)) {
      withdrawFrom(host.key(), row, entry); // An MME drops a phone that is refused.
      return Refusal.BARRED.answer();
    }
    if (state.notices.blocks(request.imsi(), host.key(), request.connection(), entry.site())) {
      state.notices.await(request, entry.site(), entry);
      return Refusal.NOTICE_IN_FLIGHT.answer();
    }
    if (entry.since(Level.V8) ? mayBringOldSim(request) : movesOldSim(request)) {
      return Refusal.NOTICE_IN_FLIGHT.answer();
    }
    long carrier = Carrier.of(request.connection(), entry.site());
    boolean otherCarrier;
    ServingNode previous = mme(row);
    if (previous != null && isSame(previous.host(), host)) {
      otherCarrier =
          table.registeredIndex(row) > entry.quietIndex() && table.carrier(row) != carrier;
    } else {
      cancel(row, entry, Owed.Kind.CANCEL);
      if (state.plans.sweepRow != Plans.NONE && entry.since(Level.V8)) {
        state.sentApns.arrivals.set(row);
      }
      otherCarrier =
          state.notices.onReturn(request.imsi(), host.key(), carrier, entry.quietIndex());
    }
    if (!hasRegistered(row)) {
      state.rollbacks.onArrived(request.imsi(), host, entry);
    }
    state.unlocated.onUlr(row);
    boolean copy = overtaken || applied.isCopy(row, entry, request);
    boolean uncheckable = applied.isUncheckable(row, entry);
    if (!copy) {
      applied.keepOldest(row, entry);
      table.rememberRequest(row, request.requestKey());
    } else if (overtaken) {
      applied.rememberOnce(row, entry, request);
    }
    table.setCarrier(row, otherCarrier ? Carrier.of(Carrier.ANY_ROUTE, entry.site()) : carrier);
    long lastIndex = table.registeredIndex(row);
    stamp(row, entry.index());
    if (copy) {
      return Answer.DONE; // RFC 6733 3: a copy must not undo a NOR or an RDR that came between.
    }
    boolean keepsSms =
        state.smsRegistrations.outlasts(row, entry, previous, request)
            && renewMme(row, request.mme());
    if (!keepsSms) {
      state.recent.onRegisteredAnew(previous);
      setMme(row, state.mmes.acquire(request.mme()));
      // A copy that was not recognised may have been answered before a waiting ULR was sent.
      if (!uncheckable) {
        overtake(row, entry, request);
      }
    }
    boolean smsDenied = entry.since(V5) && !state.profileOf(row).sms();
    boolean offered = keepsSms || request.mme().smsNumber() != Digits.NONE;
    table.setSmsDenied(row, smsDenied && (offered || !entry.since(V6)));
    long formerDevice = watched ? state.activities.device(row) : Digits.NONE;
    state.activities.onRegistered(row, request);
    if (watched) {
      watched = state.feed.onUlr(entry.index(), row, formerDevice);
    }
    table.setMissingFeatures(row, request.missingFeatures());
    table.set(row, Flag.PURGED, false);
    table.set(row, Flag.ROAMING, entry.since(V5) && request.roaming());
    if (entry.since(V6)) {
      table.setTraits(row, request.ignoresBars());
      state.notices.onRenewed(request.imsi(), host.key());
      state.retiredMmes.onRegistration(host);
    }
    if (!smsDenied && offered) {
      state.messageWaiting.sightings.onUlr(row, entry, host, previous, lastIndex);
      state.messageWaiting.onReachable(row, entry, false, Notice.Alert.NO_TIME);
    }
    // With SMS, the list was dealt with above.
    if (state.gateways.isNotReachable(row)
        || (!offered && !state.messageWaiting.lists.of(row).isEmpty())) {
      state.messageWaiting.byGateway.onReturn(row, entry);
    }
    return Answer.DONE;
  }

  /**
   * Takes a ULR as if it had come just before a later one that it overlapped. It then changes no
   * registration, so neither its age nor a notice in flight can make it wrong.
   */
  public Answer updateOvertaken(Applying entry, Request.UpdateLocation request) {
    int row = state.subscribers.find(request.imsi());
    Host host = request.mme().host();
    if (row == SubscriberTable.NO_ROW
        || mme(row) == null
        || state.subscribers.has(row, Flag.PURGED)
        || ignoresBar(row, request)
        || state.notices.insists(request.imsi(), host.key())
        || profileRefusal(row, request) != null) {
      return updateLocation(entry, request);
    }
    return isAttachedAt(row, host)
        ? accept(row, entry, request, true)
        : acceptAndCancel(row, entry, request);
  }

  private Answer acceptAndCancel(int row, Applying entry, Request.UpdateLocation request) {
    Host host = request.mme().host();
    applied.rememberOnce(row, entry, request);
    long carrier = Carrier.of(request.connection(), entry.site());
    if (state.notices.onReturn(request.imsi(), host.key(), carrier, entry.quietIndex())) {
      carrier = Carrier.of(Carrier.ANY_ROUTE, entry.site());
    }
    state.notices.owe(
        request.imsi(), Owed.Kind.CANCEL, host, carrier, entry.index(), Withdrawn.NOTHING);
    return Answer.DONE;
  }

  Answer purge(Applying entry, PeerReport.Purge request) {
    SubscriberTable table = state.subscribers;
    int row = table.find(request.imsi());
    Refusal refusal = refusalUnlessServing(row, request.hostKey(), entry);
    if (refusal != null && entry.since(Level.V9)) {
      state.notices.onPurged(request.imsi(), request.hostKey(), entry);
    }
    // A straggler is refused below, unless there is nothing left for it to undo.
    if (refusal != null && refusal != Refusal.BUSY) {
      return refusal.answer();
    }
    if (table.has(row, Flag.PURGED)) {
      return Answer.DONE;
    }
    if (table.registeredIndex(row) > entry.arrivalIndex()) {
      return Refusal.STRAGGLER.answer(); // Its MME may have registered the phone again.
    }
    table.set(row, Flag.PURGED, true);
    state.feed.onDeparture(entry.index(), row);
    stamp(row, entry.index());
    return Answer.DONE;
  }

  /** It rests on the state alone, so it is right however late it comes. */
  Answer enforceBar(Applying entry, Request.EnforceBar request) {
    int row = state.subscribers.find(request.imsi());
    if (row == SubscriberTable.NO_ROW || !state.subscribers.has(row, Flag.BARRED)) {
      return Refusal.CONFLICT.answer();
    }
    withdrawFrom(request.hostKey(), row, entry);
    return Answer.DONE;
  }

  Answer notify(Applying entry, PeerReport.Notify request) {
    int row = state.subscribers.find(request.imsi());
    Refusal refusal = refusalUnlessServing(row, request.hostKey(), entry);
    if (refusal != null && !(refusal == Refusal.BUSY && sparesRegistration(row, entry, request))) {
      return refusal.answer();
    }
    if (request.removeSmsRegistration()) {
      var withoutSms = Objects.requireNonNull(mme(row)).withSmsNumber(Digits.NONE);
      if (!hasPlaceFor(withoutSms, entry)) {
        return Refusal.BUSY.answer();
      }
      boolean hadSms = state.smsRegistrations.exists(row, mme(row));
      state.smsRegistrations.onGivenUp(row, entry);
      setMme(row, state.mmes.acquire(withoutSms));
      if (hadSms && entry.since(Level.V8)) {
        stampAsReport(row, entry);
      }
    } else if (request.readyForSm()) {
      state.messageWaiting.sightings.onReturned(row, entry, request.memoryAvailable());
      state.messageWaiting.onReportedReachable(
          row, entry, request.memoryAvailable(), request.availableUntil());
      state.messageWaiting.byGateway.onReturn(row, entry);
    }
    if (!state.activities.onNotified(entry, row, request.srvcc())) {
      return Refusal.OLD_COPY.answer();
    }
    PdnGateway gateway = request.gateway();
    if (gateway != null) {
      refusal = state.pdnGateways.refusal(row, gateway, entry.stragglerIndex());
      if (refusal != null) {
        return refusal.answer();
      }
      state.pdnGateways.store(entry, row, gateway);
    }
    boolean namesApn = !request.gatewayApn().isEmpty() || request.gatewayContext() != 0;
    return namesApn
            && !state.profileOf(row).allowsApn(request.gatewayApn(), request.gatewayContext())
        ? Refusal.APN_NOT_SUBSCRIBED.answer()
        : Answer.DONE;
  }

  /** Whether a NOR that may be older than the registration's stamp would undo nothing of it. */
  private boolean sparesRegistration(int row, Applying entry, PeerReport.Notify nor) {
    if (nor.srvcc() != Srvcc.UNKNOWN && nor.srvcc() != state.activities.srvcc(row)) {
      return false;
    }
    // A copy of a removal finds its original's stamp, and nothing left to undo.
    return nor.removeSmsRegistration()
        ? entry.since(Level.V8) && !state.smsRegistrations.exists(row, mme(row))
        : nor.hasData();
  }

  /** Ends the registration, because the subscriber may no longer be served. */
  void withdraw(int row, Applying entry) {
    cancel(row, entry, Owed.Kind.WITHDRAWAL);
    end(row, entry.index());
    state.subscribers.setRegisteredIndex(row, entry.index());
    state.subscribers.set(row, Flag.PURGED, false);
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
          && state.unlocated.isUnlocated(row, entry)
          && state.notices.of(imsi).stream()
              .noneMatch(owed -> owed.kind().isForMme() || !entry.since(Level.V8))
          && !state.profileOf(row).apns().isEmpty()) {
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
      }
    }
    return Answer.DONE;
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

  /** A phone whose MME takes no update attaches again, and so gets the change in its ULA. */
  public void detachUnheeded(Applying entry) {
    while (!state.notices.unheeded.isEmpty()) {
      withdraw(state.subscribers.find(state.notices.unheeded.removeLong()), entry);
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

  /** Whether a ULR of the subscriber is remembered. An empty place has the key 0. */
  boolean hasRegistered(int row) {
    return state.subscribers.requestAge(row, 0) != 0;
  }

  public @Nullable ServingNode mme(int row) {
    int id = state.subscribers.mme(row);
    return id == Catalogue.NONE ? null : state.mmes.get(id);
  }

  private @Nullable Refusal refusal(int row, Applying entry, Request.UpdateLocation request) {
    SubscriberTable table = state.subscribers;
    if (applied.isCopy(row, entry, request)) {
      if (!isLatest(row, request)) {
        return Refusal.OLD_COPY; // It took effect once, and has been superseded.
      }
    } else if (table.registeredIndex(row) > entry.stragglerIndex()) {
      return Refusal.STRAGGLER;
    } else {
      boolean overtaken =
          request.retransmitted() && table.registeredIndex(row) > entry.retransmissionIndex();
      if ((applied.isUncheckable(row, entry) || overtaken)
          && !isAttachedAt(row, request.mme().host())) {
        return overtaken ? Refusal.OLD_COPY : Refusal.STRAGGLER;
      }
      if (overtaken && entry.since(V6) && state.smsRegistrations.wouldChange(row, request)) {
        return Refusal.OLD_COPY; // Its MME may have asked otherwise since.
      }
    }
    Refusal byProfile = profileRefusal(row, request);
    if (byProfile != null) {
      return byProfile;
    }
    return hasPlaceFor(request.mme(), entry) ? null : Refusal.BUSY;
  }

  /**
   * A host takes a place for each number and network. It gets none once it has as many as are free.
   */
  private boolean hasPlaceFor(ServingNode mme, Applying entry) {
    if (!entry.since(Level.V8) || state.mmes.room() > ShardTables.MAX_MMES / 2 || holds(mme)) {
      return state.mmes.hasRoomFor(mme);
    }
    long places = state.records.namedMmes().filter(host -> isSame(host, mme.host())).count();
    int room = state.mmes.room();
    return places < room
        || (places < Math.min(room + state.mmes.reserve(), ShardTables.MAX_MMES / 2)
            && state.records.isAnMmeOverItsQuota());
  }

  /** Tells each waiting ULR that would have left no trace, had it come just before this one. */
  private void overtake(int row, Applying entry, Request.UpdateLocation later) {
    // A straggler or a retransmission may be far older than the one that waits.
    if (!overtakings.isEmpty() && !entry.stale() && !later.retransmitted()) {
      overtakings.fire(waiting ->
          waiting.imsi() == later.imsi()
              && profileRefusal(row, waiting) == null
              && (later.mme().smsNumber() != Digits.NONE
                  || waiting.mme().smsNumber() == Digits.NONE));
    }
  }

  private @Nullable Refusal profileRefusal(int row, Request.UpdateLocation request) {
    if (request.roaming() && Roaming.isInUnknownNetwork(state, row, request.mme())) {
      return Refusal.BUSY; // Its agent was still at level 6.
    }
    Profile profile = state.records.offered(row, request).profile();
    if (profile.apns().isEmpty()) {
      return Refusal.NO_EPS_SUBSCRIPTION;
    }
    if ((profile.accessRestrictions() & request.ratRestriction()) != 0) {
      return Refusal.RAT_NOT_ALLOWED;
    }
    if (request.roaming() && !profile.roaming()) {
      return Refusal.ROAMING_NOT_ALLOWED;
    }
    return null;
  }

  private void withdrawFrom(long hostKey, int row, Applying entry) {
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

  private void stamp(int row, long index) {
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

  private void setMme(int row, int id) {
    state.mmes.release(state.subscribers.mme(row));
    state.subscribers.setMme(row, id);
  }

  private @Nullable Refusal refusalUnlessServing(int row, long hostKey, Applying entry) {
    if (row == SubscriberTable.NO_ROW) {
      return Refusal.USER_UNKNOWN;
    }
    ServingNode mme = mme(row);
    if (mme == null || mme.host().key() != hostKey) {
      return Refusal.NOT_SERVING_NODE;
    }
    // A straggler speaks of an earlier registration.
    return state.subscribers.registeredIndex(row) > entry.stragglerIndex() ? Refusal.BUSY : null;
  }

  private boolean isAttachedAt(int row, Host host) {
    ServingNode mme = mme(row);
    return mme != null && isSame(mme.host(), host) && !state.subscribers.has(row, Flag.PURGED);
  }

  void cancel(int row, Applying entry, Owed.Kind kind) {
    ServingNode mme = mme(row);
    if (mme != null) {
      dropUpdate(row);
      boolean purged = state.subscribers.has(row, Flag.PURGED) && entry.since(Level.V9);
      owe(row, entry, kind, mme.host(), purged ? Owed.PURGED : Withdrawn.NOTHING);
    }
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
    // A deletion stamps a row too, but no ULA can be on its way for one that has never registered.
    boolean answered = hasRegistered(row) || !entry.since(V6);
    long stamp = table.registeredIndex(row);
    long answerIndex = answered && stamp > entry.quietIndex() ? stamp : 0;
    state.notices.owe(table.imsi(row), kind, target, table.carrier(row), answerIndex, withdrawn);
    if (kind != Owed.Kind.CANCEL) {
      table.journal.touch(entry, row); // A backup holds withdrawals and bars that are owed.
    }
  }

  private static boolean isSame(Host one, Host other) {
    return one.key() == other.key();
  }
}
