package io.kestrel.store;

import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.store.Witness.Slot;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Makes a shard's batches durable, one at a time, in one of two ways.
 *
 * <ul>
 *   <li>The {@link Spool}'s thread seals the batch and syncs it there. Its frames are then
 *       <i>owed</i> to the segment, until the log's thread drains them.
 *   <li>The log's thread drains, writes the batch behind that, syncs, and writes the receipt.
 * </ul>
 */
final class LogWriter {
  private static final int RESERVE_BYTES = 256 << 10;
  private static final long NOTHING = Long.MAX_VALUE;

  /** Frames that the segment lacks. */
  private static final class Owed {
    final Encoder frames = new Encoder();
    long lastBatch;

    /** The spool's first sector that has any of them. */
    long firstSector = NOTHING;
  }

  private final Folder folder;
  private final Witness witness;
  private final Worker worker;
  private final Executor owner;
  private final Runnable onDurable;
  private final Receipt receipt;
  private final Worker.Job throughJob = this::writeThrough;
  private final Worker.Job drainJob = this::drainOwed;
  private @Nullable Spool spool;

  // The batch under way. The owner's thread sets these, and leaves them alone until it is durable.
  private byte[] records = {};
  private int length;
  private long number;
  private @Nullable StoredFile nextSegment;

  private volatile Level level = Level.OLDEST;

  /** Whether the batch is the spool's thread's to take. */
  private volatile boolean posted;

  /** Whether the batch is in the spool's open flush. */
  private boolean spooled;

  /** Whether the receipt names the spool, so that a start would miss it. */
  private volatile boolean joined;

  private final AtomicLong batchesPastSpool = new AtomicLong();
  private @Nullable RecordWriter writer;

  // This object's lock guards which is which, and all of the first.
  private Owed growing = new Owed();
  private Owed draining = new Owed();

  /** {@code onDurable} runs on the owner's thread after each batch. */
  LogWriter(Folder folder, Witness witness, Worker worker, Executor owner, Runnable onDurable) {
    this.folder = folder;
    this.witness = witness;
    this.worker = worker;
    this.owner = owner;
    this.onDurable = onDurable;
    receipt = new Receipt(folder);
  }

  void share(Spool nodesSpool) {
    spool = nodesSpool;
  }

  /** Has the next start expect the batches up to this one. It blocks. */
  void expect(Level written, long batch) throws IOException {
    receipt.write(written, batch, null);
  }

  /** Ends the present segment, to which nothing may be owed, and begins this one. It blocks. */
  void switchTo(StoredFile segment) throws IOException {
    if (writer != null) {
      writer.close();
    }
    writer = segment.create(folder, RESERVE_BYTES);
    writer.install();
    witness.set(Slot.SEGMENT, segment.header().id());
  }

  /** Starts a batch on its way, as the first of {@code segment} if there is one. */
  void write(byte[] batch, int bytes, long batchNumber, Level at, @Nullable StoredFile segment) {
    records = batch;
    length = bytes;
    number = batchNumber;
    level = at;
    nextSegment = segment;
    // A start on a full disk may lack the room for what is owed.
    if (spool != null && at.atLeast(Spool.SINCE) && !folder.isFull()) {
      if (joined && segment == null) {
        posted = true;
        spool.requestFlush();
        return;
      }
      spool.prepare(folder.freeBytes());
    }
    worker.submit(throughJob, onDurable);
  }

  void drain(Runnable done) {
    worker.submit(drainJob, done);
  }

  synchronized int owedBytes() {
    return growing.frames.size();
  }

  /** The batches that have cost syncs of their own, though the level has a spool. */
  long batchesPastSpool() {
    return batchesPastSpool.get();
  }

  /** The spool must keep its sectors from this one on. */
  synchronized long oldestOwed() {
    return Math.min(growing.firstSector, draining.firstSector);
  }

  /** The spool's thread calls this before each flush. */
  void addPosted(SpoolWriter out, int shard, long oldest) {
    if (!posted) {
      return;
    }
    posted = false;
    int frameBytes = RecordWriter.sealedBytes(length);
    if (!out.hasRoom(frameBytes, oldest)) {
      worker.submit(throughJob, onDurable);
      return;
    }
    RecordWriter segment = Objects.requireNonNull(writer);
    long offset = segment.sealedEnd();
    synchronized (this) {
      int at = growing.frames.size();
      segment.seal(records, length, growing.frames);
      out.add(shard, number, segment.header(), offset, growing.frames.array(), at, frameBytes);
      growing.lastBatch = number;
      growing.firstSector = Math.min(growing.firstSector, out.end());
    }
    spooled = true;
  }

  /** The spool's thread calls this after each flush. */
  void onSpoolSynced() {
    if (spooled) {
      spooled = false;
      witness.set(Slot.LAST_BATCH, number);
      owner.execute(onDurable);
    }
  }

  /** Throws a failure of the spool on the owner's thread. */
  void report(RuntimeException failure) {
    owner.execute(() -> {
      throw failure;
    });
  }

  private void writeThrough() throws IOException {
    if (Objects.requireNonNull(writer).header().version() < Receipt.SINCE.number()) {
      expect(level, number - 1); // Before the first segment that demands one.
    }
    boolean owed = appendOwed();
    if (nextSegment != null) {
      if (owed) {
        writer.sync();
      }
      switchTo(nextSegment);
    }
    RecordWriter out = Objects.requireNonNull(writer);
    out.write(records, length);
    out.sync();
    witness.set(Slot.LAST_BATCH, number);
    settle(number);
    if (level.atLeast(Spool.SINCE)) {
      batchesPastSpool.incrementAndGet();
    }
  }

  private void drainOwed() throws IOException {
    if (appendOwed()) {
      Objects.requireNonNull(writer).sync();
      settle(draining.lastBatch);
    }
  }

  /** Returns whether there was anything. */
  private boolean appendOwed() throws IOException {
    synchronized (this) {
      Owed empty = draining;
      draining = growing;
      growing = empty;
    }
    boolean any = draining.frames.size() > 0;
    if (any) {
      Objects.requireNonNull(writer).append(draining.frames);
    }
    return any;
  }

  /**
   * The segments are synced up to this batch. Only the receipt for it frees the spool's sectors.
   */
  private void settle(long batch) throws IOException {
    SpoolWriter file = spool == null || !level.atLeast(Spool.SINCE) ? null : spool.file();
    receipt.write(level, batch, file);
    joined = file != null;
    synchronized (this) {
      draining.frames.clear();
      draining.firstSector = NOTHING;
    }
  }
}
