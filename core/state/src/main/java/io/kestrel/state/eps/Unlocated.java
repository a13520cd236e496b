package io.kestrel.state.eps;

import static io.kestrel.codec.Level.V10;
import static io.kestrel.codec.Level.V6;
import static io.kestrel.codec.Level.V8;
import static io.kestrel.codec.Level.V9;
import static io.kestrel.state.eps.RowSets.put;
import static io.kestrel.state.eps.RowSets.rowsIn;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Uncancelled;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.table.Graves;
import io.kestrel.state.table.ShardTables;
import io.kestrel.state.table.SubscriberTable.Flag;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The subscribers whose registration was lost, as in a restore, and the MMEs that may still serve
 * them. A Reset does not mend that: an MME may refuse it, and otherwise waits for the phone's next
 * radio contact (TS 29.272 5.2.4.1.2). So such a subscriber is cancelled at all these MMEs, which
 * answer with success if they do not know it (5.2.1.2.2).
 */
final class Unlocated {
  static final int MAX_NOTICES = OwedNotices.MAX_FOR_SUSPECTS;

  static final int PERHAPS_ROUTED_CHUNK = 49;

  private static final int MAX_RANGES = 1024;

  // The marks that a grave keeps.
  private static final int UNHEARD = 1;
  private static final int REVOKED = 1 << 1;
  private static final int RETIRED = 1 << 2;

  private final EpsPart state;
  private final Map<Long, Host> mmes = new TreeMap<>();

  /** Whose registrations may be lost: everyone's, or those of these ranges. */
  private boolean everyone;

  private final Set<ImsiRange> ranges = new LinkedHashSet<>();

  /** The rows that were cut off meanwhile, of which an MME that is named later must hear too. */
  private BitSet cutOff = new BitSet();

  /**
   * The rows that were cut off with no registration and no suspicion, as before a range's Reset.
   */
  private BitSet unheard = new BitSet();

  /**
   * Of both, those whose SIM is to lose its service whatever the record says now. A ULR does not
   * say which SIM it is for, so it excuses no MME from hearing of these.
   */
  private BitSet revoked = new BitSet();

  /** The rows whose SIM was replaced or deleted, until the next ULR. */
  private BitSet retired = new BitSet();

  /** The rows that another HSS has had, until the Reset of their range. */
  private BitSet routed = new BitSet();

  /** The rows of a backup that had some of those, until the Reset that follows its restore. */
  private BitSet perhapsRouted = new BitSet();

  /** The rows whose last ULR came before a loss, which may have taken a later one. */
  private BitSet doubted = new BitSet();

  /**
   * The rows that were cut off unheard while their range was ours, and have not gone back since.
   */
  private BitSet unreleased = new BitSet();

  /** Before format 6, later rows counted as added after the loss. */
  private int rows;

  Unlocated(EpsPart state) {
    this.state = state;
  }

  /** From now on, these MMEs may serve any subscriber of the ranges that has not registered. */
  Answer suspect(Applying entry, Maintenance.Suspect suspect) {
    List<Host> more = suspect.mmes();
    if (entry.since(V9) && more.contains(Uncancelled.OF_FORMER_HSS)) {
      exhume(_ -> true);
      change(perhapsRouted, () -> markAll(perhapsRouted));
      return Answer.DONE;
    }
    if (mmes.size() + more.stream().filter(mme -> !mmes.containsKey(mme.key())).count()
        > ShardTables.MAX_MMES) {
      return Refusal.CONFLICT.answer();
    }
    ranges.addAll(suspect.ranges());
    rows = state.subscribers.size();
    // An earlier entry must leave what a snapshot of its release is read as.
    everyone |=
        entry.since(V6) ? suspect.ranges().isEmpty() || ranges.size() > MAX_RANGES : rows > 0;
    if (everyone) {
      ranges.clear();
    }
    for (Host mme : more) {
      if (!list(mme, entry)) {
        return Refusal.BUSY.answer();
      }
    }
    endWait(
        perhapsRouted,
        row ->
            suspect.ranges().isEmpty()
                || ImsiRange.anyHas(suspect.ranges(), state.subscribers.imsi(row)));
    return cancelUnheard(entry, suspect);
  }

  boolean awaitsReset(int row) {
    return routed.get(row);
  }

  /** In a backup, one row stands for all that another HSS may have attached. */
  boolean isFirstToAwaitAReset(int row) {
    return state.records.isAt(V9) && (isFirst(routed, row) || isFirst(perhapsRouted, row));
  }

  private static boolean isFirst(BitSet rows, int row) {
    return rows.get(row) && rows.previousSetBit(row - 1) < 0;
  }

  private void endWait(BitSet awaiting, IntPredicate isReset) {
    change(
        awaiting,
        () -> IntStream.of(awaiting.stream().filter(isReset).toArray()).forEach(awaiting::clear));
  }

  /** Keeps {@link #isFirstToAwaitAReset} current for the backup's follower. */
  private void change(BitSet awaiting, Runnable change) {
    int before = awaiting.nextSetBit(0);
    change.run();
    int after = awaiting.nextSetBit(0);
    if (before != after && state.records.isAt(V9)) {
      IntStream.of(before, after).filter(row -> row >= 0).forEach(state.subscribers::touch);
    }
  }

  /** Changes were lost, so any phone may be at any MME. The next Reset names them. */
  void onLoss() {
    everyone = true;
    ranges.clear();
    markAll(doubted);
  }

  /** Before level 10, a migration concerned only MMEs. */
  boolean covers(int row) {
    return everyone
        || (!ranges.isEmpty()
            && state.records.isAt(V10)
            && ImsiRange.anyHas(ranges, state.subscribers.imsi(row)));
  }

  boolean coversAny() {
    return everyone || !ranges.isEmpty();
  }

  /** An AMF has registered the phone, which says nothing of where its last ULR was. */
  void onNewSim(int row) {
    retired.clear(row);
  }

  void onUlr(int row) {
    doubted.clear(row);
    retired.clear(row);
  }

  /** Whether we know of the row's last ULR. */
  boolean isLocated(int row) {
    return state.registrations.hasRegistered(row) && !doubted.get(row);
  }

  /**
   * The first ULR for a revoked row lists its MME, and the one at which another HSS last saw a
   * retired SIM. Their withdrawals then hold it back. Returns false if there is no room for that,
   * or if only the Reset of its range can find the retired SIM's MME.
   *
   * @param mme null for an AMF's registration
   */
  boolean tellBeforeUlr(int row, Applying entry, @Nullable Host mme) {
    // A SIM that no other HSS has had is attached nowhere, unless we have lost track of it.
    if (!revoked.get(row)
        || isLocated(row)
        || !(cutOff.get(row) || routed.get(row) || hidesOldSim(row))) {
      return true;
    }
    LastMmes.Place last = retired.get(row) ? state.lastMmes.of(state.subscribers.imsi(row)) : null;
    boolean awaitsItsMmes = mmes.isEmpty() || !isUnlocated(row, entry) || perhapsRouted.get(row);
    if (last == null && hidesOldSim(row) && awaitsItsMmes) {
      return false;
    }
    return (cutOff.get(row) || cancelEverywhere(row, entry))
        && (mme == null || listIfItFits(mme, entry))
        && (last == null || listIfItFits(last.mme(), entry));
  }

  /**
   * Whether another HSS may have attached a SIM that was then retired here, and no MME was told.
   */
  private boolean hidesOldSim(int row) {
    return state.records.isAt(V9)
        && revoked.get(row)
        && retired.get(row)
        && ((perhapsRouted.get(row) && !isLocated(row))
            || (unheard.get(row)
                && (routed.get(row) || state.lastMmes.of(state.subscribers.imsi(row)) != null)));
  }

  /** That may change {@link #hidesOldSim}, which a backup holds. */
  void onLastMmeChanged(long imsi) {
    int row = state.subscribers.index.find(imsi);
    if (row >= 0 && revoked.get(row) && retired.get(row) && state.records.isAt(V10)) {
      state.subscribers.touch(row);
    }
  }

  private boolean listIfItFits(Host mme, Applying entry) {
    return mmes.containsKey(mme.key()) || (mmes.size() < ShardTables.MAX_MMES && list(mme, entry));
  }

  /** Returns false if too many notices are owed to tell the MME what it has missed. */
  private boolean list(Host mme, Applying entry) {
    if (!mmes.containsKey(mme.key())) {
      int[] untold = cutOff.stream().filter(row -> revoked.get(row) || !isLocated(row)).toArray();
      if (untold.length > 0 && state.notices.size() >= MAX_NOTICES) {
        return false;
      }
      for (int row : untold) {
        tell(mme, row, entry);
      }
    }
    mmes.put(mme.key(), mme);
    return true;
  }

  /** A range is ours before its Reset, while its phones are still attached by the old HSS. */
  private Answer cancelUnheard(Applying entry, Maintenance.Suspect reset) {
    Graves graves = state.subscribers.graves;
    if (!reset.ranges().isEmpty()) {
      exhume(grave ->
          (graves.marks(grave) & UNHEARD) != 0
              && ImsiRange.anyHas(reset.ranges(), graves.imsi(grave)));
    }
    for (int row = unheard.nextSetBit(0); row >= 0; row = unheard.nextSetBit(row + 1)) {
      if (takesOver(reset, row)) {
        if (state.registrations.hasRegistered(row)
            || !(revoked.get(row) || isOutOfService(row) || isRestricted(row, entry))) {
          mark(revoked, row, false);
          mark(unheard, row, false);
        } else if (!cancelEverywhere(row, entry)) {
          return Refusal.BUSY.answer();
        }
      }
    }
    if (entry.since(V10) && !state.nodes.onTakenOver(entry, row -> takesOver(reset, row))) {
      return Refusal.BUSY.answer();
    }
    endWait(routed, row -> takesOver(reset, row));
    return Answer.DONE;
  }

  private boolean takesOver(Maintenance.Suspect reset, int row) {
    long imsi = state.subscribers.imsi(row);
    return ImsiRange.anyHas(reset.ranges(), imsi) && !ImsiRange.anyHas(reset.routed(), imsi);
  }

  private boolean cancelEverywhere(int row, Applying entry) {
    if (!mmes.isEmpty() && state.notices.size() >= MAX_NOTICES) {
      return false;
    }
    mark(unheard, row, false);
    cutOff.set(row);
    state.nodes.onCutOffDue(entry, row, revoked.get(row));
    return true;
  }

  void tellAll(int row, Applying entry) {
    mmes().forEach(mme -> tell(mme, row, entry));
  }

  private boolean isOutOfService(int row) {
    return state.subscribers.has(row, Flag.BARRED) || !state.subscribers.has(row, Flag.PROVISIONED);
  }

  /**
   * Whether a cut-off that is no bar may still hold. A swapped SIM, or one in stock, has no APN.
   */
  private boolean isRestricted(int row, Applying entry) {
    return entry.since(V8) && isRestricted(row);
  }

  private boolean isRestricted(int row) {
    return state.profileOf(row).apns().isEmpty()
        || !state.profileOf(row).roamingRule().equals("true");
  }

  /** A registration that was acknowledged stays, so its own MME is not told. */
  private void tell(Host mme, int row, Applying entry) {
    ServingNode serving = state.registrations.mme(row);
    long imsi = state.subscribers.imsi(row);
    if (state.registrations.hasRegistered(row)
        && ((serving != null && serving.host().key() == mme.key())
            || state.notices.isOwedToMme(imsi, mme.key()))) {
      return;
    }
    state.registrations.withdrawAt(row, entry, mme);
    if (revoked.get(row)) {
      state.notices.insist(imsi, mme.key());
    }
  }

  /** Call it once the row is cut off. */
  void revoke(int row, Applying entry) {
    if (entry.since(V6) && !isLocated(row)) {
      mark(revoked, row, true);
      state.notices.insistOnAll(state.subscribers.imsi(row), false);
    }
  }

  /** The SIM is gone for good, so the next one waits for every MME that may have it. */
  void retire(int row) {
    mark(retired, row, state.registrations.mme(row) == null);
  }

  boolean isRetired(int row) {
    return retired.get(row);
  }

  /**
   * While another HSS has the row, a write only copies what that HSS has enforced itself.
   *
   * @param afresh whether the copy replaces all that we knew, our own revocation included
   */
  void onCopied(int row, boolean afresh) {
    change(routed, () -> routed.set(row));
    if (afresh && !cutOff.get(row)) {
      mark(revoked, row, false);
    }
  }

  Answer end() {
    mmes.clear();
    state.nodes.onAllFound();
    return Answer.DONE;
  }

  void endScope() {
    everyone = false;
    ranges.clear();
    cutOff.stream().forEach(row -> mark(revoked, row, false));
    cutOff.clear();
    doubted.clear();
    endWait(perhapsRouted, _ -> true);
    rows = 0;
  }

  /** Another HSS has this range. The MMEs stay, since its Reset may have to be repeated. */
  void endWithin(ImsiRange range) {
    if (ranges.removeIf(range::covers) && ranges.isEmpty()) {
      state.nodes.onAllFound();
    }
  }

  /** Another HSS has this row, so its phone may be served rightly until its range returns. */
  void acquit(int row, Applying entry) {
    if (isOutOfService(row)
        || (isRestricted(row, entry) && !state.registrations.withdrawalsOwed(row).isEmpty())) {
      mark(unheard, row, true);
    }
    boolean staysRevoked =
        entry.since(V8)
            && state.subscribers.has(row, Flag.PROVISIONED)
            && ((revoked.get(row) && !cutOff.get(row))
                || state.notices.of(state.subscribers.imsi(row)).stream()
                    .anyMatch(Owed::insistent));
    cutOff.clear(row);
    unreleased.clear(row);
    retired.set(row, staysRevoked && (retired.get(row) || state.registrations.hasRegistered(row)));
    onCopied(row, true);
    if (staysRevoked) {
      mark(unheard, row, true);
      mark(revoked, row, true);
    }
  }

  /**
   * The rows that another HSS may have attached, and that the Reset of their range would cancel.
   */
  IntStream awaitingReset() {
    return unheard.stream()
        .filter(row -> unreleased.get(row) && !state.registrations.hasRegistered(row))
        .filter(row -> revoked.get(row) || isOutOfService(row) || isRestricted(row));
  }

  void forget(long hostKey) {
    mmes.remove(hostKey);
  }

  Collection<Host> mmes() {
    return mmes.values();
  }

  /** Notes that a subscriber with no known MME is cut off, and returns the MMEs to tell. */
  Collection<Host> cutOff(int row, Applying entry) {
    if (!isUnlocated(row, entry)) {
      defer(row, entry);
      unreleased.set(row, entry.since(V8) && routed.get(row));
      return List.of();
    }
    mark(unheard, row, false);
    cutOff.set(row, entry.since(V6));
    return mmes();
  }

  /**
   * A new row may be a subscriber that was lost, whose phone is where it may no longer roam.
   * Returns false, and changes nothing, if too many notices are owed.
   */
  boolean cancelAbroad(int row, Applying entry) {
    if (!entry.since(V8) || state.epochs.surcharge().seqs() == 0 || !isUnlocated(row, entry)) {
      return true;
    }
    long imsi = state.subscribers.imsi(row);
    List<Host> abroad = mmes().stream().filter(mme -> Roaming.isForeign(mme, imsi)).toList();
    if (!abroad.isEmpty() && !hasRoomToCancel(row, entry)) {
      return false;
    }
    abroad.forEach(mme -> tell(mme, row, entry));
    return true;
  }

  /** Leaves a cut-off to the Reset of the row's range. */
  void defer(int row, Applying entry) {
    if (entry.since(V6) && !state.registrations.hasRegistered(row)) {
      mark(unheard, row, true);
    }
  }

  /** What stands for a deferred cut-off in a backup. */
  List<Host> deferred(int row) {
    if (hidesOldSim(row)) {
      return List.of(Uncancelled.REPLACED_AT_RESET);
    }
    return deferredBy(marksForGrave(row));
  }

  static List<Host> deferredBy(int marks) {
    return (marks & UNHEARD) != 0
        ? List.of((marks & REVOKED) != 0 ? Uncancelled.REVOKED_AT_RESET : Uncancelled.AT_RESET)
        : List.of();
  }

  /** The others end with a restore or a migration. */
  boolean marksFitAGrave(int row) {
    return !cutOff.get(row) && !routed.get(row) && !perhapsRouted.get(row) && !unreleased.get(row);
  }

  int marksForGrave(int row) {
    return (unheard.get(row) ? UNHEARD : 0)
        | (revoked.get(row) ? REVOKED : 0)
        | (retired.get(row) ? RETIRED : 0);
  }

  void vacate(int row) {
    onExhumed(row, 0);

    doubted.clear(row);
  }

  void onExhumed(int row, int marks) {
    unheard.set(row, (marks & UNHEARD) != 0);
    revoked.set(row, (marks & REVOKED) != 0);
    retired.set(row, (marks & RETIRED) != 0);
  }

  /** Gives rows back to the graves that a step of a migration concerns. */
  void exhume(IntPredicate concerned) {
    Graves graves = state.subscribers.graves;
    IntStream.range(0, graves.size())
        .filter(concerned)
        .forEach(grave -> state.subscribers.recall(graves.imsi(grave)));
  }

  private void markAll(BitSet marks) {
    marks.set(0, state.subscribers.size());
    marks.andNot(state.subscribers.vacant);
  }

  private void mark(BitSet backedUp, int row, boolean value) {
    if (backedUp.get(row) != value) {
      backedUp.set(row, value);
      state.subscribers.touch(row);
    }
  }

  boolean hasRoomToCancel(int row, Applying entry) {
    return (mmes.isEmpty() && state.otherCore == null)
        || !isUnlocated(row, entry)
        || state.notices.size() < MAX_NOTICES;
  }

  void save(Encoder out) {
    out.putInt(rows).putAll(mmes(), out::put);
  }

  void load(Decoder in) {
    rows = in.getInt();
    in.getAll(Host::decode).forEach(mme -> mmes.put(mme.key(), mme));
    everyone = rows > 0;
  }

  /** What format 6 added. */
  void saveScope(Encoder out) {
    out.putBoolean(everyone).putAll(ranges, out::put);
    for (BitSet set : List.of(cutOff, unheard, revoked, routed)) {
      put(set, out);
    }
  }

  void loadScope(Decoder in) {
    everyone = in.getBoolean();
    ranges.addAll(in.getAll(ImsiRange::decode));
    cutOff = rowsIn(in);
    unheard = rowsIn(in);
    revoked = rowsIn(in);
    routed = rowsIn(in);
  }

  boolean hasMarksOfFormat8() {
    return !doubted.isEmpty() || !unreleased.isEmpty() || !retired.isEmpty();
  }

  void saveMarksOfFormat8(Encoder out) {
    put(doubted, out);
    put(unreleased, out);
    put(retired, out);
  }

  void loadMarksOfFormat8(Decoder in) {
    doubted = rowsIn(in);
    unreleased = rowsIn(in);
    retired = rowsIn(in);
  }

  void saveMarksOfFormat9(Chunks chunks) {
    if (!perhapsRouted.isEmpty()) {
      chunks.add(PERHAPS_ROUTED_CHUNK, out -> put(perhapsRouted, out));
    }
  }

  void loadMarksOfFormat9(Decoder in) {
    perhapsRouted = rowsIn(in);
  }

  boolean isUnlocated(int row, Applying entry) {
    if (!entry.since(V6)) {
      return row < rows && state.subscribers.registeredIndex(row) == 0;
    }
    return isUnlocated(row);
  }

  boolean isUnlocated(int row) {
    return (everyone || ImsiRange.anyHas(ranges, state.subscribers.imsi(row))) && !isLocated(row);
  }
}
