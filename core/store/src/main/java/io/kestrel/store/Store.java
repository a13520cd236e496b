package io.kestrel.store;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Invariant;
import io.kestrel.codec.Level;
import io.kestrel.store.Witness.Slot;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One shard's disk: a write-ahead log of numbered batches, and a snapshot for each partition.
 *
 * <p>Only the owner's thread may call it. Jobs block on the two I/O executors, each of which runs
 * them in order. Callbacks run on the owner's executor, and I/O failures are thrown there.
 */
public final class Store {
  private static final long SEGMENT_BYTES = 64 << 20;

  private final Folder folder;
  private final Witness witness;
  private final Keyring keys;
  private final RandomGenerator random;
  private final Worker logWorker;
  private final Worker snapshotWorker;
  private final Log log;
  private final Snapshots snapshots;
  private @Nullable SnapshotWriter lastBegun;
  private boolean hasAside;

  /** Whether the latest set of files aside has every batch. */
  private boolean isAllAside;

  private int unfinishedSets;
  private @Nullable Runnable heldAppend;

  public Store(
      Folder folder,
      Witness witness,
      Keyring keys,
      RandomGenerator random,
      Executor logThread,
      Executor snapshotThread,
      Executor owner) {
    this(folder, witness, keys, random, logThread, snapshotThread, owner, SEGMENT_BYTES);
  }

  public Store(
      Folder folder,
      Witness witness,
      Keyring keys,
      RandomGenerator random,
      Executor logThread,
      Executor snapshotThread,
      Executor owner,
      long segmentBytes) {
    this.folder = folder;
    this.witness = witness;
    this.keys = keys;
    this.random = random;
    logWorker = new Worker(logThread, owner);
    snapshotWorker = new Worker(snapshotThread, owner);
    log = new Log(folder, witness, keys, random, segmentBytes, logWorker, owner);
    snapshots = new Snapshots(folder, witness, snapshotWorker);
  }

  /**
   * Replays the disk and makes all of that durable. It blocks, and is called once, first.
   *
   * @throws UnreadableException for a wrong master key or a newer format
   */
  public Opened open(Replay replay) {
    try {
      Scan scan = new Scan(folder, keys);
      log.raise(scan.level());
      scan.replay(replay);
      boolean vouched = scan.isVouchedBy(witness);
      if (!vouched) {
        // First, because the repairs below remove the evidence.
        witness.set(Slot.ID, scan.damage().isEmpty() ? 0 : Witness.DAMAGED);
      }
      boolean discards =
          !scan.damage().isEmpty() || (!vouched && (scan.isTailCut() || replay.hasDiscarded()));
      if (discards) {
        isAllAside = true;
        Aside.keep(folder);
      }
      hasAside = !Aside.list(folder).isEmpty();
      repair(scan);
      return new Opened(vouched, log.lastBatch(), scan.damage());
    } catch (IOException e) {
      throw Worker.diskFailure(e);
    }
  }

  /** Writes the next batch, one at a time. The array is the store's until {@code durable} runs. */
  public void append(byte[] records, int length, Runnable durable) {
    if (unfinishedSets > 0) {
      heldAppend = () -> append(records, length, durable);
    } else {
      isAllAside = false;
      log.append(records, length, durable);
    }
  }

  /** Has the folder get the batches that only a {@link Spool} has. Call it now and then. */
  public void drain() {
    log.drain();
  }

  /** The batches that have cost syncs of their own, though the level has a spool. */
  public long batchesPastSpool() {
    return log.writer().batchesPastSpool();
  }

  /**
   * Has the witness vouch for the disk from now on, under a new id. After an open that was not
   * vouched for, call it once the log durably says that a recovery is needed.
   */
  public void vouch(Runnable done) {
    long id = Identity.draw(random);
    Level level = level();
    logWorker.submit(
        () -> {
          Identity.write(folder, level, id);
          witness.set(Slot.ID, id);
        },
        done);
  }

  /** The id under which the witness vouches for the disk, once it does. */
  public long diskId() {
    return witness.get(Slot.ID);
  }

  /** Has the next open take the disk for damaged. Any thread may call it, as the process ends. */
  public void disavow() {
    witness.set(Slot.ID, Witness.DAMAGED);
  }

  /** Begins a snapshot that covers the batches up to {@code position}, one at a time. */
  public SnapshotWriter beginSnapshot(int partition, long position) {
    Invariant.check(lastBegun == null || lastBegun.isWritten(), "one snapshot at a time");
    Invariant.check(position <= log.lastBatch(), "a snapshot covers durable batches alone");
    Header header =
        Header.fresh(level(), Kind.SNAPSHOT, keys, random, partition, position)
            .after(log.anchor(position), position);
    StoredFile file = StoredFile.of(header, keys);
    lastBegun = new SnapshotWriter(folder, file, snapshotWorker, snapshots);
    return lastBegun;
  }

  /**
   * Reads a partition again, up to the last batch that is durable now. No snapshot of it may be
   * under way or begin meanwhile.
   *
   * @param afterBatch where its records begin if it has no snapshot
   * @param filter copies its records out of a batch, on another thread
   */
  public Reread reread(
      int partition, long afterBatch, BiConsumer<Decoder, Encoder> filter, Reread.Reader reader) {
    var reread =
        new Reread(
            folder,
            snapshotWorker,
            snapshots.of(partition),
            log.segments(),
            afterBatch,
            log.lastBatch(),
            filter,
            reader);
    log.writer().drain(reread::proceed);
    return reread;
  }

  /** The level at which files are begun. An open takes it from those that it finds. */
  public Level level() {
    return log.level();
  }

  /** The next batch and all later files get headers that a release without this level refuses. */
  public void raise(Level least) {
    log.raise(least);
  }

  /** See {@link Witness#note}. */
  public long note(int index) {
    return witness.note(index);
  }

  public void setNote(int index, long value) {
    witness.setNote(index, value);
  }

  public Spill spill() {
    return witness.spill();
  }

  /** Whether only a reserve is left, so that little more may be written. */
  public boolean isFull() {
    return folder.isFull();
  }

  /** This store's share of the disk's free room. */
  public long freeBytes() {
    return folder.freeBytes();
  }

  /** Asks that a snapshot of this size can be written even on a full disk. */
  public void holdRoom(long snapshotBytes) {
    folder.holdRoom(snapshotBytes);
  }

  /** In a surge, CPU time counts for more than a start that finds its files in the cache. */
  public void setSurging(boolean surging) {
    folder.setSurging(surging && level().atLeast(Spool.SINCE));
  }

  /** Has the next batch begin a new segment, so that all before it can be deleted. */
  public void endSegment() {
    log.endSegment();
  }

  /**
   * Keeps the present files under second names. The next batch may end what they are kept for, so
   * it waits for that, and goes to a segment that they do not share.
   */
  public void setAside() {
    if (isAllAside) {
      return;
    }
    isAllAside = true;
    hasAside = true;
    log.endSegment();
    unfinishedSets++;
    snapshotWorker.submitOvertaking(
        () -> Aside.keep(folder),
        () -> {
          unfinishedSets--;
          Runnable held = heldAppend;
          heldAppend = null;
          if (held != null) {
            held.run();
          }
        });
  }

  public boolean hasAside() {
    return hasAside;
  }

  /** Deletes all files that were ever set aside. */
  public void deleteAside() {
    if (hasAside) {
      hasAside = false;
      isAllAside = false;
      snapshotWorker.submitOvertaking(() -> Aside.delete(folder));
    }
  }

  public void deleteSnapshot(int partition) {
    snapshots.delete(partition);
  }

  /**
   * The batches up to {@code position} are no longer needed. The segments from each snapshot's
   * position on are kept regardless, since it could not be used without them.
   */
  public void truncate(long position) {
    long oldest = snapshots.oldestPosition();
    if (lastBegun != null && !lastBegun.isWritten()) {
      oldest = Math.min(oldest, lastBegun.position());
    }
    log.truncate(snapshotWorker, Math.min(position, oldest - 1));
  }

  Folder folder() {
    return folder;
  }

  LogWriter logWriter() {
    return log.writer();
  }

  private void repair(Scan scan) throws IOException {
    boolean damaged = !scan.damage().isEmpty();
    if (damaged) {
      log.expect(Receipt.DAMAGED);
    }
    for (String name : scan.rejected()) {
      folder.delete(name);
    }
    // The last run may have been killed before a sync, and what was replayed now counts.
    folder.syncNames();
    if (!scan.segments().isEmpty()) {
      // A sync that fails may succeed at the next start, with nothing written.
      try {
        folder.sync(scan.segments().getLast().name());
      } catch (IOException e) {
        witness.set(Slot.ID, 0);
        throw e;
      }
    }
    if (!damaged) {
      log.expect(scan.lastValid());
    }
    long position = scan.lastValid();
    for (StoredFile snapshot : scan.snapshots()) {
      position = Math.max(position, snapshot.header().position());
    }
    log.start(scan.segments(), scan.lastValid(), position);
    snapshots.start(scan.snapshots());
  }
}
