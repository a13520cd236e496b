package io.kestrel.state.eps;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Srvcc;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.table.SubscriberTable.Flag;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the serving MME says between its ULRs: PURs and NORs (TS 29.272 5.2.1.3, 5.2.5.1). */
final class MmeReports {
  private final EpsPart state;
  private final Registrations registrations;

  MmeReports(EpsPart state) {
    this.state = state;
    registrations = state.registrations;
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
      if (entry.since(Level.V10)
          && !entry.stale()
          && table.registeredIndex(row) <= entry.arrivalIndex()) {
        registrations.stamp(row, entry.index()); // The ULR before it may still be on its way.
      }
      return Answer.DONE;
    }
    if (table.registeredIndex(row) > entry.arrivalIndex()) {
      return Refusal.STRAGGLER.answer(); // Its MME may have registered the phone again.
    }
    table.set(row, Flag.PURGED, true);
    state.feed.onDeparture(entry.index(), row);
    registrations.stamp(row, entry.index());
    return Answer.DONE;
  }

  /** It rests on the state alone, so it is right however late it comes. */
  Answer enforceBar(Applying entry, Request.EnforceBar request) {
    int row = state.subscribers.find(request.imsi());
    if (row == SubscriberTable.NO_ROW || !state.subscribers.has(row, Flag.BARRED)) {
      return Refusal.CONFLICT.answer();
    }
    registrations.withdrawFrom(request.hostKey(), row, entry);
    return Answer.DONE;
  }

  Answer notify(Applying entry, PeerReport.Notify request) {
    int row = state.subscribers.find(request.imsi());
    Refusal refusal = refusalUnlessServing(row, request.hostKey(), entry);
    if (refusal != null && !(refusal == Refusal.BUSY && sparesRegistration(row, entry, request))) {
      return refusal.answer();
    }
    if (request.removeSmsRegistration()) {
      var withoutSms = Objects.requireNonNull(registrations.mme(row)).withSmsNumber(Digits.NONE);
      if (!registrations.hasPlaceFor(withoutSms, entry)) {
        return Refusal.BUSY.answer();
      }
      boolean hadSms = state.smsRegistrations.exists(row, registrations.mme(row));
      state.smsRegistrations.onGivenUp(row, entry);
      registrations.setMme(row, state.mmes.acquire(withoutSms));
      if (hadSms && entry.since(Level.V8)) {
        registrations.stampAsReport(row, entry);
      }
    } else if (request.readyForSm()) {
      state.sightings.onReturned(row, entry, request.memoryAvailable());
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
      boolean crossed =
          state.pdnGateways.mayBeCrossed(
              entry, row, gateway, Owed.Kind.UPDATE, state.subscribers.registeredIndex(row));
      state.pdnGateways.store(entry, row, gateway);
      if (crossed) {
        registrations.update(row, entry, Withdrawn.NOTHING);
      }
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
        ? entry.since(Level.V8) && !state.smsRegistrations.exists(row, registrations.mme(row))
        : nor.hasData();
  }

  private @Nullable Refusal refusalUnlessServing(int row, long hostKey, Applying entry) {
    if (row == SubscriberTable.NO_ROW) {
      return Refusal.USER_UNKNOWN;
    }
    ServingNode mme = registrations.mme(row);
    if (mme == null || mme.host().key() != hostKey) {
      return Refusal.NOT_SERVING_NODE;
    }
    // A straggler speaks of an earlier registration.
    return state.subscribers.registeredIndex(row) > entry.stragglerIndex() ? Refusal.BUSY : null;
  }
}
