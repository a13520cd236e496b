package io.kestrel.store;

import io.kestrel.codec.Invariant;
import io.kestrel.codec.Level;
import io.kestrel.store.Witness.Slot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The writing end of the write-ahead log. The owner's thread decides, and the workers write. */
final class Log {
  private static final int RESERVE_BYTES = 256 << 10;

  private final Folder folder;
  private final Witness witness;
  private final Keyring keys;
  private final RandomGenerator random;
  private final long segmentBytes;
  private final List<StoredFile> segments = new ArrayList<>();
  private long lastBatch;
  private long writtenBytes;
  private boolean appending;
  private boolean segmentEnded;
  private Level level = Level.OLDEST;

  /** Once the store is open, only the log's thread touches this. */
  private @Nullable RecordWriter writer;

  /** Likewise. */
  private final Receipt receipt;

  Log(Folder folder, Witness witness, Keyring keys, RandomGenerator random, long segmentBytes) {
    this.folder = folder;
    this.witness = witness;
    this.keys = keys;
    this.random = random;
    this.segmentBytes = segmentBytes;
    receipt = new Receipt(folder);
  }

  /**
   * Begins a segment behind those of earlier runs. Its header cuts off whatever they hold after
   * {@code lastValid}, and its batches follow {@code position}.
   */
  void start(List<StoredFile> earlier, long lastValid, long position) throws IOException {
    segments.addAll(earlier);
    lastBatch = position;
    StoredFile segment = nextSegment(lastValid);
    switchTo(segment);
    segments.add(segment);
    witness.set(Slot.LAST_BATCH, lastBatch);
    witness.set(Slot.TRUNCATED, truncated());
  }

  /** Has the next start expect the batches up to this one. */
  void expect(long batch) throws IOException {
    receipt.write(level, batch);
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

  void append(Worker worker, byte[] records, int length, Runnable durable) {
    Invariant.check(!appending, "one batch is appended at a time");
    appending = true;
    boolean full = segmentEnded || writtenBytes >= segmentBytes;
    segmentEnded = false;
    Header last = segments.getLast().header();
    boolean outdated = last.keyId() != keys.currentId() || last.version() != level.number();
    StoredFile segment = full || outdated ? nextSegment(lastBatch) : null;
    long number = lastBatch + 1;
    Level written = level;
    worker.submit(
        () -> {
          if (last.version() < Receipt.SINCE.number()) {
            receipt.write(written, number - 1); // Before the first segment that demands one.
          }
          RecordWriter out = segment == null ? Objects.requireNonNull(writer) : switchTo(segment);
          out.write(records, length);
          out.sync();
          witness.set(Slot.LAST_BATCH, number);
          receipt.write(written, number);
        },
        () -> {
          if (segment != null) {
            segments.add(segment);
            writtenBytes = 0;
          }
          writtenBytes += length + FrameCipher.OVERHEAD_BYTES;
          lastBatch = number;
          appending = false;
          durable.run();
        });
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

  private RecordWriter switchTo(StoredFile segment) throws IOException {
    if (writer != null) {
      writer.close();
    }
    writer = segment.create(folder, RESERVE_BYTES);
    writer.install();
    witness.set(Slot.SEGMENT, segment.header().id());
    return writer;
  }
}
