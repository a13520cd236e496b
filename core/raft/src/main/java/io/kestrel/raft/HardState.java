package io.kestrel.raft;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.codec.Invariant.check;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import java.util.Arrays;
import java.util.List;

/** What a replica keeps on disk, and how much of it has arrived there. */
final class HardState {
  static final int NOBODY = -1;

  /** Stands for a vote that a lost disk may have cast. */
  static final int FORGOTTEN = -2;

  private static final long NOT_WHOLE = 0;

  final EntryLog log = new EntryLog();
  final Suspension suspension = new Suspension();
  private final Environment env;
  private final Entry appended;
  private final long[] generations = new long[SITES];

  /** Rises whenever the term or a generation may have changed. */
  private int edition;

  private long term;
  private int votedFor = NOBODY;
  private boolean recoveryNote = true;

  /**
   * If the recovery is for a reboot alone, the generation under which the replica last served from
   * this disk. Each start takes a higher one, so those can pass a successor's.
   */
  private long servedGeneration = NOT_WHOLE;

  private long commitIndex;
  private long unanimousIndex;

  // Three stages of each: written to the open batch, sealed in the batch being flushed, durable.
  private long ballots;
  private long sealedBallots;
  private long durableBallots;
  private long sealedIndex;
  private long durableIndex;
  private long sealedCommitIndex;
  private long durableCommitIndex;

  HardState(Environment env) {
    this.env = env;
    appended = env.workspace().appended;
  }

  long term() {
    return term;
  }

  int edition() {
    return edition;
  }

  int votedFor() {
    return votedFor;
  }

  long generation(int site) {
    return generations[site];
  }

  List<Long> generations() {
    return Arrays.stream(generations).boxed().toList();
  }

  /** Whether a site's data was given up, and it has not come back. */
  boolean isWaived(int site) {
    return Generation.isWaiver(generations[site]);
  }

  /** The entries up to here are on this disk, and known to be committed. */
  long settledIndex() {
    return Math.min(commitIndex, durableIndex);
  }

  int uncountedSite() {
    return suspension.uncounted(settledIndex());
  }

  int excusedSite() {
    return suspension.excused(settledIndex());
  }

  boolean hasRecoveryNote() {
    return recoveryNote;
  }

  /** Whether it has all that its site has acknowledged, unless it is an image or is damaged. */
  boolean seemsWhole() {
    return !recoveryNote || servedGeneration != NOT_WHOLE;
  }

  /** On a follower, the entries up to here are committed as soon as its own disk has them. */
  long commitIndex() {
    return commitIndex;
  }

  /** Every site has had the entries up to here on disk. It is written with the next commit. */
  long unanimousIndex() {
    return unanimousIndex;
  }

  long durableIndex() {
    return durableIndex;
  }

  long durableCommitIndex() {
    return durableCommitIndex;
  }

  /** No message may leave while this is false. */
  boolean isBallotDurable() {
    return durableBallots == ballots;
  }

  void vote(long newTerm, int site) {
    check(
        newTerm > term || (newTerm == term && (votedFor == NOBODY || site == FORGOTTEN)),
        "one vote in a term");
    term = newTerm;
    votedFor = site;
    writeBallot();
  }

  void setGeneration(int site, long generation) {
    generations[site] = generation;
    writeBallot();
  }

  void setRecoveryNote(boolean noted) {
    if (!noted) {
      doubtDisk();
    }
    recoveryNote = noted;
    writeBallot();
  }

  long servedGeneration() {
    return servedGeneration;
  }

  /** Call it before the recovery begins. One that is already under way keeps its cause. */
  void noteReboot(int self) {
    if (!recoveryNote) {
      setServedGeneration(generations[self]);
    }
  }

  void doubtDisk() {
    setServedGeneration(NOT_WHOLE);
  }

  private void setServedGeneration(long generation) {
    if (generation != servedGeneration && env.level().atLeast(Level.V9)) {
      servedGeneration = generation;
      ballots++;
      env.write(new LogRecord.Rebooted(generation));
    }
  }

  void append(long index, Entry entry) {
    check(index > commitIndex, "a committed entry is never replaced");
    put(index, entry);
    sealedIndex = Math.min(sealedIndex, index - 1);
    durableIndex = Math.min(durableIndex, index - 1);
    entry.encode(LogRecord.Appended.begin(env.beginWrite(), index));
    env.endWrite();
  }

  /** Appends a proposal's entry, which is completed in the batch. The draft may be sent again. */
  void order(Entry draft, StateMachine<?> machine, long bornNanos) {
    long index = log.lastIndex() + 1;
    Encoder out = LogRecord.Appended.begin(env.beginWrite(), index);
    int start = out.size();
    draft.encode(out);
    appended.moveTo(out.array(), start).setTerm(term);
    appended.order(machine, bornNanos);
    put(index, appended);
    env.endWrite();
  }

  /** Takes an entry into memory alone, as a replay does. */
  void put(long index, Entry entry) {
    log.put(index, entry);
    suspension.onPut(index, entry.proposalId(), log.baseIndex());
  }

  void commit(long index) {
    check(index <= log.lastIndex(), "only an entry in the log is committed");
    commitIndex = Math.max(commitIndex, index);
  }

  void noteUnanimous(long index) {
    unanimousIndex = Math.max(unanimousIndex, Math.min(index, commitIndex));
  }

  void onSeal() {
    if (commitIndex > sealedCommitIndex) {
      LogRecord.Committed.write(env.beginWrite(), commitIndex, unanimousIndex);
      env.endWrite();
    }
    noteSealed();
  }

  void onFlushed() {
    durableBallots = sealedBallots;
    durableIndex = sealedIndex;
    durableCommitIndex = sealedCommitIndex;
  }

  /** Replaces the log by a state that is on disk. */
  void reset(Base base) {
    commitIndex = base.position().index();
    log.reset(base.position(), base.eraEnds());
    suspension.reset(commitIndex, base.suspendedSite());
    sealedIndex = commitIndex;
    durableIndex = commitIndex;
    sealedCommitIndex = commitIndex;
    durableCommitIndex = commitIndex;
  }

  void replay(LogRecord.Ballot ballot) {
    edition++;
    term = ballot.term();
    votedFor = ballot.votedFor();
    recoveryNote = ballot.recoveryNote();
    Arrays.setAll(generations, ballot.generations()::get);
  }

  void replay(LogRecord.Rebooted record) {
    servedGeneration = record.servedGeneration();
  }

  Base baseAt(long index) {
    return new Base(log.positionAt(index), suspension.at(index), log.eraEndsBefore(index));
  }

  /** Counts everything that was replayed as durable. */
  void onReplayed() {
    noteSealed();
    onFlushed();
  }

  /** Writes everything that a state as of {@code appliedIndex} does not hold. */
  void save(Encoder out, long appliedIndex) {
    saveHead(out, baseAt(appliedIndex), commitIndex);
    out.putInt((int) (log.lastIndex() - appliedIndex));
    for (long index = appliedIndex + 1; index <= log.lastIndex(); index++) {
      out.put(log.get(index));
    }
  }

  /** The same as it will be after a {@link #reset}. */
  void saveReplaced(Encoder out, Base base) {
    saveHead(out, base, base.position().index());
    out.putInt(0);
  }

  void load(Decoder in) {
    LogRecord head = LogRecord.decode(in);
    if (head instanceof LogRecord.Rebooted rebooted) {
      replay(rebooted);
      head = LogRecord.decode(in);
    }
    List<Position> eraEnds = List.of();
    if (head instanceof LogRecord.EraEnds eras) {
      eraEnds = eras.all();
      head = LogRecord.decode(in);
    }
    int suspendedSite = NOBODY;
    if (head instanceof LogRecord.Suspended suspended) {
      suspendedSite = suspended.site();
      head = LogRecord.decode(in);
    }
    if (head instanceof LogRecord.Committed committed) {
      unanimousIndex = committed.unanimousIndex();
      head = LogRecord.decode(in);
    }
    if (!(head instanceof LogRecord.Ballot ballot)) {
      throw new MalformedException("a checkpoint starts with a ballot");
    }
    replay(ballot);
    reset(new Base(Position.decode(in), suspendedSite, eraEnds));
    long committed = in.getLong();
    in.getAll(Entry::decode).forEach(entry -> put(log.lastIndex() + 1, entry));
    commit(committed);
  }

  private void saveHead(Encoder out, Base base, long committed) {
    if (env.level().atLeast(Level.V9)) {
      out.put(new LogRecord.Rebooted(servedGeneration)).put(new LogRecord.EraEnds(base.eraEnds()));
    }
    out.put(new LogRecord.Suspended(base.suspendedSite()))
        .put(new LogRecord.Committed(committed, unanimousIndex));
    out.put(ballot()).put(base.position()).putLong(committed);
  }

  private void noteSealed() {
    sealedBallots = ballots;
    sealedIndex = log.lastIndex();
    sealedCommitIndex = commitIndex;
  }

  private void writeBallot() {
    edition++;
    ballots++;
    env.write(ballot());
  }

  private LogRecord.Ballot ballot() {
    return new LogRecord.Ballot(term, votedFor, generations(), recoveryNote);
  }
}
