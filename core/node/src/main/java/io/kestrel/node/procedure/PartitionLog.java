package io.kestrel.node.procedure;

import io.kestrel.codec.Bulkhead;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.FatalException;
import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.raft.Replica;
import io.kestrel.raft.Ticket;
import io.kestrel.state.Entries;
import io.kestrel.state.PartitionMachine;
import io.kestrel.state.PartitionState;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.EntryTimes;
import io.kestrel.state.ims.ImsPart;
import io.kestrel.state.table.ShardTables;
import io.kestrel.store.Lookahead;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A partition's state, with the two ways to it through the owner: a change and a current read. */
public final class PartitionLog {

  final Replica<Answer> replica;
  private final PartitionMachine machine;
  private final Timeline timeline;
  private final ShardTables tables;
  private final Context context;

  /** Until when a replica that was given up beside a suspended site may still have its lease. */
  private long formerLeaseNanos = Long.MIN_VALUE;

  private boolean betterElsewhere;
  private boolean everCurrent;
  private boolean refreshing;
  private long currentNanos;

  public PartitionLog(
      Context context,
      Replica<Answer> replica,
      PartitionMachine machine,
      Timeline timeline,
      ShardTables tables) {
    this.timeline = timeline;
    this.tables = tables;
    this.context = context;
    this.replica = replica;
    this.machine = machine;
    replica.setRefusing(true);
  }

  /** The local copy, which may be stale. */
  public PartitionState state() {
    return machine.state();
  }

  /**
   * How long ago the state last held every change that had been committed anywhere. Each query and
   * each change of our own shows that for the moment at which it began.
   */
  public long stalenessNanos() {
    return everCurrent ? context.nanosSince(currentNanos) : Long.MAX_VALUE;
  }

  public boolean wasEverCurrent() {
    return everCurrent;
  }

  /** Keeps the staleness low in a partition that is idle at this site. */
  public void keepCurrent(long withinNanos) {
    if (replica.suspendedSites() != 0) {
      formerLeaseNanos = context.nowNanos() + context.timings.keyLeaseNanos();
    }
    if (!refreshing && !replica.isRefusing() && stalenessNanos() > withinNanos) {
      refreshing = true;
      query(context.nowNanos(), _ -> refreshing = false);
    }
  }

  public boolean isOwner() {
    return replica.owner() == context.site();
  }

  /** No ULA or notice of an entry up to here can still be on its way. */
  public long quietIndex() {
    return timeline.quietIndex();
  }

  public long retransmissionIndex() {
    return timeline.retransmissionIndex();
  }

  /** An entry that was committed by the given time, or 0. */
  public long indexAt(long nanos) {
    return timeline.indexAt(nanos);
  }

  public long appliedIndex() {
    return replica.appliedIndex();
  }

  public long ownerCommitIndex() {
    return replica.ownerCommitIndex();
  }

  /** Every site that is in touch has the entries up to here. */
  public long everywhereIndex() {
    return replica.everywhereIndex();
  }

  /**
   * Whether every site has this entry, but for one that the log has suspended or waived. Silence
   * alone excuses nobody: a site on slow links hears nothing either, and goes on answering.
   */
  boolean isAtEverySite(long index) {
    return isAtAllThreeSites(index)
        || ((replica.suspendedSites() | replica.waivedSites()) != 0 && everywhereIndex() >= index);
  }

  boolean isSuspended() {
    return (replica.suspendedSites() & 1 << context.site()) != 0;
  }

  /** Whether no replica but the three present ones can have a lease. */
  boolean hasOutlastedFormerLeases() {
    return context.nowNanos() >= formerLeaseNanos;
  }

  boolean isAtAllThreeSites(long index) {
    return replica.highestUnanimousIndex() >= index;
  }

  /** While no owner can be expected, everything that needs one fails at once. */
  public void setRefusing(boolean refuse) {
    replica.setRefusing(refuse);
  }

  public void setBetterElsewhere(boolean better) {
    betterElsewhere = better;
  }

  /**
   * Whether this replica would wait for its disk or its catching up, and another site would not.
   */
  public boolean isBetterElsewhere() {
    return betterElsewhere;
  }

  /**
   * Commits a command. {@code done} gets its result while the state is still as the command left
   * it, or else BUSY or FATE_UNKNOWN.
   */
  public void submit(Command command, long bornNanos, Consumer<Answer> done) {
    submit(submission(command, bornNanos, done), 0, 0);
  }

  /** The same for a request that was sent after this entry, which {@link Command#hasOwnDate}. */
  void submit(Command command, long bornNanos, long sentIndex, Consumer<Answer> done) {
    submit(
        submission(command, bornNanos, done), Math.max(indexAt(bornNanos), sentIndex), sentIndex);
  }

  /**
   * The same for a request whose age is better known.
   *
   * @param arrivalIndex it counts as having arrived after this entry
   * @param sentIndex even as a retransmission, it was sent after this entry
   */
  public void submit(Submission submission, long arrivalIndex, long sentIndex) {
    Entries.write(submission.command(), context.level(), draft(arrivalIndex, sentIndex));
    propose(submission, submission.durableCommit, submission.bornNanos);
  }

  /**
   * Begins a proposal that needs no object of its own. Write its command to the encoder, then
   * perhaps {@link #beginNote} and a note, and call {@link #propose}.
   */
  public Encoder draft(long arrivalIndex, long sentIndex) {
    // An owner that has lately started cannot tell what is old.
    return EntryTimes.reserve(
        replica.draft(), arrivalIndex, Math.max(sentIndex, timeline.retransmissionIndex()));
  }

  /** Ends the draft's command. What follows comes back with the result, and stays here. */
  public void beginNote() {
    replica.beginNote();
  }

  /** Gives a draft its {@link Ticket#subject}. */
  public void setSubject(@Nullable Object subject) {
    replica.setSubject(subject);
  }

  public void propose(Proposer proposer, boolean durableCommit, long bornNanos) {
    try {
      replica.propose(proposer, durableCommit, bornNanos);
    } catch (RuntimeException | StackOverflowError fault) {
      throw new FatalException("the log has failed", fault);
    }
  }

  public void query(long bornNanos, Consumer<Boolean> done) {
    read(
        bornNanos,
        new Read(this) {
          @Override
          protected void onResult(boolean current) {
            done.accept(current);
          }
        });
  }

  public void read(long bornNanos, Read read) {
    draftRead();
    read(read, bornNanos);
  }

  /** Begins a read that needs no object of its own. The encoder takes its note. */
  public Encoder draftRead() {
    return replica.draftQuery();
  }

  /** Ends {@link #draftRead}. */
  public void read(Reader reader, long bornNanos) {
    try {
      replica.query(reader, bornNanos);
    } catch (RuntimeException | StackOverflowError fault) {
      throw new FatalException("the log has failed", fault);
    }
  }

  Bulkhead bulkhead() {
    return context.bulkhead;
  }

  /** Has what an SRR reads fetched with the rows of the next entries. */
  public void expectSrr(long imsi) {
    state().subscribers.expectSrr(imsi, tables.lookahead);
  }

  /** Most MARs and SARs repeat what is stored, which the log need not carry again. */
  void submitAbridged(ImsRequest.FromScscf request, long bornNanos, Consumer<Answer> done) {
    submit(
        new Command.Call(context.site(), state().ims.abridge(request)),
        bornNanos,
        answer -> {
          if (ImsPart.OUTDATED.matches(answer)) {
            submit(new Command.Call(context.site(), request), bornNanos, done);
          } else {
            done.accept(answer);
          }
        });
  }

  public Lookahead lookahead() {
    return tables.lookahead;
  }

  public void expectIms(long imsi) {
    state().ims.expect(imsi, tables.lookahead);
  }

  private Submission submission(Command command, long bornNanos, Consumer<Answer> done) {
    return new Submission(this, command.needsDurableCommit(), bornNanos) {
      @Override
      protected Command command() {
        return command;
      }

      @Override
      protected void onResult(Answer result) {
        done.accept(result);
      }
    };
  }

  /** The level at which this replica writes its commands. */
  Level level() {
    return context.level();
  }

  /** A command of ours has just been applied. */
  void onApplied(long firstAskedNanos, long askedNanos) {
    wasCurrentAt(askedNanos);
    state().eps.recent.keepIfAt(appliedIndex(), firstAskedNanos, context.nowNanos());
  }

  void wasCurrentAt(long nanos) {
    if (!everCurrent || nanos - currentNanos > 0) {
      everCurrent = true;
      currentNanos = nanos;
    }
  }
}
