package io.kestrel.node.state;

import io.kestrel.node.state.SubscriberTable.Flag;
import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.MwdStatus;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingNode;
import java.util.ArrayList;
import java.util.List;

/** Where a text goes, and who is alerted when it could not (TS 29.338 5.2, TS 23.040 3.2.6). */
public final class MessageWaiting {

  private final PartitionState state;

  MessageWaiting(PartitionState state) {
    this.state = state;
  }

  /** Answers an SRR without changing anything. */
  public Answer route(Request.RouteSms request) {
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
        !request.waitingCentre().isEmpty() && placeOf(row, request.waitingCentre().getFirst()) >= 0;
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

  Answer routeOrStore(Request.RouteSms request) {
    Answer answer = route(request);
    if (!mustStore(request, answer)) {
      return answer;
    }
    int row = state.subscribers.find(request.imsi());
    if (!state.subscribers.has(row, Flag.MEMORY_FULL)) {
      state.subscribers.set(row, Flag.NOT_REACHABLE, true);
    }
    store(row, request.waitingCentre().getFirst());
    return route(request);
  }

  Answer reportDelivery(long index, Horizons horizons, int site, PeerReport.ReportDelivery report) {
    SubscriberTable table = state.subscribers;
    int row = find(report.imsi(), report.msisdn());
    if (row == SubscriberTable.NO_ROW) {
      return Refusal.USER_UNKNOWN.answer();
    }
    if (report.cause() == PeerReport.DeliveryCause.DELIVERED) {
      int place = placeOf(row, report.centre());
      // The centre may be waiting anew, for a later text whose request overtook this report. So it
      // is alerted with the others. Earlier releases did that only for a late report, or never.
      if (place >= 0 && !horizons.format5() && !(horizons.stale() && horizons.guardsReports())) {
        vacate(row, place);
      }
      onReportedReachable(row, index, horizons, site, true);
    } else if (!report.singleAttempt()) {
      if (table.registeredIndex(row) > horizons.stragglerIndex()) {
        return Refusal.BUSY.answer(); // The phone has been heard of since.
      }
      if (!store(row, report.centre())) {
        return Refusal.WAITING_LIST_FULL.answer();
      }
      table.setAbsence(row, report.absence());
      boolean full = report.cause() == PeerReport.DeliveryCause.MEMORY_FULL;
      table.set(row, Flag.NOT_REACHABLE, !full);
      table.set(row, Flag.MEMORY_FULL, full || table.has(row, Flag.MEMORY_FULL));
    }
    return Answer.DONE;
  }

  /** A NOR or an RDR says so. Like a ULR, it overtakes late requests, such as an older "absent". */
  void onReportedReachable(
      int row, long index, Horizons horizons, int site, boolean memoryAvailable) {
    if (horizons.guardsReports()) {
      state.subscribers.setRegisteredIndex(row, index);
    }
    onReachable(row, site, memoryAvailable);
  }

  /** The phone is back. Unless its memory is still full, every waiting centre is owed an alert. */
  void onReachable(int row, int site, boolean memoryAvailable) {
    SubscriberTable table = state.subscribers;
    table.set(row, Flag.NOT_REACHABLE, false);
    if (table.has(row, Flag.MEMORY_FULL) && !memoryAvailable) {
      return;
    }
    for (int place = 0; place < SubscriberTable.MAX_WAITING; place++) {
      int id = table.waiting(row, place);
      if (id != Catalogue.NONE) {
        state.notices.oweAlert(table.imsi(row), state.centres.get(id), site);
      }
    }
    clear(row);
  }

  void clear(int row) {
    state.subscribers.set(row, Flag.NOT_REACHABLE, false);
    state.subscribers.set(row, Flag.MEMORY_FULL, false);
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

  private boolean store(int row, ServiceCentre centre) {
    if (placeOf(row, centre) >= 0) {
      return true;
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

  private void vacate(int row, int place) {
    state.centres.release(state.subscribers.waiting(row, place));
    state.subscribers.setWaiting(row, place, Catalogue.NONE);
  }

  private int placeOf(int row, ServiceCentre centre) {
    for (int place = 0; place < SubscriberTable.MAX_WAITING; place++) {
      int id = state.subscribers.waiting(row, place);
      if (id != Catalogue.NONE && state.centres.get(id).address() == centre.address()) {
        return place;
      }
    }
    return -1;
  }
}
