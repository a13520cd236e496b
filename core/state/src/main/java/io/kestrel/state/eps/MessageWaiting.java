package io.kestrel.state.eps;

import static io.kestrel.codec.Level.V4;
import static io.kestrel.codec.Level.V5;
import static io.kestrel.codec.Level.V6;
import static java.util.stream.Collectors.toMap;

import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.MwdStatus;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingNode;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Carrier;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.table.Catalogue;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.table.SubscriberTable.Flag;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Where a text goes, and who is alerted when it could not (TS 29.338 5.2, TS 23.040 3.2.6). */
public final class MessageWaiting {

  // A row needs no reason for an absence while MNRF is clear. It then holds one of these in its
  // place, if a report of a failed text may be older than the last word of the phone.
  private static final int RETURNED = Absence.UNEXPLAINED - 1;
  private static final int RETURNED_WITH_MEMORY = Absence.UNEXPLAINED - 2;

  final AwaitedNumbers awaitedNumbers = new AwaitedNumbers();
  private final EpsPart state;

  MessageWaiting(EpsPart state) {
    this.state = state;
  }

  /** Answers an SRR without changing anything. */
  public Answer route(Request.RouteSms request) {
    return route(request, true);
  }

  private Answer route(Request.RouteSms request, boolean byHost) {
    SubscriberTable table = state.subscribers;
    int row = find(request.imsi(), request.msisdn());
    if (row == SubscriberTable.NO_ROW) {
      return Refusal.USER_UNKNOWN.answer();
    }
    if (!state.profileOf(row).sms()) {
      return Refusal.SMS_NOT_SUBSCRIBED.answer();
    }
    if (table.has(row, Flag.BARRED)) {
      return Refusal.BARRED.answer();
    }
    ServingNode mme = state.registrations.mme(row);
    boolean notReachable = table.has(row, Flag.NOT_REACHABLE);
    boolean stored =
        !request.waitingCentre().isEmpty()
            && placeOf(row, request.waitingCentre().getFirst(), byHost) >= 0;
    int status =
        (stored ? 0 : MwdStatus.SC_ADDRESS_NOT_INCLUDED)
            | (notReachable ? MwdStatus.MNRF : 0)
            | (table.has(row, Flag.MEMORY_FULL) ? MwdStatus.MCEF : 0);
    if (table.has(row, Flag.PURGED)) {
      return new Answer.Absent(request.imsi(), Absence.PURGED, status);
    }
    if (mme == null || !state.smsRegistrations.exists(row, mme)) {
      return new Answer.Absent(request.imsi(), Absence.DEREGISTERED, status);
    }
    // A full memory alone does not hold a text back.
    return notReachable && !request.priority()
        ? new Answer.Absent(request.imsi(), table.absence(row), status)
        : new Answer.SmsRoute(request.imsi(), mme, status);
  }

  /** Whether an SRR with this answer must go through the log, to store its SMS centre. */
  public static boolean mustStore(Request.RouteSms request, Answer answer) {
    return answer instanceof Answer.Absent absent
        && !absent.centreStored()
        && !request.waitingCentre().isEmpty();
  }

  Answer routeOrStore(Applying entry, Request.RouteSms request) {
    Answer answer = route(request, entry.since(V6));
    if (!mustStore(request, answer)) {
      return answer;
    }
    int row = state.subscribers.find(request.imsi());
    if (!state.subscribers.has(row, Flag.MEMORY_FULL)) {
      state.subscribers.set(row, Flag.NOT_REACHABLE, true);
    }
    store(row, entry, request.waitingCentre().getFirst());
    return route(request, entry.since(V6));
  }

  Answer reportDelivery(Applying entry, PeerReport.ReportDelivery report) {
    SubscriberTable table = state.subscribers;
    int row = find(report.imsi(), report.msisdn());
    if (row == SubscriberTable.NO_ROW) {
      return Refusal.USER_UNKNOWN.answer();
    }
    int place = placeOf(row, report.centre(), entry.since(V6));
    if (report.cause() == PeerReport.DeliveryCause.DELIVERED) {
      // The centre may be waiting anew, for a later text whose request overtook this report. So it
      // is alerted with the others. Earlier releases did that only for a late report, or never.
      if (place >= 0 && !entry.since(V5) && !(entry.stale() && entry.since(V4))) {
        vacate(row, place);
      }
      onReportedReachable(row, entry, true);
    } else if (!report.singleAttempt()) {
      if (table.registeredIndex(row) > entry.stragglerIndex()) {
        return Refusal.BUSY.answer(); // The phone has been heard of since.
      }
      if (!store(row, entry, report.centre())) {
        return Refusal.WAITING_LIST_FULL.answer();
      }
      boolean full = report.cause() == PeerReport.DeliveryCause.MEMORY_FULL;
      if (mayBeOutdated(row, entry, full)) {
        // Its next try reaches the MME, which will send a NOR if that fails too. A further report
        // may be of that try or of another text, so its alert rests first.
        if (place < 0 || !state.notices.willRepeatAlert(table.imsi(row), report.centre())) {
          state.notices.oweAlert(table.imsi(row), report.centre(), entry.site(), entry);
          state.notices.holdAlert(
              table.imsi(row),
              report.centre(),
              place < 0 ? CopyOutcome.UNWRITTEN : CopyOutcome.ACCEPTED);
        }
        return Answer.DONE;
      }
      if (!full || !entry.since(V6)) {
        table.setAbsence(row, report.absence());
      } else if (table.absence(row) == RETURNED_WITH_MEMORY) {
        table.setAbsence(row, RETURNED);
      }
      table.set(row, Flag.NOT_REACHABLE, !full);
      table.set(row, Flag.MEMORY_FULL, full || table.has(row, Flag.MEMORY_FULL));
    }
    return Answer.DONE;
  }

  /** A NOR or an RDR says so. Like a ULR, it overtakes late requests, such as an older "absent". */
  void onReportedReachable(int row, Applying entry, boolean memoryAvailable) {
    if (entry.since(V4)) {
      state.registrations.stamp(row, entry.index());
      state.recent.keepAsReport(state.subscribers.imsi(row));
    }
    onReachable(row, entry, memoryAvailable);
  }

  /** An MME has found the phone, or room in it. */
  void onReturned(int row, Applying entry, boolean memoryAvailable) {
    if (entry.since(V6)) {
      boolean room = memoryAvailable || state.subscribers.absence(row) == RETURNED_WITH_MEMORY;
      state.subscribers.setAbsence(row, room ? RETURNED_WITH_MEMORY : RETURNED);
    }
  }

  /**
   * Whether the text may have failed before the phone was last heard of. No MME would then end the
   * absence, since none knows of it. An RDR names neither the MME nor the time of the failure.
   */
  private boolean mayBeOutdated(int row, Applying entry, boolean full) {
    SubscriberTable table = state.subscribers;
    return entry.since(V6)
        && (table.absence(row) == RETURNED_WITH_MEMORY || (table.absence(row) == RETURNED && !full))
        && table.registeredIndex(row) > entry.retransmissionIndex()
        && !table.has(row, Flag.NOT_REACHABLE)
        && !table.has(row, Flag.PURGED)
        && state.smsRegistrations.exists(row, state.registrations.mme(row));
  }

  /** The phone is back. Unless its memory is still full, every waiting centre is owed an alert. */
  void onReachable(int row, Applying entry, boolean memoryAvailable) {
    SubscriberTable table = state.subscribers;
    table.set(row, Flag.NOT_REACHABLE, false);
    if (table.has(row, Flag.MEMORY_FULL) && !memoryAvailable) {
      return;
    }
    for (int place = 0; place < SubscriberTable.MAX_WAITING; place++) {
      int id = table.waiting(row, place);
      if (id != Catalogue.NONE) {
        state.notices.oweAlert(table.imsi(row), state.centres.get(id), entry.site(), entry);
      }
    }
    table.set(row, Flag.MEMORY_FULL, false);
    vacateAll(row);
  }

  /** The centres go on waiting, for the next subscriber with the IMSI or the number. */
  void onDeleted(int row, Applying entry) {
    state.subscribers.set(row, Flag.NOT_REACHABLE, false);
    state.subscribers.set(row, Flag.MEMORY_FULL, false);
    if (!entry.since(V6)) {
      vacateAll(row);
    }
  }

  /**
   * Another subscriber is about to get a number that this one had. Centres queue by number, so each
   * is asked to try again, once that has had time to be stored.
   */
  void onNumberTaken(int row, Applying entry, long msisdn) {
    if (!entry.since(V6)) {
      return;
    }
    Set<ServiceCentre> centres = new LinkedHashSet<>(waiting(row));
    centres.addAll(awaitedNumbers.remove(msisdn));
    for (ServiceCentre centre : centres) {
      alertForNumber(msisdn, centre, entry.site(), entry);
    }
    if (!state.subscribers.has(row, Flag.PROVISIONED)) {
      vacateAll(row);
    }
  }

  /** If the row has its number back, the centres that were alerted for another must try again. */
  void onNumberGiven(int row, Applying entry) {
    long msisdn = state.subscribers.msisdn(row);
    for (ServiceCentre centre : awaitedNumbers.remove(msisdn)) {
      if (placeOf(row, centre, true) < 0) {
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
    List<ServiceCentre> centres = waiting(row);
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

  /**
   * Takes a host that will never return off every list, and says how many places it had. Another
   * host of its address gets each, since it may have given its own up in {@link #makeRoom}.
   */
  int forget(long hostKey) {
    int places = awaitedNumbers.forget(hostKey);
    if (state.centres.held().noneMatch(centre -> centre.host().key() == hostKey)) {
      return places;
    }
    Map<Long, ServiceCentre> heirs =
        state
            .centres
            .held()
            .filter(centre -> centre.host().key() != hostKey)
            .collect(toMap(ServiceCentre::address, centre -> centre, (first, _) -> first));
    for (int row = 0; row < state.subscribers.size(); row++) {
      for (int place = 0; place < SubscriberTable.MAX_WAITING; place++) {
        int id = state.subscribers.waiting(row, place);
        if (id != Catalogue.NONE && state.centres.get(id).host().key() == hostKey) {
          ServiceCentre heir = heirs.get(state.centres.get(id).address());
          vacate(row, place);
          if (heir != null && placeOf(row, heir, true) < 0) {
            state.subscribers.setWaiting(row, place, state.centres.acquire(heir));
          }
          places++;
        }
      }
    }
    return places;
  }

  private void alertForNumber(long msisdn, ServiceCentre centre, int site, Applying entry) {
    state.notices.oweAlert(Owed.subjectOf(msisdn), centre, site, entry);
    state.notices.holdAlert(Owed.subjectOf(msisdn), centre, CopyOutcome.ACCEPTED);
  }

  private void vacateAll(int row) {
    for (int place = 0; place < SubscriberTable.MAX_WAITING; place++) {
      vacate(row, place);
    }
  }

  List<ServiceCentre> waiting(int row) {
    List<ServiceCentre> centres = new ArrayList<>(0);
    for (int place = 0; place < SubscriberTable.MAX_WAITING; place++) {
      int id = state.subscribers.waiting(row, place);
      if (id != Catalogue.NONE) {
        centres.add(state.centres.get(id));
      }
    }
    return centres;
  }

  private int find(long imsi, long msisdn) {
    int row = state.subscribers.find(imsi);
    boolean confirmed =
        row != SubscriberTable.NO_ROW
            && (msisdn == Digits.NONE || msisdn == state.subscribers.msisdn(row));
    return confirmed ? row : SubscriberTable.NO_ROW;
  }

  private boolean store(int row, Applying entry, ServiceCentre centre) {
    if (placeOf(row, centre, entry.since(V6)) >= 0) {
      return true;
    }
    if (state.centres.hasRoomFor(centre)) {
      makeRoom(row, centre);
    }
    for (int place = 0; place < SubscriberTable.MAX_WAITING; place++) {
      if (state.subscribers.waiting(row, place) == Catalogue.NONE
          && state.centres.hasRoomFor(centre)) {
        state.subscribers.setWaiting(row, place, state.centres.acquire(centre));
        return true;
      }
    }
    return false;
  }

  /**
   * In a full list, an address with several hosts gives a place up, the newcomer's own first. It is
   * still alerted, through its other host.
   */
  private void makeRoom(int row, ServiceCentre newcomer) {
    List<ServiceCentre> all = waiting(row);
    if (all.size() < SubscriberTable.MAX_WAITING) {
      return;
    }
    int spare = placeOf(row, newcomer, false);
    for (int place = 0; spare < 0 && place < all.size(); place++) {
      int first = placeOf(row, all.get(place), false);
      spare = first < place ? first : -1;
    }
    if (spare >= 0) {
      vacate(row, spare);
    }
  }

  private void vacate(int row, int place) {
    state.centres.release(state.subscribers.waiting(row, place));
    state.subscribers.setWaiting(row, place, Catalogue.NONE);
  }

  private int placeOf(int row, ServiceCentre centre, boolean byHost) {
    for (int place = 0; place < SubscriberTable.MAX_WAITING; place++) {
      int id = state.subscribers.waiting(row, place);
      if (id != Catalogue.NONE
          && state.centres.get(id).address() == centre.address()
          && (!byHost || state.centres.get(id).host().key() == centre.host().key())) {
        return place;
      }
    }
    return -1;
  }
}
