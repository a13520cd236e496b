package io.kestrel.state.eps;

import static io.kestrel.codec.Level.V5;
import static io.kestrel.codec.Level.V6;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscription;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.UlrEntry;
import io.kestrel.state.notice.Carrier;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.table.Catalogue;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.table.SubscriberTable.Flag;
import org.jspecify.annotations.Nullable;

/**
 * Whether a ULR takes effect (TS 29.272 5.2.1.1.3), however late, repeated or raced it may be. What
 * it then does is the {@link UlrStep}.
 */
public final class UlrRules {
  private final EpsPart state;
  private final Registrations registrations;
  private final AppliedUlrs applied;
  private final DeniedRequests denied;
  private final Overtakings overtakings;

  UlrRules(EpsPart state) {
    this.state = state;
    registrations = state.registrations;
    applied = state.applied;
    denied = state.denied;
    overtakings = state.overtakings;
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

  /** The data for the ULA of a ULR that has just been applied as {@link Command.Overtaken}. */
  public Subscription subscriptionOfOvertaken(Request.UpdateLocation request) {
    int row = state.subscribers.find(request.imsi());
    Subscription stored = state.records.subscription(row);
    boolean sms = request.mme().smsNumber() != Digits.NONE && state.profileOf(row).sms();
    return isAttachedAt(row, request.mme().host())
        ? stored
        : stored.forMme(
            state.records.offered(row, request.mme(), request.roaming()).encoded(),
            sms,
            request.missingFeatures());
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
    return row != SubscriberTable.NO_ROW && registrations.awaitsNewSim(row);
  }

  /** Whether its MME may still serve a revoked SIM, while another has registered the IMSI. */
  private boolean mayDisplaceNewSim(Request.UpdateLocation request) {
    return state.notices.insists(request.imsi(), request.mme().host().key())
        && registrations.hasMme(request.imsi());
  }

  private Answer accept(
      int row, Applying entry, Request.UpdateLocation request, boolean overtaken) {
    Host host = request.mme().host();
    if (!state.unlocated.tellBeforeUlr(row, entry, host)) {
      return Refusal.BUSY.answer();
    }
    if (ignoresBar(row, request)) {
      registrations.withdrawFrom(host.key(), row, entry); // An MME drops a phone that is refused.
      return Refusal.BARRED.answer();
    }
    if (state.notices.blocks(request.imsi(), host.key(), request.connection(), entry.site())) {
      state.notices.await(request, entry.site(), entry);
      return Refusal.NOTICE_IN_FLIGHT.answer();
    }
    if (entry.since(Level.V8) ? mayBringOldSim(request) : movesOldSim(request)) {
      return Refusal.NOTICE_IN_FLIGHT.answer();
    }
    var ulr = UlrEntry.of(new Command.Register(entry.site(), request, request.connection()));
    ServingNode previous = registrations.mme(row);
    state.ulrStep.reroute(row, entry, ulr, request.mme(), previous, false);
    if (!registrations.hasRegistered(row)) {
      state.rollbacks.onArrived(request.imsi(), host, entry);
    }
    state.unlocated.onUlr(row);
    if (overtaken || applied.isCopy(row, entry, request)) {
      if (overtaken) {
        applied.rememberOnce(row, entry, request);
      }
      registrations.stamp(row, entry.index());
      return Answer.DONE; // RFC 6733 3: a copy must not undo a NOR or an RDR that came between.
    }
    // A copy that was not recognised may have been answered before a waiting ULR was sent.
    boolean uncheckable = applied.isUncheckable(row, entry);
    if (state.ulrStep.register(row, entry, ulr, request.mme(), Catalogue.NONE, previous, false)
        && !uncheckable) {
      overtake(row, entry, request);
    }
    if (entry.since(V6)) {
      state.notices.onRenewed(request.imsi(), host.key());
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
        || registrations.mme(row) == null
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
    return registrations.hasPlaceFor(request.mme(), entry) ? null : Refusal.BUSY;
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
    return state.records.refusalAt(request.mme(), row, request.roaming(), request.ratRestriction());
  }

  private boolean isAttachedAt(int row, Host host) {
    ServingNode mme = registrations.mme(row);
    return mme != null
        && Registrations.isSame(mme.host(), host)
        && !state.subscribers.has(row, Flag.PURGED);
  }
}
