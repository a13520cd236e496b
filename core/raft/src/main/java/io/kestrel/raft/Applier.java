package io.kestrel.raft;

import io.kestrel.codec.Level;

/**
 * Feeds committed entries to the machine, and tells their proposers.
 *
 * @param <R> the result of a command
 */
final class Applier<R> {
  /** A follower that is only slow gets more slack: sending it the state would slow it further. */
  private static final long LAG_FACTOR = 4;

  /** The same in bytes. A whole site's worth is then a quarter of a node's usual heap. */
  private static final long OVERSIZE_LAG_FACTOR = 16;

  /** The data of many more would be out of the cache again by its turn. */
  private static final long MOST_EXPECTED = 32;

  /** What a halted replica stores while the partition needs its disk: minutes of the storm. */
  private static final long HALTED_WINDOWS = 256;

  final StateMachine<R> machine;
  final Embargo embargo = new Embargo();
  private final Environment env;
  private final Pace pace;
  private final HardState hardState;
  private final Proposals<R> proposals;
  private final Workspace workspace;
  private long appliedIndex;
  private long appliedTerm;

  /** It applies no entry beyond this one. */
  private long limitIndex = Long.MAX_VALUE;

  private boolean inDoubt;

  Applier(
      Environment env,
      Pace pace,
      HardState hardState,
      StateMachine<R> machine,
      Proposals<R> proposals) {
    this.env = env;
    this.pace = pace;
    this.hardState = hardState;
    this.machine = machine;
    this.proposals = proposals;
    workspace = env.workspace();
  }

  long appliedIndex() {
    return appliedIndex;
  }

  long appliedTerm() {
    return appliedTerm;
  }

  Position position() {
    return new Position(appliedTerm, appliedIndex);
  }

  boolean hasWork() {
    return appliedIndex < lastApplicableIndex();
  }

  boolean isHalted() {
    return appliedIndex >= limitIndex;
  }

  /** Whether an entry has thrown, and may have left the machine's state half changed. */
  boolean isInDoubt() {
    return inDoubt;
  }

  /** Says that the state is sound, and how far it may go. */
  void limitTo(long lastIndex) {
    limitIndex = lastIndex;
    inDoubt = false;
    env.requestApply();
  }

  /**
   * Whether it has halted so long ago that it stores no more, and falls behind instead. Before
   * level 9, that is its only way to ask for the state.
   */
  boolean isBrimming() {
    if (!isHalted()) {
      return false;
    }
    long windows = env.othersCarryOn() && !env.level().atLeast(Level.V9) ? 1 : HALTED_WINDOWS;
    return hardState.log.lastIndex() - appliedIndex > windows * pace.windowEntries();
  }

  private long lastApplicableIndex() {
    return Math.min(hardState.settledIndex(), limitIndex);
  }

  void expectCommitted() {
    long lastIndex = Math.min(lastApplicableIndex(), appliedIndex + MOST_EXPECTED);
    if (lastIndex <= appliedIndex) {
      return;
    }
    int fetched = hardState.log.fetch(appliedIndex, lastIndex);
    int ours = 0;
    for (long index = appliedIndex + 1; index <= lastIndex; index++) {
      Entry entry = hardState.log.get(index, workspace.applied);
      if (entry.hasCommand()) {
        ours += proposals.isOurs(entry.proposalId()) ? 1 : 0;
        machine.expect(entry.command(workspace.command));
      }
    }
    workspace.fetched += fetched + proposals.fetch(ours);
  }

  /**
   * Applies what {@link #expectCommitted} has told of, and asks for a further round if more is
   * left.
   */
  void applyExpected() {
    long lastIndex = appliedIndex + MOST_EXPECTED;
    applyUpTo(lastIndex);
    if (appliedIndex == lastIndex && hasWork()) {
      env.requestApply();
    }
  }

  void applyCommitted() {
    applyUpTo(Long.MAX_VALUE);
  }

  private void applyUpTo(long lastIndex) {
    while (appliedIndex < lastIndex && hasWork()) {
      Entry entry = hardState.log.get(appliedIndex + 1, workspace.applied);
      if (entry.durableCommit() && appliedIndex >= hardState.durableCommitIndex()) {
        env.requestFlush();
        return;
      }
      appliedIndex++;
      if (entry.term() > appliedTerm) {
        appliedTerm = entry.term();
        proposals.onTermCommitted(appliedTerm);
      }
      if (entry.hasCommand()) {
        R result;
        try {
          result = machine.apply(appliedIndex, entry.command(workspace.command));
        } catch (RuntimeException | StackOverflowError fault) {
          halt(fault);
          return;
        }
        machine.onApplied();
        proposals.onApplied(entry.proposalId(), result);
      }
    }
  }

  private void halt(Throwable fault) {
    limitIndex = --appliedIndex;
    appliedTerm = hardState.log.termAt(appliedIndex);
    inDoubt = true;
    env.onHalted(fault);
  }

  /** Whether a follower that is in touch lags by more than the log usually keeps. */
  boolean isBeyondTheLog(long neededIndex) {
    return neededIndex < usualBaseIndex();
  }

  private long usualBaseIndex() {
    boolean tooLarge =
        hardState.log.oversizeBytes() > OVERSIZE_LAG_FACTOR * pace.retainedOversizeBytes();
    // A window's worth can commit in each round trip, and even a small state takes several.
    long lag = LAG_FACTOR * Math.max(pace.retainedEntries(), pace.windowEntries());
    return appliedIndex - (tooLarge ? 0 : lag);
  }

  /**
   * Drops applied entries that no one needs, and any beyond the bound for a lagging follower. That
   * bound holds only once the log has {@code keptBytes}.
   */
  void trim(long unneededIndex, long keptBytes) {
    EntryLog log = hardState.log;
    boolean kept = Math.max(log.shelf.bytes(), log.oversizeBytes()) < keptBytes;
    log.trimTo(Math.min(appliedIndex, Math.max(unneededIndex, kept ? 0 : usualBaseIndex())));
    log.shelf.giveBack(env.nowNanos());
  }

  void install(StateMachine.Sink state, Base base) {
    env.beforeInstalling();
    env.count(Environment.Event.STATE_INSTALLED);
    hardState.reset(base);
    onLoaded();
    state.install();
    limitTo(Long.MAX_VALUE);
    proposals.onHistorySkipped();
  }

  /** The machine now holds the state as of the log's base. */
  void onLoaded() {
    appliedIndex = hardState.log.baseIndex();
    appliedTerm = hardState.log.termAt(appliedIndex);
  }
}
