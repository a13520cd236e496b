package io.kestrel.state.ims;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ImsAnswer;
import io.kestrel.protocol.ImsAnswer.Outcome;
import io.kestrel.protocol.ImsProfile;
import io.kestrel.protocol.ImsRegistration.State;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.ImsRequest.AssignmentType;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Scscf;
import io.kestrel.state.entry.Applying;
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
    Refusal obstacle = take(entry, row, mar.scscf(), table.state(row), profile);
    if (obstacle != null) {
      return obstacle.answer();
    }
    table.noteVector(row, seq, state.subscribers.keysFingerprint(row));
    if (seq - windowStart(row) >= state.epochs.windowSeqs() / 2) {
      // A backup records only the window, and a card accepts only SEQs near its highest.
      state.subscribers.raiseOffset(row, state.epochs.offsetFor(seq));
      state.subscribers.journal.touch(entry, row);
    }
    return Answer.DONE;
  }

  /** SAR (TS 29.228 6.1.2.1). */
  Answer assign(Applying entry, int row, ImsProfile profile, ImsRequest.Assign sar) {
    Scscf stored = state.table.scscf(row);
    boolean stays = stored != null && stored.hasNameOf(sar.scscf());
    if (sar.type() == AssignmentType.NO_ASSIGNMENT) {
      return stays ? ImsAnswer.of(profile) : Refusal.CONFLICT.answer();
    }
    if (stored != null && !stays) {
      return Outcome.ALREADY_REGISTERED.naming(stored.name()); // 8.1.2
    }
    if (sar.type().asksForProfile() && state.isBarred(row)) {
      return Refusal.BARRED.answer();
    }
    State before = stays ? state.table.state(row) : null;
    State after = after(sar.type(), before);
    if (after == State.REGISTERED && state.hasNewKeys(row)) {
      return Refusal.BARRED.answer(); // A refresh needs no vector, so it may be the old SIM's.
    }
    if (after != before && isOvertaken(entry, row, sar.retransmitted())) {
      return Refusal.STRAGGLER.answer();
    }
    if (after == null) {
      state.scscfNotices.release(entry, row);
      return Outcome.SUCCESS.answer();
    }
    Refusal obstacle = take(entry, row, sar.scscf(), after, profile);
    if (obstacle != null) {
      return obstacle.answer();
    }
    if (after == State.REGISTERED) {
      state.table.noteKeys(row, state.subscribers.keysFingerprint(row));
    }
    return sar.type().asksForProfile() ? ImsAnswer.of(profile) : Outcome.SUCCESS.answer();
  }

  Answer unassign(Applying entry, int row, long hostKey) {
    Scscf stored = row == SubscriberTable.NO_ROW ? null : state.table.scscf(row);
    if (stored != null && stored.host().key() == hostKey) {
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
      Applying entry, int row, Scscf scscf, State next, ImsProfile profile) {
    if (!state.table.hasRoomFor(scscf, profile.service())) {
      return Refusal.BUSY;
    }
    if (state.notices.holdsBackScscf(profile.imsi(), scscf.host().key())) {
      return Refusal.NOTICE_IN_FLIGHT;
    }
    boolean hadProfile = state.scscfNotices.beforeAssignment(row, scscf);
    state.table.assign(row, entry, scscf, next, profile);
    state.table.noteProfile(row, hadProfile || next != State.AUTHENTICATING);
    state.table.noteService(row, state.serviceFingerprint(row));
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
