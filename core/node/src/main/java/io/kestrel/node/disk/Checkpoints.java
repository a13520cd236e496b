package io.kestrel.node.disk;

import io.kestrel.codec.Encoder;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.raft.StateMachine;
import io.kestrel.store.SnapshotWriter;
import io.kestrel.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the write-ahead log short. The partitions are written afresh in turn, a few pages at a
 * time, so that a round of them ends whenever the log has grown by its usual length.
 *
 * <p>A surge beyond the storm needs the CPU, so it may lengthen the log to the size of the state.
 * The checkpoints catch up afterwards. See journal/checkpoint-pace.md.
 */
public final class Checkpoints {
  /** A longer log makes a start slower, and a shorter one makes more writing. */
  private static final int STATE_PER_LOG = 5;

  /** The same on a disk with little room. */
  private static final int MOST_STATE_PER_LOG = 16;

  /** With less to spare, the usual traffic could hold a catch-up back for good. */
  private static final long MIN_EXCESS_BYTES = 1 << 20;

  private static final int CHUNKS_IN_FLIGHT = 32;

  /** Waking the thread that writes costs as much as a chunk. */
  private static final int CHUNKS_AT_ONCE = 8;

  private static final int HURRIED_CHUNKS_PER_TURN = 16;
  private static final long MAX_CREDIT_BYTES = 1 << 20;

  /** A checkpoint goes on at one byte in this many nanoseconds while the log stands still. */
  private static final long NANOS_PER_BYTE = 200;

  /** The most pace short of a surge. A storm on four shards leaves the log at its usual length. */
  private static final long STORM_NANOS_PER_BYTE = 64;

  /** The least pace during a surge. */
  private static final long SURGE_NANOS_PER_BYTE = 125;

  /** A new subscriber takes about a quarter of this in the log. */
  private static final long IMPORT_BYTES_EACH = 1024;

  private static final long BATCH_NANOS = 2_000_000;
  private static final long HUNG_NANOS = 5_000_000_000L;
  private static final long RETRY_NANOS = 5_000_000_000L;
  private static final long MEASURE_NANOS = 200_000_000;

  /** Where a partition's records in the log begin to matter. */
  public record Mark(long batch, long logBytes) {}

  /** A partition, as far as checkpoints go. */
  public interface Subject {
    int id();

    Mark mark();

    long bytes();

    int subscribers();

    boolean isClosed();

    /** While it cannot, its last checkpoint stays, and so does the log since then. */
    default boolean canBeSaved() {
      return true;
    }

    /** Everything as of now. */
    StateMachine.Source checkpoint();

    /** The checkpoint that was last begun is on disk. */
    void onCheckpointed(Mark mark);
  }

  private final class Job {
    final Subject subject;
    final boolean awaited;
    final StateMachine.Source source;
    final Mark mark = here();
    final List<Encoder> gathered = new ArrayList<>();
    @Nullable SnapshotWriter writer;

    Job(Subject subject, boolean awaited) {
      this.subject = subject;
      this.awaited = awaited;
      source = subject.checkpoint();
    }
  }

  private final Context context;
  private final Store store;
  private final GroupCommit log;
  private final long minLogBytes;
  private final long maxLogBytes;
  private final Collection<? extends Subject> subjects;
  private final ArrayDeque<Subject> requested = new ArrayDeque<>();
  private final ArrayDeque<Encoder> idleChunks =
      new ArrayDeque<>(Stream.generate(Encoder::new).limit(CHUNKS_IN_FLIGHT).toList());

  /** Those whose snapshot a bug has hit, until they are tried again. */
  private final List<Subject> postponed = new ArrayList<>();

  private long postponedNanos;
  private @Nullable Subject due;
  private @Nullable Job job;
  private long rewriteBeforeBatch = -1;

  private long stateBytes;
  private long subscribers;
  private int measuredSubjects = -1;
  private long measuredNanos;
  private long measuredLogBytes;

  /** Whether much of the log is new subscribers. An import can wait, so it is no surge. */
  private boolean importing;

  /** Whether the log grows too fast to be kept at its usual length. */
  private boolean surging;

  // As of the last tick.
  private long logBytes;
  private long usualLogBytes;
  private long longestLogBytes;

  private long segmentLogBytes;
  private long begunLogBytes;
  private long creditBytes;
  private long creditedLogBytes;
  private long creditedNanos;
  private long progressNanos;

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
    usualLogBytes = minLogBytes;
    longestLogBytes = minLogBytes;
  }

  /** The mark of a partition that has nothing in the log so far. */
  public Mark here() {
    return new Mark(log.sealedNumber(), log.totalBytes());
  }

  /** Makes every partition due whose checkpoint lacks the last batch, however short the log. */
  public void rewriteAll() {
    rewriteBeforeBatch = log.sealedNumber();
  }

  /** Writes a partition before any that is merely due, and as fast as the disk can. */
  public void request(Subject subject) {
    if (!requested.contains(subject) && !postponed.contains(subject)) {
      requested.add(subject);
    }
  }

  /** Whether a partition's checkpoint is under way. Closing it now would delete that file. */
  public boolean isWriting(Subject subject) {
    return job != null && job.subject.equals(subject);
  }

  /** Whether the log has reached its limit, so that whatever can wait should. */
  public boolean isLogTooLong() {
    return logBytes - longestLogBytes > Math.max(usualLogBytes / 2, MIN_EXCESS_BYTES);
  }

  /** Whether a replica waits for a checkpoint, and the disk has taken none of it for seconds. */
  public boolean isHung() {
    return job != null
        && (job.awaited || !requested.isEmpty())
        && context.nanosSince(progressNanos) > HUNG_NANOS;
  }

  public void tick() {
    if (!postponed.isEmpty() && context.nanosSince(postponedNanos) > RETRY_NANOS) {
      List<Subject> again = List.copyOf(postponed);
      postponed.clear();
      again.forEach(this::request);
    }
    Subject oldest = oldest();
    logBytes = oldest == null ? 0 : log.totalBytes() - oldest.mark().logBytes();
    if (oldest == null || log.isFull()) {
      // No checkpoint will come to do so, or it may itself be waiting for the room.
      long unneeded = oldest == null ? log.flushedNumber() : oldest.mark().batch();
      store.truncate(job == null ? unneeded : Math.min(unneeded, job.mark.batch() - 1));
    }
    measure();
    boolean isDue =
        oldest != null
            && (oldest.mark().batch() < rewriteBeforeBatch
                || logBytes > usualLogBytes
                || log.totalBytes() - begunLogBytes > usualLogBytes / subjects.size());
    due = isDue && job == null && !postponed.contains(oldest) ? oldest : null;
  }

  /** Call it right after the log's own end of turn, when no record is outside a closed batch. */
  public void endTurn() {
    if (job != null) {
      proceed(job);
    } else if (log.isAtBoundary()) {
      boolean awaited = !requested.isEmpty();
      Subject next = awaited ? requested.remove() : due;
      if (next != null && !next.isClosed() && next.canBeSaved()) {
        begin(new Job(next, awaited));
      }
    }
  }

  /** It reads every table of every partition. */
  private void measureState() {
    measuredSubjects = subjects.size();
    long spanNanos = context.nanosSince(measuredNanos);
    measuredNanos = context.nowNanos();
    long earlierSubscribers = subscribers;
    subscribers = 0;
    stateBytes = 0;
    long largestBytes = 0;
    for (Subject subject : subjects) {
      long bytes = subject.bytes();
      stateBytes += bytes;
      subscribers += subject.subscribers();
      largestBytes = Math.max(largestBytes, bytes);
    }
    importing =
        (subscribers - earlierSubscribers) * IMPORT_BYTES_EACH
            > log.totalBytes() - measuredLogBytes;
    long wantedBytes = (log.totalBytes() - measuredLogBytes) * STATE_PER_LOG;
    surging = !importing && wantedBytes > spanNanos / STORM_NANOS_PER_BYTE;
    store.setSurging(surging);
    measuredLogBytes = log.totalBytes();
    store.holdRoom(largestBytes + largestBytes / 4);
  }

  private void measure() {
    if (subjects.size() != measuredSubjects || context.nanosSince(measuredNanos) >= MEASURE_NANOS) {
      measureState();
    }
    // At its limit the log takes half of the room that it could. The snapshots may need the rest.
    long affordable =
        Math.max(logBytes / 3 + store.freeBytes() / 3, stateBytes / MOST_STATE_PER_LOG);
    long wanted = Math.clamp(stateBytes / STATE_PER_LOG, minLogBytes, maxLogBytes);
    usualLogBytes = Math.clamp(affordable, 1, wanted);
    longestLogBytes = Math.clamp(affordable, 1, Math.clamp(stateBytes, minLogBytes, maxLogBytes));
    // The log is deleted in whole segments, which such a disk may have no room for.
    if (affordable < wanted && log.totalBytes() - segmentLogBytes > usualLogBytes / 2) {
      segmentLogBytes = log.totalBytes();
      store.endSegment();
    }
  }

  private void begin(Job begun) {
    due = null;
    job = begun;
    progressNanos = context.nowNanos();
    begunLogBytes = log.totalBytes();
    creditedNanos = context.nowNanos(); // What the log has grown since the last one still earns.
    log.afterFlush(
        () -> begun.writer = store.beginSnapshot(begun.subject.id(), begun.mark.batch()));
  }

  private void proceed(Job current) {
    SnapshotWriter writer = current.writer;
    earnCredit();
    if (writer == null) {
      return;
    }
    if (current.awaited) {
      writer.hurry();
    }
    int chunks = isInHurry(current) ? HURRIED_CHUNKS_PER_TURN : creditBytes < 0 ? 0 : 1;
    for (; chunks > 0 && !idleChunks.isEmpty() && current.source.hasNext(); chunks--) {
      Encoder chunk = idleChunks.pop();
      chunk.clear();
      current.source.next(chunk);
      if (current.source.hasFailed()) {
        current.gathered.add(chunk);
        giveUp(current, writer);
        return;
      }
      creditBytes = Math.max(creditBytes, 0) - chunk.size();
      current.gathered.add(chunk);
      if (current.gathered.size() == CHUNKS_AT_ONCE || !current.source.hasNext()) {
        List<Encoder> handed = List.copyOf(current.gathered);
        current.gathered.clear();
        writer.write(handed, () -> onWritten(handed));
      }
    }
    if (!current.source.hasNext()) {
      current.source.close();
      current.writer = null;
      writer.finish(() -> onInstalled(current));
    }
  }

  /** The last checkpoint stays, and so does the log since then. */
  private void giveUp(Job failed, SnapshotWriter writer) {
    failed.gathered.forEach(idleChunks::push);
    failed.source.close();
    failed.writer = null;
    writer.abandon(() -> {
      job = null;
      if (postponed.isEmpty()) {
        postponedNanos = context.nowNanos();
      }
      postponed.add(failed.subject);
    });
  }

  private void onWritten(List<Encoder> chunks) {
    chunks.forEach(idleChunks::push);
    progressNanos = context.nowNanos();
  }

  /** Twice the pace that a round needs. */
  private void earnCredit() {
    long grownBytes = log.totalBytes() - creditedLogBytes;
    if (grownBytes == 0 && context.nanosSince(creditedNanos) < BATCH_NANOS) {
      return; // Or the time between two batches would earn on top of their bytes.
    }
    long earned =
        grownBytes * (2 * stateBytes / usualLogBytes + 1)
            + context.nanosSince(creditedNanos) / NANOS_PER_BYTE;
    if (!importing && logBytes <= longestLogBytes) {
      long pace =
          context.nanosSince(creditedNanos)
              / (surging ? SURGE_NANOS_PER_BYTE : STORM_NANOS_PER_BYTE);
      earned = Math.min(earned, Math.max(pace, leastFor(grownBytes)));
    }
    creditBytes = Math.min(MAX_CREDIT_BYTES, creditBytes + earned);
    creditedLogBytes = log.totalBytes();
    creditedNanos = context.nowNanos();
  }

  /** What ends a round just before the log is at its longest. Any less would come as a burst. */
  private long leastFor(long grownBytes) {
    double round = stateBytes * (1 + 2.0 / Math.max(1, subjects.size()));
    return (long) (grownBytes * round / longestLogBytes);
  }

  private boolean isInHurry(Job current) {
    return current.awaited
        || !requested.isEmpty()
        || log.isFull()
        || logBytes - (importing ? usualLogBytes : longestLogBytes) > usualLogBytes / 4;
  }

  private void onInstalled(Job done) {
    context.count(Stat.CHECKPOINTS);
    job = null;
    if (done.subject.isClosed()) {
      store.deleteSnapshot(done.subject.id());
    } else {
      done.subject.onCheckpointed(done.mark);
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
