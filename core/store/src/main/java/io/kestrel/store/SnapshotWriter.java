package io.kestrel.store;

import io.kestrel.codec.Encoder;
import io.kestrel.codec.Invariant;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes a partition's snapshot, which replaces the last one when it is finished. */
public final class SnapshotWriter {
  /** Little is ever dirty, so the log's sync never queues behind a long write. */
  private static final int SYNC_EVERY_BYTES = 512 << 10;

  /** Each sync waits for the file system's journal, so only fewer of them reach a disk's speed. */
  private static final int HURRIED_SYNC_EVERY_BYTES = 4 << 20;

  private final StoredFile file;
  private final Worker worker;
  private final Snapshots snapshots;
  private boolean finished;
  private boolean whole;
  private volatile int syncEveryBytes = SYNC_EVERY_BYTES;

  // Only the snapshot thread touches these.
  private @Nullable RecordWriter writer;
  private int unsyncedBytes;

  SnapshotWriter(Folder folder, StoredFile file, Worker worker, Snapshots snapshots) {
    this.file = file;
    this.worker = worker;
    this.snapshots = snapshots;
    worker.submit(() -> writer = file.createSnapshot(folder, worker::letOvertake));
  }

  /** Several chunks may be queued. The array is the store's until {@code written} runs. */
  public void write(byte[] chunk, int length, Runnable written) {
    Invariant.check(!finished, "a finished snapshot takes no more chunks");
    worker.submit(() -> append(chunk, length), written);
  }

  /** The same for several chunks, with one wake-up of the thread. */
  public void write(List<Encoder> chunks, Runnable written) {
    Invariant.check(!finished, "a finished snapshot takes no more chunks");
    worker.submit(
        () -> {
          for (Encoder chunk : chunks) {
            append(chunk.array(), chunk.size());
          }
        },
        written);
  }

  /** From now on, speed counts for more than the log's waits. */
  public void hurry() {
    syncEveryBytes = HURRIED_SYNC_EVERY_BYTES;
  }

  /** Runs {@code installed} once the snapshot is durable. */
  public void finish(Runnable installed) {
    Invariant.check(!finished, "a snapshot is finished once");
    finished = true;
    // It joins the set only once it needs no more room, so no change of the set waits for any.
    worker.submit(
        () -> Objects.requireNonNull(writer).end(),
        () -> {
          whole = true;
          snapshots.install(file, this::install, installed);
        });
  }

  /** Deletes what has been written, and runs {@code done} when another snapshot may begin. */
  public void abandon(Runnable done) {
    Invariant.check(!finished, "a snapshot is finished once");
    finished = true;
    worker.submit(
        () -> Objects.requireNonNull(writer).discard(),
        () -> {
          whole = true;
          done.run();
        });
  }

  boolean isWritten() {
    return whole;
  }

  long position() {
    return file.header().position();
  }

  private void append(byte[] chunk, int length) throws IOException {
    RecordWriter out = Objects.requireNonNull(writer);
    out.write(chunk, length);
    unsyncedBytes += length;
    if (unsyncedBytes >= syncEveryBytes) {
      out.writeOut();
      unsyncedBytes = 0;
    }
  }

  private void install() throws IOException {
    RecordWriter out = Objects.requireNonNull(writer);
    out.install();
    out.close();
  }
}
