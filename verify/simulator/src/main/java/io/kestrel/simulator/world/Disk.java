package io.kestrel.simulator.world;

import static io.kestrel.simulator.world.World.MICROSECOND;

import io.kestrel.store.Folder;
import io.kestrel.store.Witness;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A store's folder, and the witness in the same machine's memory. It promises no more than POSIX:
 * at a power loss, any of the unsynced bytes and any of the unsynced changes of name may be lost.
 */
public final class Disk implements Folder, Witness {
  /** The files at one moment. */
  public record Copy(Map<String, byte[]> files) {
    public static final Copy EMPTY = new Copy(Map.of());
  }

  /** Unwinds a job whose process has died. It is an error, so that the job cannot handle it. */
  private static final class Interrupted extends Error {
    private static final long serialVersionUID = 1;

    Interrupted() {
      super(null, null, false, false);
    }
  }

  private static final class File {
    byte[] bytes = new byte[0];
    int length;
    int syncedLength;

    /** What each sector had before its unsynced change in place, by its offset. */
    final Map<Integer, byte[]> syncedSectors = new TreeMap<>();

    /** The same for its last few syncs, oldest first. */
    final List<Map<Integer, byte[]>> overwritten = new ArrayList<>();

    void write(int position, byte[] source, int offset, int count) {
      if (position + count > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * (position + count));
      }
      Arrays.fill(bytes, Math.min(length, position), position, (byte) 0);
      System.arraycopy(source, offset, bytes, position, count);
      length = Math.max(length, position + count);
    }
  }

  private static final int SECTOR_BYTES = 512;
  private static final int UNDOABLE_SYNCS = 3;
  private static final String SPOOL = "spool-0000000000";
  private static final String SPOOL_RECEIPT = "receipt-0000000001";

  private final World world;
  private final long[] witness = new long[Slot.values().length];
  private final long[] notes = new long[NOTES];
  private final SimSpill spill = new SimSpill();
  private final Map<String, File> files = new TreeMap<>();
  private final Map<String, File> syncedNames = new TreeMap<>();
  private final List<Consumer<Map<String, File>>> unsyncedNames = new ArrayList<>();
  private long stepsLeft = Long.MAX_VALUE;
  private Runnable beforeStep = () -> {};
  private long slowNanos;
  private int spoolEnd;
  private boolean hung;
  private boolean hindered;
  private boolean failing;
  private boolean full;
  private long capacityBytes = Long.MAX_VALUE;

  public Disk(World world) {
    this.world = world;
  }

  /** Runs a job but kills it after some changes, and says whether it got to its end. */
  public boolean interrupt(int steps, Runnable job) {
    stepsLeft = steps;
    try {
      job.run();
      return true;
    } catch (Interrupted e) {
      return false;
    } finally {
      stepsLeft = Long.MAX_VALUE;
    }
  }

  /** Has other threads' work run before each change, in the middle of a job. */
  public void interleave(Runnable others) {
    beforeStep = others;
  }

  public void losePower() {
    Arrays.fill(witness, 0);
    Arrays.fill(notes, 0);
    spill.become(new SimSpill());
    unsyncedNames.stream().filter(_ -> world.chance(0.5)).forEach(c -> c.accept(syncedNames));
    unsyncedNames.clear();
    files.clear();
    files.putAll(syncedNames);
    for (File file : files.values()) {
      if (file.length > file.syncedLength && world.chance(0.7)) {
        file.length = world.between(file.syncedLength, file.length);
        int hole = world.between(file.syncedLength, file.length);
        Arrays.fill(file.bytes, hole, world.between(hole, file.length), (byte) 0);
      }
      double kept = file.syncedSectors.isEmpty() ? 1 : world.pick(List.of(0.0, 0.5, 0.9, 1.0));
      file.syncedSectors.forEach((at, old) -> {
        if (!world.chance(kept)) {
          System.arraycopy(old, 0, file.bytes, at, old.length);
        }
      });
      file.syncedSectors.clear();
      file.syncedLength = file.length;
    }
  }

  public Copy copy() {
    Map<String, byte[]> copy = new TreeMap<>();
    files.forEach((name, file) -> copy.put(name, Arrays.copyOf(file.bytes, file.length)));
    return new Copy(copy);
  }

  /** Replaces the files and leaves the witness. */
  public void restore(Copy copy) {
    files.clear();
    copy.files.forEach((name, bytes) -> {
      File file = new File();
      file.bytes = bytes.clone();
      file.length = bytes.length;
      file.syncedLength = bytes.length;
      files.put(name, file);
    });
    commitNames();
  }

  /** Takes an image of the files and the witness, which the result puts on any disk. */
  public Consumer<Disk> image() {
    Copy copy = copy();
    long[] slots = witness.clone();
    long[] noted = notes.clone();
    SimSpill spilled = new SimSpill().become(spill);
    return disk -> {
      disk.restore(copy);
      System.arraycopy(slots, 0, disk.witness, 0, slots.length);
      System.arraycopy(noted, 0, disk.notes, 0, noted.length);
      disk.spill.become(spilled);
    };
  }

  /** Flips a bit of one file, or deletes it, or puts back what {@code older} has of it. */
  public void damageOneFile(Copy older) {
    Map<String, byte[]> damaged = copy().files;
    if (!damaged.isEmpty()) {
      String name = world.pick(List.copyOf(damaged.keySet()));
      damaged.compute(
          name,
          (_, bytes) -> {
            if (bytes == null || bytes.length == 0 || world.chance(0.4)) {
              return older.files.get(name);
            }
            bytes[world.between(0, bytes.length - 1)] ^= (byte) (1 << world.between(0, 7));
            return bytes;
          });
      restore(new Copy(damaged));
    }
  }

  /**
   * Zeroes, flips or cuts off the end of the newest segment, and maybe the spool's, or deletes it.
   */
  public void damageLogEnd() {
    if (world.chance(0.5)) {
      damageSpoolEnd();
    }
    Map<String, byte[]> damaged = copy().files;
    list().stream()
        .filter(name -> name.matches("log-\\d+"))
        .max(String::compareTo)
        .ifPresent(name ->
            damaged.computeIfPresent(name, (_, bytes) -> withDamagedEnd(bytes, bytes.length)));
    restore(new Copy(damaged));
  }

  /** The same for what was last written to the spool. */
  public void damageSpoolEnd() {
    Map<String, byte[]> damaged = copy().files;
    damaged.computeIfPresent(SPOOL, (_, bytes) -> withDamagedEnd(bytes, spoolEnd));
    restore(new Copy(damaged));
  }

  /** Gives back what the spool's sectors had before its last few flushes. */
  public void undoSpoolEnd() {
    undoLastSyncs(files.get(SPOOL));
  }

  public void undoSpoolReceipt() {
    undoLastSyncs(files.get(SPOOL_RECEIPT));
  }

  private void undoLastSyncs(@Nullable File file) {
    if (file != null) {
      file.overwritten.reversed().stream()
          .limit(world.between(1, UNDOABLE_SYNCS))
          .forEach(sectors ->
              sectors.forEach((at, old) -> System.arraycopy(old, 0, file.bytes, at, old.length)));
    }
  }

  private byte @Nullable [] withDamagedEnd(byte[] bytes, int end) {
    int to = Math.min(end, bytes.length);
    int from = Math.max(0, to - (int) world.roughly(1, 4096));
    return switch (world.between(0, 3)) {
      case 0 -> {
        Arrays.fill(bytes, from, to, (byte) 0);
        yield bytes;
      }
      case 1 -> Arrays.copyOf(bytes, from);
      case 2 -> {
        if (from < to) {
          bytes[from] ^= 1;
        }
        yield bytes;
      }
      default -> null;
    };
  }

  /** Each job takes about this much longer. */
  public void setSlow(long nanos) {
    slowNanos = nanos;
    hindered |= nanos > 0;
  }

  /** No job ends meanwhile. */
  public void setHung(boolean hung) {
    this.hung = hung;
    hindered |= hung;
  }

  /** Whether it has ever been slow or hung. */
  public boolean wasHindered() {
    return hindered;
  }

  /** Whether it is neither slow, hung, full nor failing. */
  public boolean isSound() {
    return slowNanos == 0 && !hung && !failing && !isFull();
  }

  boolean isHung() {
    return hung;
  }

  public void setFull(boolean full) {
    this.full = full;
  }

  /** It is also full while its own files take more than this. */
  public void setCapacity(long bytes) {
    capacityBytes = bytes;
  }

  /** Without the spool, whose size is fixed like the reserve's. */
  public long usedBytes() {
    return files.entrySet().stream()
        .filter(file -> !file.getKey().equals(SPOOL) && !file.getKey().equals(SPOOL_RECEIPT))
        .map(Map.Entry::getValue)
        .distinct()
        .mapToLong(file -> file.length)
        .sum();
  }

  /** Every write then ends in an error. */
  public void setFailing(boolean failing) {
    this.failing = failing;
  }

  /** Writes still succeed, since they have the reserve. */
  @Override
  public boolean isFull() {
    return full || (capacityBytes != Long.MAX_VALUE && usedBytes() > capacityBytes);
  }

  @Override
  public long freeBytes() {
    return capacityBytes == Long.MAX_VALUE
        ? capacityBytes
        : Math.max(0, capacityBytes - usedBytes());
  }

  @Override
  public List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public Output create(String name, int reserveBytes) {
    File file = new File();
    changeNames(names -> names.put(name, file));
    return new Output() {
      @Override
      public void append(byte[] bytes, int length) throws IOException {
        int written = failing || stepsLeft == 0 ? world.between(0, length) : length;
        file.write(file.length, bytes, 0, written);
        step();
        if (failing) {
          throw new IOException("Input/output error");
        }
      }

      @Override
      public void sync() {
        syncFile(file);
      }

      @Override
      public void overwrite(byte[] bytes) throws IOException {
        step();
        if (failing) {
          throw new IOException("Input/output error");
        }
        System.arraycopy(bytes, 0, file.bytes, 0, bytes.length);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Editor edit(String name) throws IOException {
    File file = find(name);
    return new Editor() {
      @Override
      public void write(long position, byte[] bytes, int offset, int length) throws IOException {
        int from = (int) position;
        int written = length;
        if (failing || stepsLeft == 0) {
          written = Math.max(0, (from + world.between(0, length) & -SECTOR_BYTES) - from);
        }
        int overwritten = Math.min(from + written, file.syncedLength);
        for (int at = from & -SECTOR_BYTES; at < overwritten; at += SECTOR_BYTES) {
          int end = Math.min(at + SECTOR_BYTES, file.syncedLength);
          file.syncedSectors.putIfAbsent(at, Arrays.copyOfRange(file.bytes, at, end));
        }
        file.write(from, bytes, offset, written);
        spoolEnd = name.equals(SPOOL) ? from + written : spoolEnd;
        step();
        if (failing) {
          throw new IOException("Input/output error");
        }
      }

      @Override
      public void sync() {
        syncFile(file);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public InputStream read(String name) throws IOException {
    File file = find(name);
    return new ByteArrayInputStream(file.bytes, 0, file.length);
  }

  @Override
  public void sync(String name) throws IOException {
    syncFile(find(name));
  }

  @Override
  public void rename(String from, String to) throws IOException {
    File file = find(from);
    changeNames(names -> {
      names.remove(from);
      names.put(to, file);
    });
  }

  @Override
  public void link(String name, String second) throws IOException {
    File file = find(name);
    changeNames(names -> names.put(second, file));
  }

  @Override
  public void delete(String name) {
    changeNames(names -> names.remove(name));
  }

  @Override
  public void syncNames() {
    step();
    commitNames();
  }

  @Override
  public long get(Slot slot) {
    return witness[slot.ordinal()];
  }

  @Override
  public void set(Slot slot, long value) {
    step();
    witness[slot.ordinal()] = value;
  }

  @Override
  public long note(int index) {
    return notes[index];
  }

  @Override
  public void setNote(int index, long value) {
    notes[index] = value;
  }

  @Override
  public SimSpill spill() {
    return spill;
  }

  long jobNanos() {
    return world.roughly(80 * MICROSECOND, 3000 * MICROSECOND)
        + world.random().nextLong(slowNanos / 2, slowNanos + 1);
  }

  private void syncFile(File file) {
    step();
    file.syncedLength = file.length;
    if (!file.syncedSectors.isEmpty()) {
      file.overwritten.add(new TreeMap<>(file.syncedSectors));
      if (file.overwritten.size() > UNDOABLE_SYNCS) {
        file.overwritten.removeFirst();
      }
    }
    file.syncedSectors.clear();
  }

  private void changeNames(Consumer<Map<String, File>> change) {
    step();
    change.accept(files);
    unsyncedNames.add(change);
  }

  private void commitNames() {
    unsyncedNames.clear();
    syncedNames.clear();
    syncedNames.putAll(files);
  }

  private File find(String name) throws IOException {
    File file = files.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }

  private void step() {
    beforeStep.run();
    if (stepsLeft-- <= 0) {
      throw new Interrupted();
    }
  }
}
