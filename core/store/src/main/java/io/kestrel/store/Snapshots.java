package io.kestrel.store;

import io.kestrel.store.Witness.Slot;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The set of installed snapshots, as it is once the queued jobs have run. The witness holds a
 * digest of it, so that a snapshot that goes missing or is put back is noticed.
 */
final class Snapshots {
  private final Folder folder;
  private final Witness witness;
  private final Worker worker;
  private final Map<Long, StoredFile> installed = new TreeMap<>();

  Snapshots(Folder folder, Witness witness, Worker worker) {
    this.folder = folder;
    this.witness = witness;
    this.worker = worker;
  }

  static long digest(Collection<StoredFile> snapshots) {
    return snapshots.stream().mapToLong(file -> file.header().id()).sum();
  }

  void start(Collection<StoredFile> found) {
    found.forEach(file -> installed.put(file.header().subject(), file));
    witness.set(Slot.SNAPSHOTS, digest(found));
    witness.set(Slot.NEXT_SNAPSHOTS, digest(found));
  }

  @Nullable StoredFile of(long partition) {
    return installed.get(partition);
  }

  /** The log must keep the batches above this. */
  long oldestPosition() {
    return installed.values().stream()
        .mapToLong(file -> file.header().position())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void install(StoredFile file, Worker.Job install, Runnable done) {
    installed.put(file.header().subject(), file);
    change(install, done);
  }

  void delete(long partition) {
    StoredFile file = installed.remove(partition);
    if (file != null) {
      change(() -> remove(file), () -> {});
    }
  }

  private void remove(StoredFile file) throws IOException {
    folder.delete(file.name());
    folder.syncNames();
  }

  /** While the job runs, the witness accepts the set from before it and the one from after it. */
  private void change(Worker.Job job, Runnable done) {
    long digest = digest(installed.values());
    worker.submitOvertaking(
        () -> {
          witness.set(Slot.NEXT_SNAPSHOTS, digest);
          job.run();
          witness.set(Slot.SNAPSHOTS, digest);
        },
        done);
  }
}
