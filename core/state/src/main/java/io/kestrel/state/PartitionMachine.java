package io.kestrel.state;

import static io.kestrel.codec.Level.V6;
import static io.kestrel.state.entry.Command.RecoverLane.NO_ID;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.FatalException;
import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;
import io.kestrel.raft.StateMachine;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.Dating;
import io.kestrel.state.entry.EntryTimes;
import io.kestrel.state.entry.UlrEntry;
import io.kestrel.state.eps.EpsChanges;
import io.kestrel.state.ims.ImsPart;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.table.ShardTables;
import io.kestrel.state.table.SubscriberTable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Applies the log's commands to a partition's state. */
public final class PartitionMachine implements StateMachine<Answer> {
  private static final int MAX_EARLIER_WALKS = 0xffff;

  private final ShardTables tables;
  private final Dating dating;
  private final OwedNotices.Listener listener;
  private final Applying entry = new Applying();
  private final UlrEntry ulr;
  private PartitionState state;
  private Predicate<PartitionState> admission = _ -> true;
  private boolean beginsLevel9;
  private int expectedUlrs;

  public PartitionMachine(ShardTables tables, Dating dating, OwedNotices.Listener listener) {
    this.tables = tables;
    this.dating = dating;
    ulr = tables.ulr;
    this.listener = listener;
    entry.setAside = imsi -> state.isSetAside(imsi);
    state = begun(new PartitionState(tables, listener));
  }

  /** The state as of the last applied entry. A snapshot can replace it, so do not keep it. */
  public PartitionState state() {
    return state;
  }

  /** A state that the owner has sent takes the place of this one only if it passes the test. */
  public void admitStates(Predicate<PartitionState> test) {
    admission = test;
  }

  public void close() {
    state.close();
  }

  @Override
  public void order(byte[] bytes, int commandOffset, long bornNanos) {
    dating.stamp(bytes, commandOffset, bornNanos);
  }

  @Override
  public void expect(Decoder command) {
    EntryTimes.skip(command);
    if (Entries.takeMarkOfUlr(command, state.level)) {
      long imsi = UlrEntry.imsiOf(command);
      state.subscribers.expectUlr(imsi, tables.lookahead);
      state.notices.table.expect(imsi, tables.lookahead);
      state.eps.registrations.expectUlrs(++expectedUlrs);
    } else if (Entries.takeHeadOfCall(command)) {
      expectChange(command);
    }
  }

  private void expectChange(Decoder change) {
    int start = change.position();
    long imsi = EpsChanges.imsiIn(change);
    if (imsi != Digits.NONE) {
      state.subscribers.expectSrr(imsi, tables.lookahead);
      return;
    }
    change.rewind(start);
    imsi = ImsPart.imsiIn(change);
    if (imsi != Digits.NONE) {
      state.ims.expect(imsi, tables.lookahead);
    }
  }

  @Override
  public Answer apply(long index, Decoder in) {
    Answer refusal = state.hasQuarantine ? intercept(index, in) : null;
    if (refusal != null) {
      return refusal;
    }
    Command command = read(index, in);
    trip(command, false);
    state.subscribers.beginEntry(entry);
    state.notices.beginEntry(entry);
    Answer result = command == null ? applyUlr() : apply(command);
    state.notices.endEntry(entry);
    trip(command, true);
    return result;
  }

  @Override
  public void onApplied() {
    listener.onApplied();
  }

  /** Has the next entry, and its subscriber's up to the verdict, kept instead of applied. */
  public void setAside(Command.SetAside verdict, Command faulty) {
    state.quarantine.open(verdict, faulty);
    state.hasQuarantine = true;
  }

  /** Gives its own state to the other machine, to be closed with that. */
  public void takeStateOf(PartitionMachine other) {
    PartitionState sound = other.state;
    other.state = state;
    state = begun(sound);
    state.notices.setListener(listener);
    listener.onReplaced();
  }

  private @Nullable Answer intercept(long index, Decoder in) {
    int start = in.position();
    EntryTimes.skip(in);
    long key = Entries.takeMarkOfUlr(in, state.level) ? UlrEntry.imsiOf(in) : Digits.NONE;
    in.rewind(start);
    return state.quarantine.intercept(index, in, key, state.eps.ulrs);
  }

  private void trip(@Nullable Command command, boolean applied) {
    if (tables.tripwire != null) {
      tables.tripwire.cross(
          entry.index(), command == null ? new Command.Register(ulr) : command, applied);
    }
  }

  private Answer resume(Command.Resume order) {
    Answer answer =
        state.quarantine.resume(
            entry,
            order,
            state.epochs,
            kept -> {
              trip(kept, false);
              Answer result = execute(kept);
              trip(kept, true);
              return result;
            });
    state.hasQuarantine = state.quarantine.size() > 0;
    return answer;
  }

  private Answer applyUlr() {
    expectedUlrs = 0;
    prepare(ulr.retransmitted);
    return state.eps.ulrs.register(entry, ulr);
  }

  private Answer apply(Command command) {
    if (beginsLevel9) {
      state.notices.table.makeCancelsOverdue();
      state.eps.messageWaiting.holdEarlierAbsences(entry);
    }
    prepare(command.hasOwnDate());
    return execute(command);
  }

  private void prepare(boolean hasOwnDate) {
    state.eps.registrations.detachUnheeded(entry);
    dating.learn(entry, hasOwnDate);
  }

  private Answer execute(Command command) {
    switch (command) {
      case Command.Call call -> {
        return Stamps.apply(state, entry, call.request(), dating);
      }
      case Command.Register register -> {
        return state.eps.ulrs.register(entry, register.ulr());
      }
      case Command.Overtaken late -> {
        return state.eps.ulrs.updateOvertaken(entry, UlrEntry.of(late.site(), late.request()));
      }
      case Command.Walk walk -> {
        return walk(walk);
      }
      case Command.Settle settle -> {
        state.notices.settle(entry, settle.batch());
        state.eps.registrations.detachUnheeded(entry);
        if (state.endsHolds()) {
          state.eps.messageWaiting.endHolds(entry);
        }
      }
      case Command.Disown disown ->
          state.notices.disown(entry, disown.afterIndex(), disown.lastIndex());
      case Command.EndDebts debts ->
          debts.notices().forEach(one -> state.notices.remove(one.imsi(), one.id()));
      case Command.RaiseOffset raise -> {
        int row = state.subscribers.findOrAdd(raise.imsi());
        state.subscribers.raiseOffset(entry, row, state.epochs.offsetFor(raise.seq()));
        state.subscribers.journal.touch(entry, row);
      }
      case Command.ReportEpoch report -> state.epochs.report(report);
      case Command.ReportInds(int site, byte[] report) ->
          state.givenInds.note(site, report, state.subscribers.size(), tables.lookahead);
      case Command.CoverWaiver cover ->
          coverLoss(NO_ID, () -> state.epochs.coverWaiver(cover.waiver()));
      case Command.CoverLoss _ -> coverLoss(NO_ID, state.epochs::coverShownLoss);
      case Command.RecoverLane lane -> {
        coverLoss(lane.id(), () -> state.epochs.recover(entry, lane));
        endMove(lane.site());
      }
      case Command.Halted _, Command.Retry _ -> {}
      case Command.Withhold(long imsi) -> state.quarantine.withhold(entry.index(), imsi);
      case Command.SetAside verdict -> state.quarantine.onVerdict(entry, verdict, state.epochs);
      case Command.Resume order -> {
        return resume(order);
      }
      case Command.ReportDigest report -> state.comparisons.note(report);
      case Command.Bury bury -> bury.imsis().forEach(imsi -> state.bury(entry, imsi));
      case Command.Sweep _ -> state.sweep(entry);
      case Command.BeginMove move ->
          state.movingSite =
              state.movingSite == PartitionState.NO_SITE ? move.site() : state.movingSite;
      case Command.EndMove move -> endMove(move.site());
    }
    return Answer.DONE;
  }

  @Override
  public Source snapshot() {
    return new Snapshot(state, tables);
  }

  @Override
  public Sink restore() {
    PartitionState fresh = new PartitionState(tables, listener);
    return new Sink() {
      @Override
      public void accept(Decoder chunk) {
        CommonChunks.load(fresh, chunk);
      }

      @Override
      public Source snapshot() {
        return new Snapshot(fresh, tables);
      }

      @Override
      public boolean isAdmitted() {
        return admission.test(fresh);
      }

      @Override
      public void install() {
        state.close();
        state = begun(fresh);
        listener.onReplaced();
      }

      @Override
      public void abort() {
        fresh.close();
      }
    };
  }

  private PartitionState begun(PartitionState fresh) {
    fresh.writeStamps.begin(dating.nowNanos());
    fresh.claimStamps.begin(dating.nowNanos());
    return fresh;
  }

  /**
   * Returns null for a ULR that lies in {@link #ulr}. A link survives a malformed message, but a
   * replica must not go on past an entry that it cannot read.
   */
  private @Nullable Command read(long index, Decoder in) {
    try {
      Level ordered = EntryTimes.read(in, entry);
      if (state.level.atLeast(Level.V8) && Entries.takeMarkOfUlr(in, state.level)) {
        entry.begin(index, ulr.read(in, state.level).site, state.level);
        return null;
      }
      return readCommand(index, in, ordered);
    } catch (MalformedException unreadable) {
      throw new FatalException("this version cannot read log entry " + index, unreadable);
    }
  }

  private Command readCommand(long index, Decoder in, Level ordered) {
    Level written = Entries.readLevel(in);
    Command command = Entries.read(in, written);
    if (written.atLeast(Level.V8) && !state.level.atLeast(Level.V8)) {
      state.eps.registrations.markReplacedSims();
    }
    beginsLevel9 = written.atLeast(Level.V9) && !state.level.atLeast(Level.V9);
    if (beginsLevel9) {
      state.eps.intents.adoptReservations();
    }
    if (written.atLeast(Level.V10) && !state.level.atLeast(Level.V10)) {
      state.serving.beginLevel10();
    }
    if (written.atLeast(state.level)) {
      state.level = written;
    }
    entry.begin(index, command.site(), state.level.atLeast(Level.V7) ? state.level : ordered);
    return command;
  }

  private Answer walk(Command.Walk walk) {
    coverLoss(NO_ID, () -> state.epochs.coverWaiver(walk.waiver()));
    int most = entry.since(V6) ? SubscriberTable.MAX_WALKS : MAX_EARLIER_WALKS;
    int row = state.subscribers.find(walk.imsi());
    if (row == SubscriberTable.NO_ROW || state.subscribers.walks(row) + walk.vectors() > most) {
      return Refusal.VECTORS_UNAVAILABLE.answer();
    }
    state.subscribers.setWalks(row, state.subscribers.walks(row) + walk.vectors());
    return Answer.DONE;
  }

  /** Runs what may find that changes were lost. If it does, numbers may have lost their claims. */
  private void coverLoss(long recoveryId, Runnable mayCover) {
    long before = state.epochs.surcharge().totalSeqs();
    state.eps.passLostVersions(entry, mayCover);
    if (entry.since(Level.V7) && state.epochs.hasJumpedFrom(before)) {
      // A loss sets the index back, but never the count of waivers, which lies in the upper bits.
      state.numbers.beginDoubt(state.epochs.coveredWaiver + entry.index());
      state.subscribers.journal.onLoss(state.numbers.doubt() + recoveryId);
      if (entry.since(Level.V8)) {
        state.tokens = state.tokens.afterLoss();
      }
    }
  }

  private void endMove(int site) {
    if (state.movingSite == site) {
      state.movingSite = PartitionState.NO_SITE;
    }
  }
}
