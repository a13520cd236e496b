package io.kestrel.state.ims;

import static io.kestrel.codec.Level.V10;
import static io.kestrel.codec.Level.V8;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsIdentities;
import io.kestrel.protocol.ImsProfile;
import io.kestrel.protocol.ImsRegistration;
import io.kestrel.protocol.ImsRegistration.State;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Notice.Termination.Reason;
import io.kestrel.protocol.NoticeApplication;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Scscf;
import io.kestrel.protocol.SimStatus;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Carrier;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.ScscfDebts;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.table.SubscriberTable;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Owes the RTRs and PPRs that keep each S-CSCF current (TS 29.228 6.1.3 and 6.2.2). It compares
 * what the S-CSCF knows with what is stored, and so need not know which write made the difference.
 */
public final class ScscfNotices {
  private static final int SWEEP_ROWS = 1024;

  /** With about 256 steps every 100 ms in a cluster, S-CSCFs get about 10,000 notices a second. */
  private static final int SWEEP_NOTICES = 4;

  private static final Map<Owed.Kind, Debt.Cause> CAUSES =
      Map.of(
          Owed.Kind.TERMINATION,
          Debt.Cause.PERMANENT_TERMINATION,
          Owed.Kind.REPLACEMENT,
          Debt.Cause.NEW_SERVER_ASSIGNED,
          Owed.Kind.SERVER_CHANGE,
          Debt.Cause.SERVER_CHANGE);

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
      table.noteRenamed(row, entry.since(V8));
    } else if (!table.knowsService(row, state.serviceFingerprint(row))) {
      table.noteService(row, state.serviceFingerprint(row));
      owe(entry, row, Owed.Kind.PUSH);
    } else {
      return false;
    }
    return true;
  }

  /**
   * The subscriber has lost its keys or its number. Whatever its state, any S-CSCF that has had it
   * may still hold the old SIM's contact, and must drop that before it takes the subscriber again.
   */
  void revoke(Applying entry, int row, Owed.Kind why) {
    if (why == Owed.Kind.SERVER_CHANGE && entry.since(V10) && state.hasService(row)) {
      state.table.refuseRefreshes(row);
    } else if (state.table.knownNumber(row) != state.subscribers.msisdn(row)) {
      state.table.noteRenamed(row, true);
    }
    if (state.table.scscf(row) != null) {
      terminate(entry, row, why);
    }
    for (Owed owed : state.notices.of(state.subscribers.imsi(row))) {
      if (owed.kind() == Owed.Kind.REPLACEMENT) {
        state.notices.oweInIms(
            owed.imsi(),
            why,
            owed.target(),
            owed.topic(),
            owed.carrier(),
            owed.answerIndex(),
            Withdrawn.NOTHING);
      }
    }
    if (why == Owed.Kind.TERMINATION && entry.since(V10)) {
      rtrs(row).forEach(state.notices.scscfs::markRevoked);
    }
  }

  /** An S-CSCF has accepted an RTR, which may have outlasted its next registration. */
  public void onDropped(Applying entry, int row, Owed rtr) {
    Scscf stored = state.table.scscf(row);
    if (rtr.has(Owed.REVOKED) && stored != null && isHostOf(entry, stored, rtr.target())) {
      forgive(debtsTo(entry, row, stored).stream().filter(owed -> !owed.kind().isRtr()).toList());
      clear(entry, row);
    }
  }

  List<Owed> rtrs(int row) {
    return state.notices.of(state.subscribers.imsi(row)).stream()
        .filter(owed -> owed.kind().isForScscf() && owed.kind().isRtr())
        .toList();
  }

  /** Call it after a change to the catalogue. */
  public void beginSweep(Applying entry) {
    if (entry.since(V10) && state.table.size() > 0) {
      // A PPR that is owed already may carry the change ahead of the sweep, and of its undoing.
      state.notices.forEachOwed(
          Owed.Kind.PUSH,
          imsi -> {
            int row = state.subscribers.find(imsi);
            if (row != SubscriberTable.NO_ROW && state.table.scscf(row) != null) {
              state.table.noteService(row, 0);
            }
          });
    }
    if (entry.since(V8) && state.subscriptions.haveBeenUsed()) {
      // A server may have subscribed to a user whom no S-CSCF has had.
      state.table.rows.growTo(state.subscribers.size());
    }
    if (entry.since(V8) && !isSweeping()) {
      sweepRow = 0;
    }
    // New rows would use a count up. So a sweep goes on to the last row, and then once over them
    // all.
    unsweptRows = entry.since(V8) && sweepRow > 0 ? Integer.MAX_VALUE : state.table.size();
  }

  public boolean isSweeping() {
    return unsweptRows > 0;
  }

  public void sweep(Applying entry) {
    int told = 0;
    for (int seen = 0; seen < SWEEP_ROWS && told < SWEEP_NOTICES && isSweeping(); seen++) {
      boolean outdated = review(entry, sweepRow);
      boolean ended = entry.since(V8) && state.repository.endUnserved(entry, sweepRow);
      told += outdated || ended ? 1 : 0;
      sweepRow = (sweepRow + 1) % state.table.size();
      unsweptRows--;
      if (entry.since(V8) && sweepRow == 0) {
        unsweptRows = Math.min(unsweptRows, state.table.size());
      }
    }
  }

  /** What to send for a notice of Cx that is still owed. */
  public Notice notice(Owed owed) {
    ImsIdentities known = state.table.identities(owed.imsi(), owed.topic());
    int row = state.subscribers.find(owed.imsi());
    ImsProfile profile = state.profileOf(row);
    // The number's next SIM may have registered. The temporary identity stands for the old one's
    // set.
    ImsIdentities named =
        keepsNumber(row, known.msisdn())
            ? known
            : new ImsIdentities(known.imsi(), Digits.NONE, known.domains());
    if (owed.kind() == Owed.Kind.REPLACEMENT) {
      return new Notice.Termination(named, Reason.NEW_SERVER_ASSIGNED);
    }
    if (owed.kind() == Owed.Kind.TERMINATION || profile == null) {
      return new Notice.Termination(named, Reason.PERMANENT_TERMINATION);
    }
    return owed.kind() == Owed.Kind.PUSH && profile.identities().equals(known)
        ? new Notice.Push(profile)
        : new Notice.Termination(named, Reason.SERVER_CHANGE);
  }

  /** An RTR as a backup holds it. */
  Debt debtOf(Owed rtr) {
    return new Debt(
        rtr.target(),
        ScscfDebts.outlastsRegistration(rtr)
            ? Debt.Cause.REFUSED_TERMINATION
            : Objects.requireNonNull(CAUSES.get(rtr.kind())),
        state.table.identities(rtr.imsi(), rtr.topic()).domains());
  }

  /** The number may have passed on, so the RTR names only the identities of the IMSI. */
  public Answer renew(Applying entry, long imsi, Debt rtr) {
    int row = state.subscribers.findOrAdd(imsi);
    Scscf serving = state.table.scscf(row);
    boolean refused = rtr.cause() == Debt.Cause.REFUSED_TERMINATION;
    if (!refused && serving != null && isHostOf(entry, serving, rtr.peer())) {
      return Answer.DONE;
    }
    if (!state.table.hasRoomFor(rtr.domains())) {
      return Refusal.BUSY.answer();
    }
    state.table.rows.growTo(row + 1); // A table with no rows saves no domains.
    if (refused) {
      state.notices.scscfs.renewRefused(
          entry, imsi, Owed.Kind.TERMINATION, rtr.peer(), state.table.topicOf(rtr.domains()));
      return Answer.DONE;
    }
    state.notices.oweInIms(
        imsi,
        CAUSES.keySet().stream()
            .filter(kind -> CAUSES.get(kind) == rtr.cause())
            .findAny()
            .orElseThrow(),
        rtr.peer(),
        state.table.topicOf(rtr.domains()),
        Carrier.of(Carrier.ANY_ROUTE, entry.site()),
        0,
        Withdrawn.NOTHING);
    return Answer.DONE;
  }

  public Answer renewPush(Applying entry, long imsi, Host scscf) {
    int row = state.subscribers.find(imsi);
    Scscf serving = row == SubscriberTable.NO_ROW ? null : state.table.scscf(row);
    if (serving != null && isHostOf(entry, serving, scscf)) {
      owe(entry, row, Owed.Kind.PUSH);
    }
    return Answer.DONE;
  }

  boolean isStored(int row, Scscf scscf) {
    Scscf stored = state.table.scscf(row);
    return stored != null && stored.hasNameOf(scscf);
  }

  private boolean keepsNumber(int row, long msisdn) {
    return row != SubscriberTable.NO_ROW
        && state.subscribers.msisdn(row) == msisdn
        && state.eps.statusOf(row) != SimStatus.SWAPPING;
  }

  /** Whether an RTR keeps the S-CSCF from taking the subscriber now. If so, that is hurried. */
  boolean holdBack(Applying entry, int row, Scscf scscf, long route) {
    long imsi = state.subscribers.imsi(row);
    if (!entry.since(V8)) {
      return state.notices.holdsBackServer(imsi, NoticeApplication.CX, scscf.host().key());
    }
    long carrier = route == ScscfDebts.NO_SAA ? route : Carrier.of(route, entry.site());
    readdressRtrs(entry, row, scscf);
    for (Owed owed : debtsTo(entry, row, scscf)) {
      if (state.notices.scscfs.holdsBack(
          imsi, NoticeApplication.CX, owed.target()::equals, carrier)) {
        state.notices.scscfs.await(entry, imsi, owed.target().key());
      }
    }
    return state.notices.scscfs.holdsBack(
        imsi, NoticeApplication.CX, host -> isHostOf(entry, scscf, host), carrier);
  }

  /** The host that asks is alive, and the one that had the subscriber may never return. */
  private void readdressRtrs(Applying entry, int row, Scscf asking) {
    for (Owed owed : debtsToOtherHosts(entry, row, asking)) {
      if ((owed.kind() == Owed.Kind.TERMINATION || owed.kind() == Owed.Kind.SERVER_CHANGE)
          && state.notices.scscfs.readdress(entry, owed, asking.host())) {
        state.table.noteBeside(new Scscf(asking.name(), owed.target()), asking);
      }
    }
  }

  /**
   * Whether the S-CSCF may still hold a profile that it was to drop, and that has changed since, or
   * another of its hosts is owed a PPR.
   */
  boolean hasMissedService(Applying entry, int row, Scscf scscf) {
    for (Owed owed : debtsTo(entry, row, scscf)) {
      // One that has taken the next SIM has had each PPR since, and most suspects hold nothing.
      if (ScscfDebts.outlastsRegistration(owed) ? isStored(row, scscf) : owed.has(Owed.UNSURE)) {
        continue;
      }
      if (owed.kind().isRtr()
          ? !owed.withdrawn().isService(state.serviceFingerprint(row))
          : owed.target().key() != scscf.host().key()) {
        return true;
      }
    }
    return false;
  }

  /**
   * TS 29.228 8.1.1. An S-CSCF that has the subscriber back must not hear that it was replaced.
   * Returns whether it may hold a profile already.
   */
  boolean beforeAssignment(Applying entry, int row, Scscf next) {
    for (Owed owed : debtsTo(entry, row, next)) {
      if (ScscfDebts.outlastsRegistration(owed)) {
        state.notices.scscfs.keep(entry, owed, ImsTable.withoutNumber(owed.topic()));
      }
    }
    Scscf stored = state.table.scscf(row);
    if (stored != null
        && (stored.host().key() == next.host().key()
            || (entry.since(V8) && stored.hasNameOf(next)))) {
      forgive(debtsToOtherHosts(entry, row, next));
      return state.table.mayHaveProfile(row);
    }
    owe(entry, row, Owed.Kind.REPLACEMENT);
    return forgive(entry, row, next);
  }

  void terminate(Applying entry, int row, Owed.Kind why) {
    owe(entry, row, why);
    clear(entry, row);
  }

  /** The S-CSCF has given the subscriber up, and needs no profile any more. */
  void release(Applying entry, int row) {
    Scscf stored = state.table.scscf(row);
    if (stored != null) {
      forgive(entry, row, stored);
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
  void owe(Applying entry, int row, Owed.Kind kind) {
    ImsTable table = state.table;
    Scscf scscf = table.scscf(row);
    if (scscf != null && table.mayHaveProfile(row)) {
      state.notices.oweInIms(
          state.subscribers.imsi(row),
          kind,
          scscf.host(),
          table.topic(row),
          table.carrier(row),
          table.answerIndex(row),
          entry.since(V8) && kind.isRtr() ? knownService(row) : Withdrawn.NOTHING);
    }
  }

  private Withdrawn knownService(int row) {
    return state.notices.of(state.subscribers.imsi(row)).stream()
            .anyMatch(owed -> owed.kind() == Owed.Kind.PUSH)
        ? Withdrawn.NOTHING
        : Withdrawn.service(state.table.knownService(row));
  }

  /** Returns whether anything was owed. */
  private boolean forgive(Applying entry, int row, Scscf scscf) {
    return forgive(debtsTo(entry, row, scscf));
  }

  private boolean forgive(List<Owed> debts) {
    for (Owed owed : debts) {
      if (!ScscfDebts.outlastsRegistration(owed)) {
        state.notices.remove(owed.imsi(), owed.id());
      }
    }
    return !debts.isEmpty();
  }

  private List<Owed> debtsToOtherHosts(Applying entry, int row, Scscf scscf) {
    List<Owed> debts = debtsTo(entry, row, scscf);
    return debts.isEmpty()
        ? debts
        : debts.stream().filter(owed -> owed.target().key() != scscf.host().key()).toList();
  }

  private List<Owed> debtsTo(Applying entry, int row, Scscf scscf) {
    List<Owed> all = state.notices.of(state.subscribers.imsi(row));
    return all.isEmpty()
        ? all
        : all.stream()
            .filter(owed -> owed.kind().isForScscf())
            .filter(owed -> isHostOf(entry, scscf, owed.target()))
            .toList();
  }

  /** One S-CSCF may have several Diameter hosts. */
  private boolean isHostOf(Applying entry, Scscf scscf, Host host) {
    return host.key() == scscf.host().key()
        || (entry.since(V8) && state.table.knows(new Scscf(scscf.name(), host)));
  }
}
