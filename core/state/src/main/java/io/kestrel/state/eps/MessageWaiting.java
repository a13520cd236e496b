package io.kestrel.state.eps;

import static io.kestrel.codec.Level.V10;
import static io.kestrel.codec.Level.V4;
import static io.kestrel.codec.Level.V5;
import static io.kestrel.codec.Level.V6;
import static io.kestrel.codec.Level.V7;
import static io.kestrel.codec.Level.V8;
import static io.kestrel.codec.Level.V9;

import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.MwdStatus;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.SrrCall;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Carrier;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.table.ShardTables;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.table.SubscriberTable.Flag;
import io.kestrel.state.tariff.Tariff;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where a text goes, and who is alerted when it could not (TS 29.338 5.2, TS 23.040 3.2.6). */
public final class MessageWaiting {
  final AwaitedNumbers awaitedNumbers = new AwaitedNumbers();
  final HeldTexts held = new HeldTexts();
  final GatewayTexts byGateway;
  final WaitingLists lists;
  private final Sightings sightings;
  private final EpsPart state;
  private final TextRoute found = new TextRoute();

  MessageWaiting(EpsPart state, ShardTables tables) {
    this.state = state;
    lists = new WaitingLists(state.subscribers, tables);
    sightings = state.sightings;
    byGateway = new GatewayTexts(state, this);
  }

  /** Answers an SRR without changing anything. */
  public TextRoute route(SrrCall request) {
    return route(request, true);
  }

  public Answer route(Request.RouteSms request) {
    return route(new SrrCall().set(request)).toAnswer();
  }

  private TextRoute route(SrrCall request, boolean byHost) {
    SubscriberTable table = state.subscribers;
    int row = table.find(request.imsi, request.msisdn);
    if (row == SubscriberTable.NO_ROW) {
      return found.is(Refusal.USER_UNKNOWN.answer());
    }
    Tariff tariff = state.planTariff(row);
    if (!tariff.sms()) {
      return found.is(Refusal.SMS_NOT_SUBSCRIBED.answer());
    }
    if (table.has(row, Flag.BARRED)) {
      return found.is(Refusal.BARRED.answer());
    }
    boolean notReachable = table.has(row, Flag.NOT_REACHABLE);
    ServiceCentre centre = request.waitingCentre;
    boolean stored = centre != null && lists.has(row, centre, byHost);
    found.namesCentre = centre != null;
    found.imsi = request.imsi;
    found.msisdn = table.msisdn(row);
    found.status =
        (stored ? 0 : MwdStatus.SC_ADDRESS_NOT_INCLUDED)
            | (notReachable ? MwdStatus.MNRF : 0)
            | (table.has(row, Flag.MEMORY_FULL) ? MwdStatus.MCEF : 0);
    found.mpsPriority = state.records.isAt(V9) ? tariff.mpsPriority() : 0;
    NodeRegistration gateway = byGateway.forQuery(row, tariff, request);
    if (gateway != null) {
      return found.is(
          new ServingAnswer.ViaGateway(
              request.imsi, found.msisdn, gateway, found.status, found.mpsPriority));
    }
    ServingNode mme = mmeForTexts(row);
    NodeRegistration smsf = state.servingSmsf(row);
    if (mme == null && smsf == null) {
      return found.absent(table.has(row, Flag.PURGED) ? Absence.PURGED : Absence.DEREGISTERED);
    }
    int absence = notReachable ? table.absence(row) : Absence.UNEXPLAINED;
    // A full memory alone does not hold a text back.
    if (notReachable && !request.priority && isHeld(request.imsi)) {
      return found.absent(absence);
    }
    return smsf == null
        ? found.to(Objects.requireNonNull(mme), absence)
        : found.is(
            new ServingAnswer.ViaSmsf(
                request.imsi, found.msisdn, smsf, mme, found.status, found.mpsPriority));
  }

  /** It has no other word for free memory, so its registration counts as that too. */
  void onRegisteredAtSmsf(int row, Applying entry) {
    sightings.onReturned(row, entry, true);
    onReportedReachable(row, entry, true, Notice.Alert.NO_TIME);
  }

  /** An SMSF need not register again when the phone has moved to another AMF. */
  void onRegisteredAtAmf(int row, Applying entry) {
    if (state.smsfs.serves(row)) {
      sightings.onReturned(row, entry, false);
      onReachable(row, entry, false, Notice.Alert.NO_TIME);
    }
    byGateway.onReturn(row, entry);
  }

  /** Before level 9, MNRF held texts back for as long as it was set. */
  private boolean isHeld(long imsi) {
    return held.has(imsi) || !state.records.isAt(V9);
  }

  /**
   * At the first entry of level 9. A phone that was marked absent before has yet to get its hold.
   */
  public void holdEarlierAbsences(Applying entry) {
    for (int row = 0; row < state.subscribers.size(); row++) {
      if (state.subscribers.has(row, Flag.NOT_REACHABLE) && isRegistered(row)) {
        held.begin(state.subscribers.imsi(row), entry);
      }
    }
  }

  /** Whether the next settlement with this horizon would end a hold. */
  public boolean hasHoldUpTo(long retransmissionIndex) {
    return held.hasAnyToEnd(retransmissionIndex) || byGateway.held.hasAnyToEnd(retransmissionIndex);
  }

  /**
   * SRRs get the MME again, and each waiting centre is asked to try it. If that fails, the MME will
   * report the phone's return, so MNRF and the list stay.
   */
  public void endHolds(Applying entry) {
    byGateway.endHolds(entry);
    held.end(
        entry,
        imsi -> {
          int row = state.subscribers.find(imsi);
          if (row != SubscriberTable.NO_ROW
              && isRegistered(row)
              && state.subscribers.has(row, Flag.NOT_REACHABLE)
              && !state.subscribers.has(row, Flag.MEMORY_FULL)) {
            alertAll(row, entry, lists.of(row), Notice.Alert.NO_TIME);
          }
        });
  }

  Answer routeOrStore(Applying entry, Request.RouteSms request) {
    SrrCall srr = new SrrCall().set(request);
    if (!route(srr, entry.since(V6)).mustStore()) {
      return found.toAnswer();
    }
    int row = state.subscribers.find(request.imsi());
    if (!state.subscribers.has(row, Flag.MEMORY_FULL)) {
      state.subscribers.set(row, Flag.NOT_REACHABLE, true);
    }
    lists.add(row, entry, request.waitingCentre().getFirst());
    return route(srr, entry.since(V6)).toAnswer();
  }

  Answer reportDelivery(Applying entry, PeerReport.ReportDelivery report) {
    int row = state.subscribers.find(report.imsi(), report.msisdn());
    return row == SubscriberTable.NO_ROW
        ? Refusal.USER_UNKNOWN.answer()
        : byGateway.report(row, entry, report);
  }

  Answer reportOfMme(int row, Applying entry, PeerReport.ReportDelivery report) {
    if (report.cause() == PeerReport.DeliveryCause.DELIVERED) {
      sightings.onDelivered(row, entry);
      // The centre may be waiting anew, for a later text whose request overtook this report. So it
      // is alerted with the others. Earlier releases did that only for a late report, or never.
      if (!entry.since(V5) && !(entry.stale() && entry.since(V4))) {
        lists.removeAddress(row, report.centre());
      }
      onReportedReachable(row, entry, true, Notice.Alert.NO_TIME);
      return reported(row, entry, report, null);
    }
    ServingNode mme = state.registrations.mme(row);
    NodeRegistration smsf = state.servingSmsf(row);
    // A centre that knows of no SMSFs has had that one's name as an MME's.
    boolean ofFormerMme =
        report.namesMme()
            && (mme == null
                ? smsf != null && entry.since(V10)
                : mme.host().key() != report.mmeKey())
            && (smsf == null || smsf.host().key() != report.mmeKey());
    if (ofFormerMme && isReachable(row)) {
      if (!report.singleAttempt()) {
        askToTryAgain(row, entry, report.centre());
      }
      return reported(row, entry, report, mmeForTexts(row));
    }
    Refusal refusal = report.singleAttempt() ? null : noteFailure(row, entry, report, ofFormerMme);
    return refusal == null ? reported(row, entry, report, null) : refusal.answer();
  }

  /** Puts the centre on the list, and sets the flags unless the report may be outdated. */
  private @Nullable Refusal noteFailure(
      int row, Applying entry, PeerReport.ReportDelivery report, boolean ofFormerMme) {
    SubscriberTable table = state.subscribers;
    if (table.registeredIndex(row) > entry.stragglerIndex()) {
      return Refusal.BUSY; // The phone has been heard of since.
    }
    boolean full = report.cause() == PeerReport.DeliveryCause.MEMORY_FULL;
    if (isReachable(row) && sightings.mayFollowFailure(row, entry, full, report.namesMme())) {
      return askToTryAgain(row, entry, report.centre()) ? null : Refusal.WAITING_LIST_FULL;
    }
    boolean listed = lists.has(row, report.centre(), true);
    if (!lists.add(row, entry, report.centre())) {
      return Refusal.WAITING_LIST_FULL;
    }
    if (ofFormerMme) {
      return null; // What is known of the phone is newer.
    }
    if (full
        && entry.since(V8)
        && state.registrations.mme(row) == null
        && state.servingSmsf(row) == null) {
      return null; // It may be of a former SIM, and a new one never reports free memory.
    }
    if (full && entry.since(V6)) {
      sightings.onMemoryFull(row);
    } else {
      table.setAbsence(row, report.absence());
    }
    if (!full && entry.since(V9) && isReachable(row)) {
      held.begin(report.imsi(), entry);
    } else if (!full && entry.since(V9) && isRegistered(row)) {
      held.onFurtherReport(report.imsi(), entry, listed);
    }
    table.set(row, Flag.NOT_REACHABLE, !full);
    table.set(row, Flag.MEMORY_FULL, full || table.has(row, Flag.MEMORY_FULL));
    return null;
  }

  /**
   * The centre's next try reaches the serving MME, which will send a NOR if that fails too. A
   * further report may be of that try or of another text, so its alert rests first. Returns false,
   * and alerts nobody, if the list is full.
   */
  boolean askToTryAgain(int row, Applying entry, ServiceCentre centre) {
    long imsi = state.subscribers.imsi(row);
    boolean first = !lists.has(row, centre, true);
    if (!lists.add(row, entry, centre)) {
      return false;
    }
    if (first || !state.notices.willRepeatAlert(imsi, centre)) {
      state.notices.oweAlert(imsi, centre, entry.site(), Notice.Alert.NO_TIME, entry);
      state.notices.holdAlert(
          imsi, centre, first ? CopyOutcome.UNWRITTEN : CopyOutcome.ACCEPTED, entry);
    } else if (entry.since(V8)) {
      state.notices.prolongAlert(imsi, centre, entry);
    }
    return true;
  }

  /** TS 29.338 table 5.2.3.1-2. An agent of a release before level 7 knows only {@code DONE}. */
  Answer reported(
      int row, Applying entry, PeerReport.ReportDelivery report, @Nullable ServingNode otherMme) {
    long msisdn = report.msisdn() == Digits.NONE ? state.subscribers.msisdn(row) : Digits.NONE;
    return entry.since(V7) && (msisdn != Digits.NONE || otherMme != null)
        ? new Answer.Reported(msisdn, otherMme)
        : Answer.DONE;
  }

  /** Whether nothing speaks against a text to the serving MME or SMSF. */
  boolean isReachable(int row) {
    return !state.subscribers.has(row, Flag.NOT_REACHABLE) && isRegistered(row);
  }

  private boolean isRegistered(int row) {
    return mmeForTexts(row) != null || state.servingSmsf(row) != null;
  }

  private @Nullable ServingNode mmeForTexts(int row) {
    ServingNode mme = state.servingMme(row);
    return mme != null && state.smsRegistrations.exists(row, mme) ? mme : null;
  }

  /** A NOR or an RDR says so. Like a ULR, it overtakes late requests, such as an older "absent". */
  void onReportedReachable(int row, Applying entry, boolean memoryAvailable, int availableUntil) {
    if (entry.since(V4)) {
      state.registrations.stampAsReport(row, entry);
    }
    onReachable(row, entry, memoryAvailable, availableUntil);
  }

  /** The phone is back at its MME. */
  void onReachable(int row, Applying entry, boolean memoryAvailable, int availableUntil) {
    state.subscribers.set(row, Flag.NOT_REACHABLE, false);
    alertWaiting(row, entry, memoryAvailable, availableUntil);
  }

  /** Unless the phone's memory is still full, every waiting centre is owed an alert. */
  void alertWaiting(int row, Applying entry, boolean memoryAvailable, int availableUntil) {
    SubscriberTable table = state.subscribers;
    if (table.has(row, Flag.MEMORY_FULL) && !memoryAvailable) {
      return;
    }
    table.set(row, Flag.MEMORY_FULL, false);
    List<ServiceCentre> centres = lists.of(row);
    if (!centres.isEmpty()) {
      alertAll(row, entry, centres, availableUntil);
      lists.clear(row);
    }
  }

  void alertAll(int row, Applying entry, List<ServiceCentre> centres, int availableUntil) {
    long imsi = state.subscribers.imsi(row);
    for (ServiceCentre centre : centres) {
      state.notices.oweAlert(imsi, centre, entry.site(), availableUntil, entry);
    }
  }

  /** The centres go on waiting, for the next subscriber with the IMSI or the number. */
  void onDeleted(int row, Applying entry) {
    state.subscribers.set(row, Flag.NOT_REACHABLE, false);
    state.subscribers.set(row, Flag.MEMORY_FULL, false);
    if (!entry.since(V6)) {
      lists.clear(row);
    }
  }

  /**
   * Another subscriber is about to get a number that this one had. Centres queue by number, so each
   * is asked to try again, once that has had time to be stored.
   */
  void onNumberTaken(int row, Applying entry, long msisdn) {
    if (!entry.since(V6) || Digits.isKey(msisdn)) {
      return;
    }
    Set<ServiceCentre> centres = new LinkedHashSet<>(lists.of(row));
    centres.addAll(awaitedNumbers.remove(msisdn));
    for (ServiceCentre centre : centres) {
      alertForNumber(msisdn, centre, entry.site(), entry);
    }
    if (!state.subscribers.has(row, Flag.PROVISIONED)) {
      lists.clear(row);
    }
  }

  /** If the row has its number back, the centres that were alerted for another must try again. */
  void onNumberGiven(int row, Applying entry) {
    long msisdn = state.subscribers.msisdn(row);
    for (ServiceCentre centre : awaitedNumbers.remove(msisdn)) {
      if (!lists.has(row, centre, true)) {
        alertForNumber(msisdn, centre, Carrier.site(state.subscribers.carrier(row)), entry);
      }
    }
  }

  /**
   * The row is about to lose its number, which the alerts that are already owed must still name.
   */
  void onNumberLost(int row, Applying entry) {
    long msisdn = state.subscribers.msisdn(row);
    if (!entry.since(V6) || msisdn == Digits.NONE) {
      return;
    }
    List<ServiceCentre> elsewhere = state.waitsElsewhere.take(state.subscribers.imsi(row));
    List<ServiceCentre> centres =
        Stream.concat(lists.of(row).stream(), elsewhere.stream()).toList();
    if (!centres.isEmpty()) {
      awaitedNumbers.add(new AwaitedNumbers.Awaited(msisdn, centres));
    }
    for (Owed owed : state.notices.of(state.subscribers.imsi(row))) {
      if (owed.kind() == Owed.Kind.ALERT) {
        var centre = new ServiceCentre(owed.target(), owed.topic());
        alertForNumber(msisdn, centre, Carrier.site(owed.carrier()), entry);
      }
    }
  }

  /** Takes a host that will never return off every list, and says how many places it had. */
  int forget(long hostKey) {
    return awaitedNumbers.forget(hostKey) + lists.forget(hostKey);
  }

  private void alertForNumber(long msisdn, ServiceCentre centre, int site, Applying entry) {
    state.notices.oweAlert(Owed.subjectOf(msisdn), centre, site, Notice.Alert.NO_TIME, entry);
    state.notices.holdAlert(Owed.subjectOf(msisdn), centre, CopyOutcome.ACCEPTED, entry);
  }
}
