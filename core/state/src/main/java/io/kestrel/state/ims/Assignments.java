package io.kestrel.state.ims;

import static io.kestrel.codec.Level.V10;
import static io.kestrel.codec.Level.V8;
import static io.kestrel.state.notice.ScscfDebts.NO_SAA;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.ImsAnswer;
import io.kestrel.protocol.ImsAnswer.Outcome;
import io.kestrel.protocol.ImsProfile;
import io.kestrel.protocol.ImsRegistration;
import io.kestrel.protocol.ImsRegistration.State;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.ImsRequest.AssignmentType;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Scscf;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.TariffFeatures;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Carrier;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.table.SubscriberTable;
import org.jspecify.annotations.Nullable;

/** The rules by which an S-CSCF takes a subscriber, and gives it up. */
public final class Assignments {
  private static final long MAX_SEQ = (1L << 43) - 1;

  private final ImsPart state;

  Assignments(ImsPart state) {
    this.state = state;
  }

  /**
   * The SEQ of the next IMS vector. It keeps to the subscriber's window, so every jump that passes
   * lost LTE vectors passes these too.
   */
  public long nextSeq(int row) {
    return Math.max(lastSeq(row) + 1, windowStart(row));
  }

  /** The SEQ that the last MAR has reserved. */
  public long lastSeq(int row) {
    return state.table.lastSeq(row);
  }

  /** MAR (TS 29.228 6.3.1). {@link Answer#DONE} says that a SEQ is reserved. */
  Answer challenge(Applying entry, int row, ImsProfile profile, ImsRequest.Challenge mar) {
    ImsTable table = state.table;
    Scscf stored = table.scscf(row);
    boolean stays = stored != null && stored.hasNameOf(mar.scscf());
    long seq = Math.max(nextSeq(row), mar.leastSeq());
    if (state.isBarred(row)) {
      return Refusal.BARRED.answer();
    }
    if (mar.resynchronises() && stored != null && !stays) {
      return Refusal.CONFLICT.answer();
    }
    if (!stays && isOvertaken(entry, row, mar.retransmitted())) {
      return Refusal.STRAGGLER.answer();
    }
    if (seq > MAX_SEQ) {
      return Refusal.VECTORS_UNAVAILABLE.answer();
    }
    Refusal obstacle = take(entry, row, mar.scscf(), table.state(row), profile, NO_SAA);
    if (obstacle != null) {
      return obstacle.answer();
    }
    table.noteVector(row, seq, state.subscribers.keysFingerprint(row));
    if (seq - windowStart(row) >= state.epochs.windowSeqs() / 2) {
      // A backup records only the window, and a card accepts only SEQs near its highest.
      state.subscribers.raiseOffset(entry, row, state.epochs.offsetFor(seq));
      state.subscribers.journal.touch(entry, row);
    }
    return Answer.DONE;
  }

  /** SAR (TS 29.228 6.1.2.1). */
  Answer assign(Applying entry, int row, ImsProfile profile, ImsRequest.Assign sar) {
    Scscf stored = state.table.scscf(row);
    boolean stays = stored != null && stored.hasNameOf(sar.scscf());
    boolean inherits =
        !stays
            && state.table.isReassigning(row)
            && (sar.type().asksForProfile() || mayEndAnothers(entry, sar.type()));
    if (sar.type() == AssignmentType.NO_ASSIGNMENT) {
      if (inherits && entry.since(V10)) {
        // It has the profile from now on, so it must hear of each change.
        State kept =
            state.table.state(row) == State.REGISTERED ? State.REGISTERED : State.UNREGISTERED;
        Answer refusal = change(entry, row, profile, sar, kept);
        if (refusal != null) {
          return refusal;
        }
      }
      return stays || inherits
          ? Outcome.SUCCESS.with(profile, state.restorationInfo.get(row))
          : Refusal.CONFLICT.answer();
    }
    if (stored != null && !stays && !inherits) {
      if (sar.retransmitted() && isOvertaken(entry, row, true)) {
        return Refusal.OLD_COPY.answer(); // Its original may have come before the other S-CSCF.
      }
      return Outcome.ALREADY_REGISTERED.naming(stored.name()); // 8.1.2
    }
    if (sar.type().asksForProfile() && state.isBarred(row)) {
      return Refusal.BARRED.answer();
    }
    if (sar.type() == AssignmentType.RE_REGISTRATION && state.table.isRenamed(row)) {
      if (entry.since(V10)) {
        state.unseen.onRefusedRefresh(entry, row, sar.scscf());
      }
      // It would revive the old identities, or the old SIM.
      return entry.since(V10) && state.hasNewKeys(row)
          ? Refusal.BARRED.answer()
          : Outcome.ERROR_IN_ASSIGNMENT_TYPE.answer();
    }
    State before = stored == null ? null : state.table.state(row);
    if (before == State.REGISTERED && lacksTheRegistration(row, sar)) {
      Answer kept = change(entry, row, profile, sar, State.REGISTERED);
      return kept != null
          ? kept
          : Outcome.ERROR_IN_ASSIGNMENT_TYPE.with(profile, state.restorationInfo.get(row));
    }
    ServingNode mme = sar.restoration().pcscf() ? state.eps.servingMme(row) : null;
    if (sar.restoration().pcscf()
        && (mme == null || (mme.features() & TariffFeatures.PCSCF_RESTORATION) == 0)) {
      return Outcome.SERVING_NODE_FEATURE_UNSUPPORTED.answer(); // TS 23.380 5.4.2.1
    }
    Answer refusal = change(entry, row, profile, sar, after(sar.type(), before));
    if (refusal != null) {
      return refusal;
    }
    if (sar.type() == AssignmentType.REGISTRATION) {
      state.table.noteRenamed(row, false);
    }
    if (sar.type() == AssignmentType.REGISTRATION || sar.type() == AssignmentType.RE_REGISTRATION) {
      state.eps.onRegisteredInIms(entry, row);
    }
    if (replacesRestorationInfo(sar)) {
      state.restorationInfo.put(row, sar.restoration().info());
    }
    if (mme != null && entry.since(V10)) {
      state.eps.restorePcscf(entry, row);
      return ImsAnswer.of(profile);
    }
    if (mme != null) {
      return ImsAnswer.restoringPcscf(profile, mme.host());
    }
    return sar.type().asksForProfile()
        ? ImsAnswer.of(sar.wantsProfile() ? profile : profile.bare())
        : Outcome.SUCCESS.answer();
  }

  /** Only the phone's own word is sure to be news. A timer may be that of a former S-CSCF. */
  private static boolean mayEndAnothers(Applying entry, AssignmentType type) {
    return entry.since(V10)
        ? type == AssignmentType.USER_DEREGISTRATION
            || type == AssignmentType.USER_DEREGISTRATION_STORE_SERVER_NAME
        : type.isDeregistration();
  }

  /** Whether this S-CSCF has the subscriber, and no I-CSCF has given it up. */
  boolean isSettledAt(int row, Scscf scscf) {
    return scscf.equals(state.table.scscf(row)) && !state.table.isReassigning(row);
  }

  boolean changesNothing(int row, ImsRequest.Assign sar) {
    if (sar.type() == AssignmentType.NO_ASSIGNMENT) {
      return true;
    }
    State before = state.table.scscf(row) == null ? null : state.table.state(row);
    if (before != null && !isSettledAt(row, sar.scscf())) {
      return false;
    }
    return (before == State.REGISTERED && lacksTheRegistration(row, sar))
        || (after(sar.type(), before) == before
            && (!replacesRestorationInfo(sar)
                || state.restorationInfo.holds(row, sar.restoration().info())));
  }

  private static boolean replacesRestorationInfo(ImsRequest.Assign sar) {
    return sar.type() == AssignmentType.REGISTRATION
        || (sar.type() == AssignmentType.RE_REGISTRATION && sar.restoration().info().length > 0);
  }

  /** Lets the next SAR come from another S-CSCF, if the query has succeeded. */
  Answer reassign(Applying entry, int row, ImsProfile profile, Answer ofQuery) {
    if (!(ofQuery instanceof ImsAnswer found)
        || found.outcome() != Outcome.SUCCESS
        || state.table.scscf(row) == null) {
      return ofQuery;
    }
    if (isOvertaken(entry, row, false)) {
      return Refusal.STRAGGLER.answer();
    }
    state.table.beginReassignment(row);
    return Outcome.SUCCESS.with(profile.service().capabilities());
  }

  /** Takes a backup's word, unless Cx has ever said anything of the subscriber here. */
  void restore(Applying entry, int row, ImsRegistration saved) {
    if (state.table.changedIndex(row) != 0 || state.subscribers.mayHaveForgotten(entry, row)) {
      return;
    }
    ImsProfile profile = state.isBarred(row) ? null : state.profileOf(row);
    ImsRegistration.Told told = saved.told();
    // The backup may have ended before the sweep of an edit came by.
    if (told != null && (profile == null || !profile.service().domains().equals(told.domains()))) {
      Debt.Cause why =
          profile == null ? Debt.Cause.PERMANENT_TERMINATION : Debt.Cause.SERVER_CHANGE;
      var _ =
          state.scscfNotices.renew(
              entry,
              state.subscribers.imsi(row),
              new Debt(saved.scscf().host(), why, told.domains()));
    } else if (profile != null
        && take(entry, row, saved.scscf(), saved.state(), profile, NO_SAA) == null) {
      state.table.noteKeys(row, state.subscribers.keysFingerprint(row));
      if (entry.since(V10)) {
        state.table.beginReassignment(row); // Another S-CSCF may have taken over since.
      }
      if (told != null && !state.table.knowsService(row, told.fingerprint())) {
        state.scscfNotices.owe(entry, row, Owed.Kind.PUSH);
      }
    }
  }

  /**
   * Whether the sender has lost a registered user's data, or never had it (TS 23.380 4.3 to 4.5).
   */
  private boolean lacksTheRegistration(int row, ImsRequest.Assign sar) {
    ImsRequest.Restoration restoration = sar.restoration();
    return restoration.supported()
        && !restoration.pcscf()
        && (sar.type() == AssignmentType.UNREGISTERED_USER
            || (sar.type() == AssignmentType.REGISTRATION
                && restoration.multiple()
                && state.restorationInfo.get(row).length > 0));
  }

  /** Gives the subscriber this state at the SAR's sender. Returns null, or else the refusal. */
  private @Nullable Answer change(
      Applying entry, int row, ImsProfile profile, ImsRequest.Assign sar, @Nullable State after) {
    Scscf stored = state.table.scscf(row);
    boolean moves = stored != null && !stored.hasNameOf(sar.scscf());
    State before = stored == null ? null : state.table.state(row);

    if (after == State.REGISTERED && state.hasNewKeys(row)) {
      return Refusal.BARRED.answer(); // A refresh needs no vector, so it may be the old SIM's.
    }
    if ((moves || after != before) && isOvertaken(entry, row, sar.retransmitted())) {
      return Refusal.STRAGGLER.answer();
    }
    if (after == null) {
      if (moves) {
        state.scscfNotices.terminate(entry, row, Owed.Kind.REPLACEMENT);
      }
      state.scscfNotices.release(entry, row);
      return null;
    }
    Refusal obstacle = take(entry, row, sar.scscf(), after, profile, sar.connection());
    if (obstacle != null) {
      return obstacle.answer();
    }
    if (after == State.REGISTERED) {
      state.table.noteKeys(row, state.subscribers.keysFingerprint(row));
    }
    return null;
  }

  Answer unassign(Applying entry, int row, long hostKey) {
    Scscf stored = row == SubscriberTable.NO_ROW ? null : state.table.scscf(row);
    if (stored != null
        && stored.host().key() == hostKey
        && (!entry.since(V8)
            || state.notices.scscfs.confirmOrRepeatPush(
                state.subscribers.imsi(row),
                hostKey,
                state.table.topic(row),
                state.table.changedIndex(row)))) {
      state.scscfNotices.terminate(entry, row, Owed.Kind.SERVER_CHANGE);
    }
    return Answer.DONE;
  }

  /** Null stands for a user without an S-CSCF. */
  private static @Nullable State after(AssignmentType type, @Nullable State before) {
    return switch (type) {
      case NO_ASSIGNMENT -> before;
      case REGISTRATION, RE_REGISTRATION -> State.REGISTERED;
      case UNREGISTERED_USER -> State.UNREGISTERED;
      case TIMEOUT_DEREGISTRATION,
          USER_DEREGISTRATION,
          ADMINISTRATIVE_DEREGISTRATION,
          DEREGISTRATION_TOO_MUCH_DATA ->
          null;
      case TIMEOUT_DEREGISTRATION_STORE_SERVER_NAME, USER_DEREGISTRATION_STORE_SERVER_NAME ->
          before == null ? null : State.UNREGISTERED;
      case AUTHENTICATION_FAILURE, AUTHENTICATION_TIMEOUT ->
          before == State.AUTHENTICATING ? null : before;
    };
  }

  /** Gives the subscriber to the S-CSCF, or changes nothing and says why. */
  private @Nullable Refusal take(
      Applying entry, int row, Scscf scscf, State next, ImsProfile profile, long route) {
    if (!state.table.hasRoomFor(scscf, profile.service())) {
      return Refusal.BUSY;
    }
    if (state.scscfNotices.holdBack(entry, row, scscf, route)) {
      return Refusal.NOTICE_IN_FLIGHT;
    }
    ImsRegistration before = state.queries.registration(row);
    boolean outdated = entry.since(V8) && state.scscfNotices.hasMissedService(entry, row, scscf);
    if (route == NO_SAA && entry.since(V8)) {
      state.notices.scscfs.repeatIgnoredRtrs(entry, profile.imsi(), scscf.host().key());
    }
    boolean hadProfile = state.scscfNotices.beforeAssignment(entry, row, scscf);
    // An RTR or a PPR needs no second copy if it follows all recent SAAs on their one route.
    boolean stays = before != null && before.scscf().host().key() == scscf.host().key();
    boolean answering = stays ? state.table.answerIndex(row) > entry.quietIndex() : hadProfile;
    long anyWay = Carrier.of(Carrier.ANY_ROUTE, entry.site());
    long earlier = stays && answering ? state.table.carrier(row) : anyWay;
    long own = route == NO_SAA ? earlier : Carrier.of(route, entry.site());
    state.table.assign(row, entry, scscf, next, profile);
    state.table.noteCarrier(
        row, answering && own != earlier ? anyWay : own, answering || route != NO_SAA);
    state.table.noteProfile(row, hadProfile || next != State.AUTHENTICATING);
    state.table.noteService(row, state.serviceFingerprint(row));
    if (next != State.REGISTERED) {
      state.restorationInfo.remove(row);
    }
    if (outdated) {
      state.scscfNotices.owe(entry, row, Owed.Kind.PUSH);
    }
    state.repository.onRegistration(entry, row, before);
    return null;
  }

  /** Whether the request may be older than the subscriber's last change, which it must not undo. */
  private boolean isOvertaken(Applying entry, int row, boolean retransmitted) {
    if (retransmitted) {
      entry.ageAsRetransmission();
    }
    return state.table.changedIndex(row) > entry.stragglerIndex();
  }

  private long windowStart(int row) {
    return state.subscribers.offset(row) + state.epochs.epoch() * state.epochs.windowSeqs();
  }
}
