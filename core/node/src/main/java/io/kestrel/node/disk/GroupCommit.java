package io.kestrel.node.disk;

import io.kestrel.codec.Encoder;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.store.Store;
import java.util.ArrayList;
import java.util.List;

/** Gathers the records of all of a shard's partitions, and flushes one batch at a time. */
public final class GroupCommit {
  /** A flush costs far more than a record, so a busy shard lets each batch grow for this long. */
  private static final long GAP_NANOS = 1_000_000;

  private static final long WRITE_BEHIND_NANOS = 20_000_000;
  private static final int MAX_WRITE_BEHIND_BYTES = 32 << 20;

  /** A flush that takes this long marks the disk as stalled, until a while after it ends. */
  private static final long STALL_NANOS = 300_000_000;

  private static final long STALL_MEMORY_NANOS = 1_000_000_000;

  // Limits of the mean flush. They are far apart, so that like disks never pass ownership around.
  private static final long SLOW_NANOS = 50_000_000;
  private static final long TOO_SLOW_NANOS = 150_000_000;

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
  }

  private final Context context;
  private final Store store;
  private Batch open = new Batch();
  private Batch sealed = new Batch();
  private boolean flushing;
  private long sealedNumber;
  private long sealedNanos;
  private long stalledNanos;
  private long meanFlushNanos;
  private long totalBytes;

  public GroupCommit(Context context, Store store) {
    this.context = context;
    this.store = store;
  }

  /** Counts a batch that was read back from disk. */
  public void onReplayed(int bytes) {
    totalBytes += bytes;
  }

  public void start(long lastBatch) {
    sealedNumber = lastBatch;
    sealedNanos = context.nowNanos() - WRITE_BEHIND_NANOS;
    stalledNanos = context.nowNanos() - STALL_MEMORY_NANOS;
  }

  /**
   * The open batch. A record that is added is flushed soon, and at once if someone waits for it.
   */
  public Encoder records() {
    return open.records;
  }

  /** False while a stalled disk has let so much gather that what can be lost should be. */
  public boolean hasRoom() {
    return open.records.size() < MAX_WRITE_BEHIND_BYTES;
  }

  public void requestFlush(Writer writer) {
    if (!writer.waiting) {
      writer.waiting = true;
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

  /** Whether every record so far is in a closed batch, so that a checkpoint may be taken. */
  public boolean isAtBoundary() {
    return open.records.size() == 0;
  }

  /** All bytes of the log since the oldest batch that was replayed. */
  public long totalBytes() {
    return totalBytes;
  }

  public boolean isStalled() {
    if (flushing && context.nanosSince(sealedNanos) > STALL_NANOS) {
      stalledNanos = context.nowNanos();
    }
    return context.nanosSince(stalledNanos) < STALL_MEMORY_NANOS;
  }

  public boolean isSlow() {
    return meanFlushNanos > SLOW_NANOS;
  }

  public boolean isTooSlowToOwn() {
    return meanFlushNanos > TOO_SLOW_NANOS;
  }

  public void endTurn() {
    boolean awaited = !open.writers.isEmpty() || !open.callbacks.isEmpty();
    if (flushing
        || (!awaited && isAtBoundary())
        || context.nanosSince(sealedNanos) < (awaited ? GAP_NANOS : WRITE_BEHIND_NANOS)) {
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
    sealedNanos = context.nowNanos();
    totalBytes += batch.records.size();
    store.append(
        batch.records.array(),
        batch.records.size(),
        () -> {
          context.count(Stat.FLUSHES);
          context.count(Stat.FLUSH_NANOS, context.nanosSince(sealedNanos));
          context.count(Stat.LOG_BYTES, batch.records.size());
          // The cap keeps one hiccup from counting as slowness.
          meanFlushNanos +=
              (Math.min(context.nanosSince(sealedNanos), STALL_NANOS) - meanFlushNanos) / 8;
          flushing = false;

          finish(batch);
        });
  }

  private static void finish(Batch batch) {
    batch.writers.forEach(Writer::onFlushed);
    batch.callbacks.forEach(Runnable::run);
    batch.records.clear();
    batch.writers.clear();
    batch.callbacks.clear();
  }
}
