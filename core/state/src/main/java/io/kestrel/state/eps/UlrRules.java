package io.kestrel.state.eps;

import static io.kestrel.codec.Level.V5;
import static io.kestrel.codec.Level.V6;
import static io.kestrel.protocol.Request.UpdateLocation.ATTACH;
import static io.kestrel.protocol.Request.UpdateLocation.DUAL;
import static io.kestrel.protocol.Request.UpdateLocation.IGNORES_BARS;
import static io.kestrel.protocol.Request.UpdateLocation.NO_ATTACH;
import static io.kestrel.protocol.Request.UpdateLocation.REPEATED;
import static io.kestrel.protocol.Request.UpdateLocation.ROAMING;
import static io.kestrel.protocol.Request.UpdateLocation.SINGLE;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscription;
import io.kestrel.protocol.ToNode;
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
  /** How a ULR is accepted. Only a new one changes the registration. */
  private enum As {
    NEW,
    COPY,
    OVERTAKEN
  }

  private final EpsPart state;
  private final Registrations registrations;
  private final AppliedUlrs applied;
  private final DeniedRequests denied;
  private final Overtakings overtakings;
  private final UlrStep step;

  UlrRules(EpsPart state) {
    this.state = state;
    registrations = state.registrations;
    applied = state.applied;
    denied = state.denied;
    overtakings = state.overtakings;
    step = state.ulrStep;
  }

  /** Whether this ULR is the one that the subscriber's registration rests on. */
  private boolean isLatest(int row, UlrEntry ulr) {
    return state.subscribers.requestAge(row, ulr.requestKey) == 0
        && isAttachedAt(row, ulr.mme.host());
  }

  /** Whether the subscriber is barred, and this ULR's MME would serve it all the same. */
  private boolean ignoresBar(int row, UlrEntry ulr) {
    return ulr.has(IGNORES_BARS) && state.subscribers.has(row, Flag.BARRED);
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

  /** For an entry that has only its MME's fingerprint. The usual one makes no object. */
  public Answer register(Applying entry, UlrEntry ulr) {
    // A phone that returns at once may have been its MME's last.
    int mmeId =
        entry.since(V5)
            ? state.mmes.idOf(ulr.mmeFingerprint)
            : state.mmes.heldId(ulr.mmeFingerprint);
    if (mmeId == Catalogue.NONE) {
      return Refusal.CONFLICT.answer();
    }
    ulr.mme = state.mmes.get(mmeId);
    return updateLocation(entry, ulr, mmeId);
  }

  /** The same ULR with its MME's names, which the partition may have forgotten by a later entry. */
  public Command spelledOut(Command.Register register) {
    UlrEntry ulr = register.ulr();
    int mmeId = state.mmes.idOf(ulr.mmeFingerprint);
    return mmeId == Catalogue.NONE
        ? register
        : new Command.Call(ulr.site, ulr.toRequest(state.mmes.get(mmeId)));
  }

  /** {@code mmeId} is {@link Catalogue#NONE} if the entry has brought its MME's names. */
  Answer updateLocation(Applying entry, UlrEntry ulr, int mmeId) {
    int row = state.subscribers.find(ulr.imsi);
    Refusal refusal = Refusal.USER_UNKNOWN;
    boolean copy = false;
    if (row != SubscriberTable.NO_ROW) {
      state.notices.beginUlr(ulr.imsi, state.subscribers.registeredIndex(row));
      copy = applied.isCopy(row, entry, ulr);
      refusal = refusal(row, entry, ulr, mmeId, copy);
    }
    long name = AppliedUlrs.nameOf(ulr.imsi, ulr.requestKey);
    if (denied.contains(name, entry.quietIndex()) && refusal == null) {
      refusal = ignoresBar(row, ulr) ? Refusal.BARRED : Refusal.OLD_COPY;
    }
    Answer answer =
        refusal != null
            ? refusal.answer()
            : accept(row, entry, ulr, mmeId, copy ? As.COPY : As.NEW);
    // Its failover may come after the CLA. If need be, the row knows it as a superseded ULR.
    if (isRefusedAsOldSim(ulr) && !denied.add(name, entry.index())) {
      applied.rememberOnce(row, entry, ulr);
    }
    if (ulr.has(REPEATED)
        && answer instanceof Answer.Refused(Refusal reason)
        && reason.deniesService()
        && (applied.mayHaveApplied(entry, ulr) || !denied.add(name, entry.index()))) {
      return Refusal.OLD_COPY.answer();
    }
    if (answer instanceof Answer.Refused(Refusal reason) && reason.deniesService()) {
      state.activities.onDenied(row, reason, ulr.mme.host(), ulr.visit);
    }
    return answer;
  }

  /** Whether it must not take effect even once every cancel has been accepted. */
  public boolean isRefusedAsOldSim(UlrEntry ulr) {
    return mayDisplaceNewSim(ulr) || movesOldSim(ulr);
  }

  /**
   * Whether a phone comes with its context though no MME is registered, while another MME may still
   * hand a revoked SIM's context out. A new SIM would have had to attach first.
   */
  private boolean movesOldSim(UlrEntry ulr) {
    return ulr.has(NO_ATTACH) && mayBringOldSim(ulr);
  }

  /** The same for any ULR, since an attach can use that context too. From level 8 on, it waits. */
  public boolean mayBringOldSim(UlrEntry ulr) {
    return mayBringOldSim(ulr.imsi, ulr.hostKey());
  }

  boolean mayBringOldSim(long imsi, long hostKey) {
    if (!state.notices.insistsOnWithdrawalElsewhere(imsi, hostKey)) {
      return false;
    }
    int row = state.subscribers.find(imsi);
    return row != SubscriberTable.NO_ROW && registrations.awaitsNewSim(row);
  }

  /** Whether its MME may still serve a revoked SIM, while another node has registered the IMSI. */
  private boolean mayDisplaceNewSim(UlrEntry ulr) {
    return state.notices.insists(ulr.imsi, ulr.hostKey())
        && (registrations.hasMme(ulr.imsi) || hasAmf(ulr.imsi));
  }

  private boolean hasAmf(long imsi) {
    int row = state.subscribers.find(imsi);
    return row != SubscriberTable.NO_ROW
        && state.otherCore != null
        && state.records.isAt(Level.V10)
        && state.otherCore.hasAmf(row);
  }

  /** An AMF's registration has a ULR's rule: an attach waits, and a move is refused for good. */
  @Nullable Refusal refusalAtAmf(
      Applying entry, int row, long requestKey, boolean attaches, boolean mayHaveIt) {
    long imsi = state.subscribers.imsi(row);
    long name = AppliedUlrs.nameOf(imsi, requestKey);
    if (denied.contains(name, entry.quietIndex())) {
      return Refusal.OLD_COPY;
    }
    boolean allAreTold = !entry.since(Level.V10) || state.unlocated.tellBeforeUlr(row, entry, null);
    if (allAreTold && !mayHaveIt && !mayBringOldSim(imsi, ToNode.Reaches.ANY_HOST)) {
      return null;
    } else if (attaches) {
      return allAreTold ? Refusal.NOTICE_IN_FLIGHT : Refusal.BUSY;
    }
    denied.add(name, entry.index());
    return Refusal.OLD_COPY;
  }

  private Answer accept(int row, Applying entry, UlrEntry ulr, int mmeId, As as) {
    Host host = ulr.mme.host();
    if (state.otherCore != null && !ulr.has(DUAL | SINGLE) && state.otherCore.hasAmf(row)) {
      return Refusal.BUSY.answer(); // It was on its way as the upgrade was finalized.
    }
    if (!state.unlocated.tellBeforeUlr(row, entry, host)) {
      return Refusal.BUSY.answer();
    }
    if (ignoresBar(row, ulr)) {
      registrations.withdrawFrom(host.key(), row, entry); // An MME drops a phone that is refused.
      return Refusal.BARRED.answer();
    }
    if (state.notices.blocks(ulr.imsi, host.key(), ulr.route, entry.site())) {
      state.notices.await(ulr.imsi, host.key(), ulr.route, entry);
      return Refusal.NOTICE_IN_FLIGHT.answer();
    }
    if (entry.since(Level.V8) ? mayBringOldSim(ulr) : movesOldSim(ulr)) {
      if (state.otherCore != null) {
        state.otherCore.onUlrHeld(entry, row);
      }
      return Refusal.NOTICE_IN_FLIGHT.answer();
    }
    ServingNode previous = registrations.mme(row);
    step.reroute(row, entry, ulr, mmeId, previous);
    if (!registrations.hasRegistered(row)) {
      state.rollbacks.onArrived(ulr.imsi, host, entry);
    }
    state.unlocated.onUlr(row);
    if (as != As.NEW) {
      if (as == As.OVERTAKEN) {
        applied.rememberOnce(row, entry, ulr);
      }
      registrations.stamp(row, entry.index());
      return Answer.DONE; // RFC 6733 3: a copy must not undo a NOR or an RDR that came between.
    }
    if (state.otherCore != null && ulr.has(SINGLE)) {
      state.otherCore.onMovedToMme(entry, row, ulr.has(ATTACH));
    }
    // A copy that was not recognised may have been answered before a waiting ULR was sent.
    boolean uncheckable = applied.isUncheckable(row, entry);
    if (step.register(row, entry, ulr, mmeId, previous) && !uncheckable) {
      overtake(row, entry, ulr);
    }
    if (entry.since(V6)) {
      state.notices.onRenewed(ulr.imsi, host.key());
    }
    return Answer.DONE;
  }

  /**
   * Takes a ULR as if it had come just before a later one that it overlapped. It then changes no
   * registration, so neither its age nor a notice in flight can make it wrong.
   */
  public Answer updateOvertaken(Applying entry, UlrEntry ulr) {
    int row = state.subscribers.find(ulr.imsi);
    Host host = ulr.mme.host();
    if (row == SubscriberTable.NO_ROW
        || registrations.mme(row) == null
        || state.subscribers.has(row, Flag.PURGED)
        || ignoresBar(row, ulr)
        || state.notices.insists(ulr.imsi, host.key())
        || profileRefusal(row, ulr) != null) {
      return updateLocation(entry, ulr, Catalogue.NONE);
    }
    return isAttachedAt(row, host)
        ? accept(row, entry, ulr, Catalogue.NONE, As.OVERTAKEN)
        : acceptAndCancel(row, entry, ulr);
  }

  private Answer acceptAndCancel(int row, Applying entry, UlrEntry ulr) {
    Host host = ulr.mme.host();
    applied.rememberOnce(row, entry, ulr);
    long carrier = Carrier.of(ulr.route, entry.site());
    if (state.notices.onReturn(ulr.imsi, host.key(), carrier, entry.quietIndex())) {
      carrier = Carrier.of(Carrier.ANY_ROUTE, entry.site());
    }
    state.notices.owe(ulr.imsi, Owed.Kind.CANCEL, host, carrier, entry.index(), Withdrawn.NOTHING);
    return Answer.DONE;
  }

  private @Nullable Refusal refusal(
      int row, Applying entry, UlrEntry ulr, int mmeId, boolean copy) {
    SubscriberTable table = state.subscribers;
    if (copy) {
      if (!isLatest(row, ulr)) {
        return Refusal.OLD_COPY; // It took effect once, and has been superseded.
      }
    } else if (table.registeredIndex(row) > entry.stragglerIndex()) {
      return Refusal.STRAGGLER;
    } else {
      boolean overtaken =
          ulr.retransmitted && table.registeredIndex(row) > entry.retransmissionIndex();
      if ((applied.isUncheckable(row, entry) || overtaken) && displaces(row, ulr)) {
        return overtaken ? Refusal.OLD_COPY : Refusal.STRAGGLER;
      }
      if (overtaken && entry.since(V6) && state.smsRegistrations.wouldChange(row, ulr)) {
        return Refusal.OLD_COPY; // Its MME may have asked otherwise since.
      }
    }
    Refusal byProfile = profileRefusal(row, ulr);
    if (byProfile != null) {
      return byProfile;
    }
    return state.mmes.isHeld(mmeId) || registrations.hasPlaceFor(ulr.mme, entry)
        ? null
        : Refusal.BUSY;
  }

  /** Tells each waiting ULR that would have left no trace, had it come just before this one. */
  private void overtake(int row, Applying entry, UlrEntry later) {
    // A straggler or a retransmission may be far older than the one that waits.
    if (overtakings.has(later.imsi) && !entry.stale() && !later.retransmitted) {
      overtakings.fire(waiting ->
          waiting.imsi == later.imsi
              && profileRefusal(row, waiting) == null
              && (later.mme.smsNumber() != Digits.NONE || waiting.mme.smsNumber() == Digits.NONE));
    }
  }

  private @Nullable Refusal profileRefusal(int row, UlrEntry ulr) {
    return state.records.refusalAt(ulr.mme, row, ulr.has(ROAMING), ulr.ratRestriction);
  }

  /** Whether it would take the subscriber from a node of either core, or undo a purge. */
  private boolean displaces(int row, UlrEntry ulr) {
    return !isAttachedAt(row, ulr.mme.host())
        || (state.otherCore != null && ulr.has(SINGLE) && state.otherCore.hasAmf(row));
  }

  private boolean isAttachedAt(int row, Host host) {
    ServingNode mme = registrations.mme(row);
    return mme != null
        && Registrations.isSame(mme.host(), host)
        && !state.subscribers.has(row, Flag.PURGED);
  }
}
