package io.kestrel.node.disk;

import io.kestrel.codec.Encoder;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.protocol.Timings;
import io.kestrel.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Gathers the records of all of a shard's partitions, and flushes one batch at a time. */
public final class GroupCommit {
  /** A flush costs far more than a record, so a busy shard lets each batch grow for this long. */
  private static final long GAP_NANOS = 1_000_000;

  /** A batch is in the spool alone for about this long. */
  private static final long DRAIN_NANOS = 100_000_000;

  private static final long WRITE_BEHIND_NANOS = 20_000_000;
  private static final int MAX_WRITE_BEHIND_BYTES = 32 << 20;

  /** A disk counts as stalled for this long after the flush that stalled has ended. */
  private static final long STALL_MEMORY_NANOS = 1_000_000_000;

  /** Something whose next step depends on what the disk has. */
  public abstract static class Writer {
    private boolean waiting;

    /** The open batch is about to close. Last records may still be added. */
    protected abstract void onSeal();

    protected abstract void onFlushed();
  }

  private static final class Batch {
    final Encoder records = new Encoder();
    final List<Writer> writers = new ArrayList<>();
    final List<Runnable> callbacks = new ArrayList<>();

    /** When its first writer began to wait. */
    long awaitedNanos;
  }

  private final Context context;
  private final Store store;
  private final BooleanSupplier othersFlushQuickly;
  private final Runnable onDurable = this::onDurable;

  /** After a batch this large the thread is short of time, and closes one on every other beat. */
  private final int largeBatchBytes;

  /** At this rate it is on every fourth, which spares each partition half of its messages. */
  private final int busyBytesABeat;

  private Batch open = new Batch();
  private Batch sealed = new Batch();
  private boolean flushing;
  private long sealedNumber;
  private long sealedNanos;
  private boolean large;
  private boolean busy;
  private long stalledNanos;
  private long drainedNanos;

  /** When the last flush that has ended began. */
  private long provenNanos;

  private long lastFlushNanos;
  private long meanFlushNanos;
  private long totalBytes;
  private long droppedRecords;

  public GroupCommit(
      Context context, Store store, int busyBytesABeat, BooleanSupplier othersFlushQuickly) {
    this.busyBytesABeat = busyBytesABeat;
    largeBatchBytes = busyBytesABeat * 3 / 4;
    this.context = context;
    this.store = store;
    this.othersFlushQuickly = othersFlushQuickly;
  }

  /** Counts a batch that was read back from disk. */
  public void onReplayed(int bytes) {
    totalBytes += bytes;
  }

  public void start(long lastBatch) {
    sealedNumber = lastBatch;
    drainedNanos = context.nowNanos();
    sealedNanos = context.nowNanos() - WRITE_BEHIND_NANOS;
    stalledNanos = context.nowNanos() - STALL_MEMORY_NANOS;
    provenNanos = context.nowNanos() - Timings.SLOW_FLUSH_NANOS;
  }

  /**
   * The open batch. A record that is added is flushed soon, and at once if someone waits for it.
   */
  public Encoder records() {
    return open.records;
  }

  /** False while the disk is full or long stalled, so that what can be lost should be. */
  public boolean hasRoom() {
    return open.records.size() < MAX_WRITE_BEHIND_BYTES && !isFull();
  }

  /** A record was left out for lack of room, so only a checkpoint can store what it said. */
  public void onDropped() {
    droppedRecords++;
  }

  public long droppedRecords() {
    return droppedRecords;
  }

  /** Whether only a reserve is left, which is for the lanes' epochs. */
  public boolean isFull() {
    return store.isFull();
  }

  public void requestFlush(Writer writer) {
    if (!writer.waiting) {
      writer.waiting = true;
      if (open.writers.isEmpty()) {
        open.awaitedNanos = context.nowNanos();
      }
      open.writers.add(writer);
    }
  }

  /** Calls back once everything written so far is on disk. */
  public void afterFlush(Runnable callback) {
    open.callbacks.add(callback);
  }

  /** The last batch that was closed. Every later record goes into a batch with a higher number. */
  public long sealedNumber() {
    return sealedNumber;
  }

  /** Every record so far is in this batch or an earlier one. */
  public long lastNumber() {
    return isAtBoundary() ? sealedNumber : sealedNumber + 1;
  }

  /** The last batch that is on disk. */
  public long flushedNumber() {
    return flushing ? sealedNumber - 1 : sealedNumber;
  }

  /** Whether every record so far is in a closed batch, so that a checkpoint may be taken. */
  public boolean isAtBoundary() {
    return open.records.size() == 0;
  }

  /** All bytes of the log since the oldest batch that was replayed. */
  public long totalBytes() {
    return totalBytes;
  }

  public boolean canWrite() {
    return !isFull() && !isHung() && !isCrawling();
  }

  /** Whether the disk is idle, and only another flush can show that it is well again. */
  public boolean needsProbe() {
    return isCrawling() && isIdle();
  }

  /** Whether records pour in, and the disk keeps up. Whatever waits for a batch waits 4 ms. */
  public boolean isBusy() {
    return busy && context.nanosSince(sealedNanos) < 2 * 4 * GAP_NANOS;
  }

  public boolean isIdle() {
    return !flushing && isAtBoundary();
  }

  /** The time since a flush last ended. A disk may have hung meanwhile, with nothing to show it. */
  public long unprovenNanos() {
    return context.nanosSince(provenNanos) - lastFlushNanos;
  }

  public boolean isStalled() {
    if (isHung() || (flushing && lagsAlone())) {
      stalledNanos = context.nowNanos();
    }
    return context.nanosSince(stalledNanos) < STALL_MEMORY_NANOS;
  }

  /** Whether a flush has just shown this disk to be well. An idle one shows nothing. */
  public boolean flushesQuickly() {
    return !isSlow() && context.nanosSince(provenNanos) < Timings.SLOW_FLUSH_NANOS;
  }

  public boolean wasLastFlushOverdue() {
    return lastFlushNanos > context.timings.stallNanos();
  }

  public boolean isSlow() {
    return meanFlushNanos > Timings.SLOW_FLUSH_NANOS;
  }

  public boolean isTooSlowToOwn() {
    return meanFlushNanos > Timings.TOO_SLOW_FLUSH_NANOS;
  }

  public void endTurn() {
    if (context.nanosSince(drainedNanos) >= DRAIN_NANOS) {
      drainedNanos = context.nowNanos();
      store.drain();
    }
    boolean awaited = !open.writers.isEmpty() || !open.callbacks.isEmpty();
    if (flushing
        || (!awaited && isAtBoundary())
        || (awaited ? isInGap() : context.nanosSince(sealedNanos) < WRITE_BEHIND_NANOS)) {
      return;
    }
    for (Writer writer : open.writers) {
      writer.onSeal();
      writer.waiting = false;
    }
    Batch batch = open;
    open = sealed;
    sealed = batch;
    if (batch.records.size() == 0) {
      finish(batch);
      return;
    }
    flushing = true;
    sealedNumber++;
    busy =
        batch.records.size() * GAP_NANOS
            > busyBytesABeat * Math.max(context.nanosSince(sealedNanos), 2 * GAP_NANOS);
    sealedNanos = context.nowNanos();
    totalBytes += batch.records.size();
    large = batch.records.size() > largeBatchBytes;
    store.append(batch.records.array(), batch.records.size(), onDurable);
  }

  /** A node's shards have the same beat, so their large batches share a flush. */
  private boolean isInGap() {
    return large
        ? Timings.beatOf(context.nowNanos(), (busy ? 4 : 2) * GAP_NANOS) - sealedNanos <= 0
        : context.nanosSince(sealedNanos) < GAP_NANOS;
  }

  private void onDurable() {
    lastFlushNanos = context.nanosSince(sealedNanos);
    context.count(Stat.FLUSHES);
    context.count(Stat.FLUSH_NANOS, lastFlushNanos);
    context.count(Stat.LOG_BYTES, sealed.records.size());
    // The cap keeps one hiccup from counting as slowness.
    meanFlushNanos += (Math.min(lastFlushNanos, context.timings.stallNanos()) - meanFlushNanos) / 8;
    provenNanos = sealedNanos;
    flushing = false;
    finish(sealed);
  }

  /** A flush that outlasts every call is of no use, even though it ends. */
  private boolean isCrawling() {
    return lastFlushNanos >= context.timings.callNanos();
  }

  private boolean isHung() {
    return flushing && context.nanosSince(sealedNanos) > context.timings.stallNanos();
  }

  /** Like disks must all go on serving, however slow. One that is alone in it need not. */
  private boolean lagsAlone() {
    Batch oldest = sealed.writers.isEmpty() ? open : sealed;
    return !oldest.writers.isEmpty()
        && context.nanosSince(oldest.awaitedNanos) > context.timings.loneStallNanos()
        && othersFlushQuickly.getAsBoolean();
  }

  private static void finish(Batch batch) {
    batch.writers.forEach(Writer::onFlushed);
    batch.callbacks.forEach(Runnable::run);
    batch.records.clear();
    batch.writers.clear();
    batch.callbacks.clear();
  }
}
