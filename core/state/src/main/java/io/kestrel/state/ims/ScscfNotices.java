package io.kestrel.state.ims;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.ImsIdentities;
import io.kestrel.protocol.ImsProfile;
import io.kestrel.protocol.ImsRegistration;
import io.kestrel.protocol.ImsRegistration.State;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Notice.Termination.Reason;
import io.kestrel.protocol.Scscf;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Owed;

/**
 * Owes the RTRs and PPRs that keep each S-CSCF current (TS 29.228 6.1.3 and 6.2.2). It compares
 * what the S-CSCF knows with what is stored, and so need not know which write made the difference.
 */
public final class ScscfNotices {
  private static final int SWEEP_ROWS = 1024;

  /** With about 256 steps every 100 ms in a cluster, S-CSCFs get about 10,000 notices a second. */
  private static final int SWEEP_NOTICES = 4;

  private final ImsPart state;

  // The sweep goes round, so a further edit does not send it back to the start.
  private int sweepRow;
  private int unsweptRows;

  ScscfNotices(ImsPart state) {
    this.state = state;
  }

  /** Call it after any change to a subscriber. Returns whether the S-CSCF was out of date. */
  public boolean review(Applying entry, int row) {
    ImsTable table = state.table;
    if (table.scscf(row) == null) {
      return false;
    }
    ImsProfile profile = state.profileOf(row);
    if (profile == null
        || state.isBarred(row)
        || (state.hasNewKeys(row) && table.state(row) != State.UNREGISTERED)) {
      terminate(entry, row, Owed.Kind.TERMINATION);
    } else if (!profile.identities().equals(table.identities(profile.imsi(), table.topic(row)))) {
      terminate(entry, row, Owed.Kind.SERVER_CHANGE); // No PPR may change the default identity.
    } else if (!table.knowsService(row, state.serviceFingerprint(row))) {
      table.noteService(row, state.serviceFingerprint(row));
      owe(row, Owed.Kind.PUSH);
    } else {
      return false;
    }
    return true;
  }

  /** Call it after a change to the catalogue. */
  public void beginSweep() {
    unsweptRows = state.table.size();
  }

  public boolean isSweeping() {
    return unsweptRows > 0;
  }

  public void sweep(Applying entry) {
    int told = 0;
    for (int seen = 0; seen < SWEEP_ROWS && told < SWEEP_NOTICES && isSweeping(); seen++) {
      told += review(entry, sweepRow) ? 1 : 0;
      sweepRow = (sweepRow + 1) % state.table.size();
      unsweptRows--;
    }
  }

  /** What to send for a notice of Cx that is still owed. */
  public Notice notice(Owed owed) {
    ImsIdentities known = state.table.identities(owed.imsi(), owed.topic());
    ImsProfile profile = state.profileOf(state.subscribers.find(owed.imsi()));
    if (owed.kind() == Owed.Kind.REPLACEMENT) {
      return new Notice.Termination(known, Reason.NEW_SERVER_ASSIGNED);
    }
    if (owed.kind() == Owed.Kind.TERMINATION || profile == null) {
      return new Notice.Termination(known, Reason.PERMANENT_TERMINATION);
    }
    return owed.kind() == Owed.Kind.PUSH && profile.identities().equals(known)
        ? new Notice.Push(profile)
        : new Notice.Termination(known, Reason.SERVER_CHANGE);
  }

  /**
   * TS 29.228 8.1.1. An S-CSCF that has the subscriber back must not hear that it was replaced.
   * Returns whether it may hold a profile already.
   */
  boolean beforeAssignment(int row, Scscf next) {
    Scscf stored = state.table.scscf(row);
    if (stored != null && stored.host().key() == next.host().key()) {
      return state.table.mayHaveProfile(row);
    }
    owe(row, Owed.Kind.REPLACEMENT);
    return forgive(row, next);
  }

  void terminate(Applying entry, int row, Owed.Kind why) {
    owe(row, why);
    clear(entry, row);
  }

  /** The S-CSCF has given the subscriber up, and needs no profile any more. */
  void release(Applying entry, int row) {
    Scscf stored = state.table.scscf(row);
    if (stored != null) {
      forgive(row, stored);
    }
    clear(entry, row);
  }

  private void clear(Applying entry, int row) {
    ImsRegistration before = state.queries.registration(row);
    state.table.clear(row, entry);
    state.restorationInfo.remove(row);
    state.repository.onRegistration(entry, row, before);
  }

  void saveSweep(Encoder out) {
    out.putInt(sweepRow).putInt(unsweptRows);
  }

  void loadSweep(Decoder in) {
    sweepRow = in.getInt();
    unsweptRows = in.getInt();
  }

  /** An S-CSCF that only has a vector holds nothing that a notice could change. */
  private void owe(int row, Owed.Kind kind) {
    ImsTable table = state.table;
    Scscf scscf = table.scscf(row);
    if (scscf != null && table.mayHaveProfile(row)) {
      state.notices.oweInIms(
          state.subscribers.imsi(row),
          kind,
          scscf.host(),
          table.topic(row),
          table.carrier(row),
          table.answerIndex(row));
    }
  }

  /** Returns whether anything was owed. */
  private boolean forgive(int row, Scscf scscf) {
    boolean wasOwed = false;
    for (Owed owed : state.notices.of(state.subscribers.imsi(row))) {
      if (owed.kind().isForScscf() && owed.target().key() == scscf.host().key()) {
        state.notices.remove(owed.imsi(), owed.id());
        wasOwed = true;
      }
    }
    return wasOwed;
  }
}
