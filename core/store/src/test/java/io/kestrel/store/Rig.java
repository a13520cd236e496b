package io.kestrel.store;

import io.kestrel.codec.Decoder;
import io.kestrel.store.file.DiskFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** A store on real files whose jobs run at once, and what its last opening replayed. */
final class Rig implements Witness, Replay, AutoCloseable {
  static final int BATCHES_PER_SEGMENT = 3;
  private static final int BATCH_BYTES = 100;

  final Map<Slot, Long> slots = new EnumMap<>(Slot.class);
  final Map<Long, byte[]> batches = new TreeMap<>();
  final Map<Integer, List<byte[]>> snapshots = new TreeMap<>();
  final Keyring keys = new Keyring(key(1), List.of());
  private final SplittableRandom random = new SplittableRandom(-1);
  private final Path directory;
  private final long segmentBytes;
  final DiskFolder folder;
  Store store;
  private long lastBatch;

  Rig(Path directory) throws IOException {
    this(directory, BATCHES_PER_SEGMENT * BATCH_BYTES);
  }

  Rig(Path directory, long segmentBytes) throws IOException {
    this.segmentBytes = segmentBytes;
    this.directory = directory;
    folder = new DiskFolder(directory);
    open();
    store.vouch(() -> {});
  }

  static byte[] key(int filler) {
    byte[] key = new byte[Keyring.KEY_BYTES];
    Arrays.fill(key, (byte) filler);
    return key;
  }

  static byte[] bytes(long seed, int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  static byte[] batchBytes(long number) {
    return bytes(number, BATCH_BYTES);
  }

  Opened open() {
    batches.clear();
    snapshots.clear();
    store =
        new Store(
            folder, this, keys, random, Runnable::run, Runnable::run, Runnable::run, segmentBytes);
    new Spool(folder, 32 << 10, random, Runnable::run).open(List.of(store));
    Opened opened = store.open(this);
    lastBatch = opened.lastBatch();
    return opened;
  }

  void append(int count) {
    for (int i = 0; i < count; i++) {
      store.append(batchBytes(lastBatch + 1), BATCH_BYTES, () -> lastBatch++);
    }
  }

  void writeSnapshot(int partition, byte[]... chunks) {
    SnapshotWriter writer = store.beginSnapshot(partition, lastBatch);
    for (byte[] chunk : chunks) {
      writer.write(chunk, chunk.length, () -> {});
    }
    writer.finish(() -> {});
  }

  Path segment(int sequence) {
    return directory.resolve(Kind.SEGMENT.fileName(sequence));
  }

  Path snapshotFile(int partition) {
    return directory.resolve(Kind.SNAPSHOT.fileName(partition));
  }

  Map<String, byte[]> copy() throws IOException {
    Map<String, byte[]> files = new TreeMap<>();
    for (String name : folder.list()) {
      files.put(name, Files.readAllBytes(directory.resolve(name)));
    }
    return files;
  }

  void restore(Map<String, byte[]> files) throws IOException {
    for (String name : folder.list()) {
      folder.delete(name);
    }
    for (var file : files.entrySet()) {
      Files.write(directory.resolve(file.getKey()), file.getValue());
    }
  }

  @Override
  public long get(Slot slot) {
    return slots.getOrDefault(slot, 0L);
  }

  @Override
  public void set(Slot slot, long value) {
    slots.put(slot, value);
  }

  @Override
  public long note(int index) {
    return 0;
  }

  @Override
  public void setNote(int index, long value) {}

  @Override
  public void snapshot(int partition, long position, Iterator<Decoder> chunks) {
    List<byte[]> all = new ArrayList<>();
    chunks.forEachRemaining(chunk -> all.add(chunk.getRaw(chunk.remaining())));
    snapshots.put(partition, all);
  }

  @Override
  public void batch(long number, Decoder records) {
    batches.put(number, records.getRaw(records.remaining()));
  }

  @Override
  public void close() throws IOException {
    folder.close();
  }
}
