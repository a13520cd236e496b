package io.kestrel.node.disk;

import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.raft.StateMachine;
import io.kestrel.store.SnapshotWriter;
import io.kestrel.store.Store;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the write-ahead log short. Once the log since a partition's last checkpoint outgrows the
 * shard's state, that partition is written afresh, a few pages at a time.
 */
public final class Checkpoints {
  private static final int CHUNKS_IN_FLIGHT = 4;
  private static final long MAX_CREDIT_BYTES = 1 << 20;

  /** Checkpoints are written at twice the log's rate, plus one byte in this many nanoseconds. */
  private static final long NANOS_PER_BYTE = 200;

  /** Where a partition's records in the log begin to matter. */
  public record Mark(long batch, long logBytes) {}

  /** A partition, as far as checkpoints go. */
  public interface Subject {
    int id();

    Mark mark();

    void setMark(Mark mark);

    long bytes();

    boolean isClosed();

    /** Everything as of now, or null if this is a bad moment. */
    StateMachine.@Nullable Source checkpoint();
  }

  private final class Job {
    final Subject subject;
    final StateMachine.Source source;
    final Mark mark = here();
    @Nullable SnapshotWriter writer;
    int inFlight;

    Job(Subject subject, StateMachine.Source source) {
      this.subject = subject;
      this.source = source;
    }
  }

  private final Context context;
  private final Store store;
  private final GroupCommit log;
  private final long minLogBytes;
  private final long maxLogBytes;
  private final Collection<? extends Subject> subjects;
  private @Nullable Subject due;
  private @Nullable Job job;
  private long rewriteBeforeBatch = -1;
  private long creditBytes;
  private long creditedLogBytes;
  private long creditedNanos;

  /** {@code subjects} is a live view of the shard's partitions. */
  public Checkpoints(
      Context context,
      Store store,
      GroupCommit log,
      long minLogBytes,
      long maxLogBytes,
      Collection<? extends Subject> subjects) {
    this.context = context;
    this.store = store;
    this.log = log;
    this.minLogBytes = minLogBytes;
    this.maxLogBytes = maxLogBytes;
    this.subjects = subjects;
  }

  /** The mark of a partition that has nothing in the log so far. */
  public Mark here() {
    return new Mark(log.sealedNumber(), log.totalBytes());
  }

  /** Makes every partition due whose checkpoint lacks the last batch, however short the log. */
  public void rewriteAll() {
    rewriteBeforeBatch = log.sealedNumber();
  }

  public void tick() {
    if (log.isFull()) {
      // Records that are written behind are being dropped, and only a checkpoint makes up for them.
      rewriteBeforeBatch = log.sealedNumber();
    }
    if (job == null) {
      Subject oldest = oldest();
      boolean isDue =
          oldest != null
              && (oldest.mark().batch() < rewriteBeforeBatch
                  || log.totalBytes() - oldest.mark().logBytes() > logLimitBytes());
      due = isDue ? oldest : null;
    }
  }

  /** Call it right after the log's own end of turn, when no record is outside a closed batch. */
  public void endTurn() {
    if (log.isFull()) {
      return;
    }
    if (job != null) {
      proceed(job);
    } else if (due != null && !due.isClosed() && log.isAtBoundary()) {
      begin(due);
    }
  }

  private long logLimitBytes() {
    long stateBytes = 0;
    for (Subject subject : subjects) {
      stateBytes += subject.bytes();
    }
    return Math.clamp(stateBytes, minLogBytes, maxLogBytes);
  }

  private void begin(Subject subject) {
    due = null;
    StateMachine.Source source = subject.checkpoint();
    if (source != null) {
      Job begun = new Job(subject, source);
      job = begun;
      creditedNanos = context.nowNanos();
      creditedLogBytes = log.totalBytes();
      log.afterFlush(() -> begun.writer = store.beginSnapshot(subject.id(), begun.mark.batch()));
    }
  }

  private void proceed(Job current) {
    SnapshotWriter writer = current.writer;
    long earned =
        2 * (log.totalBytes() - creditedLogBytes)
            + context.nanosSince(creditedNanos) / NANOS_PER_BYTE;
    creditBytes = Math.min(MAX_CREDIT_BYTES, creditBytes + earned);
    creditedLogBytes = log.totalBytes();
    creditedNanos = context.nowNanos();
    if (writer == null || creditBytes < 0 || current.inFlight == CHUNKS_IN_FLIGHT) {
      return;
    }
    if (current.source.hasNext()) {
      byte[] chunk = current.source.next();
      creditBytes -= chunk.length;
      current.inFlight++;
      writer.write(chunk, () -> current.inFlight--);
    } else {
      current.source.close();
      current.writer = null;
      writer.finish(() -> onInstalled(current));
    }
  }

  private void onInstalled(Job done) {
    context.count(Stat.CHECKPOINTS);
    job = null;
    done.subject.setMark(done.mark);
    if (done.subject.isClosed()) {
      store.deleteSnapshot(done.subject.id());
    }
    Subject oldest = oldest();
    if (oldest != null) {
      store.truncate(oldest.mark().batch());
    }
  }

  private @Nullable Subject oldest() {
    Subject oldest = null;
    for (Subject subject : subjects) {
      if (oldest == null || subject.mark().batch() < oldest.mark().batch()) {
        oldest = subject;
      }
    }
    return oldest;
  }
}
