package io.kestrel.store;

import io.kestrel.codec.Invariant;
import io.kestrel.codec.Level;
import io.kestrel.store.Witness.Slot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The writing end of the write-ahead log. The owner's thread decides, and the workers write. */
final class Log {
  /** A drain's two syncs cost as much as half a megabyte. The spool has 4 MiB for each shard. */
  private static final int DRAIN_BYTES = 3 << 19;

  private final Folder folder;
  private final Witness witness;
  private final Keyring keys;
  private final RandomGenerator random;
  private final long segmentBytes;
  private final List<StoredFile> segments = new ArrayList<>();
  private long lastBatch;
  private long writtenBytes;
  private boolean segmentEnded;
  private Level level = Level.OLDEST;

  private final LogWriter writer;
  private final Runnable onDrained = this::onDrained;
  private boolean draining;

  // The batch under way.
  private @Nullable Runnable durable;
  private @Nullable StoredFile begun;

  Log(
      Folder folder,
      Witness witness,
      Keyring keys,
      RandomGenerator random,
      long segmentBytes,
      Worker worker,
      Executor owner) {
    this.folder = folder;
    this.witness = witness;
    this.keys = keys;
    this.random = random;
    this.segmentBytes = segmentBytes;
    writer = new LogWriter(folder, witness, worker, owner, this::onDurable);
  }

  /**
   * Begins a segment behind those of earlier runs. Its header cuts off whatever they hold after
   * {@code lastValid}, and its batches follow {@code position}.
   */
  void start(List<StoredFile> earlier, long lastValid, long position) throws IOException {
    segments.addAll(earlier);
    lastBatch = position;
    StoredFile segment = nextSegment(lastValid);
    writer.switchTo(segment);
    segments.add(segment);
    witness.set(Slot.LAST_BATCH, lastBatch);
    witness.set(Slot.TRUNCATED, truncated());
  }

  /** Has the next start expect the batches up to this one. */
  void expect(long batch) throws IOException {
    writer.expect(level, batch);
  }

  LogWriter writer() {
    return writer;
  }

  List<StoredFile> segments() {
    return List.copyOf(segments);
  }

  long lastBatch() {
    return lastBatch;
  }

  /** The last batch before the start of the log. */
  private long truncated() {
    return segments.getFirst().header().previousLast();
  }

  /** The segment in which the batches after {@code position} begin, as far as they exist now. */
  long anchor(long position) {
    return segments.reversed().stream()
        .map(StoredFile::header)
        .filter(segment -> segment.position() <= position)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("the log must go on where a snapshot ends"))
        .id();
  }

  Level level() {
    return level;
  }

  void raise(Level least) {
    if (!level.atLeast(least)) {
      level = least;
    }
  }

  void endSegment() {
    segmentEnded = true;
  }

  void append(byte[] records, int length, Runnable done) {
    Invariant.check(durable == null, "one batch is appended at a time");
    durable = done;
    boolean full = segmentEnded || writtenBytes >= segmentBytes;
    segmentEnded = false;
    Header last = segments.getLast().header();
    boolean outdated = last.keyId() != keys.currentId() || last.version() != level.number();
    begun = full || outdated ? nextSegment(lastBatch) : null;
    writtenBytes = (begun == null ? writtenBytes : 0) + length + FrameCipher.OVERHEAD_BYTES;
    writer.write(records, length, lastBatch + 1, level, begun);
  }

  /** Has the segment get the batches that only the spool has. */
  void drain() {
    if (!draining && writer.owedBytes() > 0) {
      draining = true;
      writer.drain(onDrained);
    }
  }

  /** Deletes the segments that hold nothing above {@code position}. */
  void truncate(Worker worker, long position) {
    while (segments.size() > 1 && segments.get(1).header().previousLast() <= position) {
      String name = segments.removeFirst().name();
      long lastDeleted = truncated();
      worker.submitOvertaking(() -> {
        witness.set(Slot.TRUNCATED, lastDeleted);
        folder.delete(name);
        // One at a time, or a power loss could leave a hole that looks like damage.
        folder.syncNames();
      });
    }
  }

  private StoredFile nextSegment(long previousLast) {
    Header previous = segments.isEmpty() ? null : segments.getLast().header();
    Header header =
        Header.fresh(
                level,
                Kind.SEGMENT,
                keys,
                random,
                previous == null ? 1 : previous.subject() + 1,
                lastBatch)
            .after(previous == null ? 0 : previous.id(), previousLast);
    return StoredFile.of(header, keys);
  }

  private void onDrained() {
    draining = false;
  }

  private void onDurable() {
    if (begun != null) {
      segments.add(begun);
    }
    lastBatch++;
    if (writer.owedBytes() >= DRAIN_BYTES) {
      drain();
    }
    Runnable done = Objects.requireNonNull(durable);
    durable = null;
    done.run();
  }
}
