package io.kestrel.store.file;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kestrel.store.Spill;
import io.kestrel.store.Witness;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/**
 * A witness in a mapped file.
 *
 * <pre>
 * version 8 | each slot 8 | each note 8
 * </pre>
 */
public final class MappedWitness implements Witness {
  private static final long VERSION = 1;
  private static final VarHandle LONG = JAVA_LONG.varHandle();
  private static final Set<String> IN_MEMORY = Set.of("tmpfs", "ramfs");
  private static final int SLOTS = Slot.values().length;

  private final MemorySegment memory;
  private final Spill spill;

  /**
   * Creates the file and its directories if they are missing. They must be in memory, as under
   * {@code /run} or {@code /dev/shm}: on a disk, a witness could grow old together with the data.
   */
  public MappedWitness(Path file) throws IOException {
    Path directory = Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
    FileStore fileSystem = Files.getFileStore(directory);
    spill = new SpillFiles(file, fileSystem);
    if (!IN_MEMORY.contains(fileSystem.type())) {
      throw new IOException(
          "the witness " + file + " must be in memory: put it under /run or /dev/shm");
    }
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      // Written out, since a mapped page that finds no room later would crash the process.
      long bytes = noteOffset(NOTES);
      while (channel.size() < bytes) {
        channel.write(ByteBuffer.allocate((int) (bytes - channel.size())), channel.size());
      }
      memory = channel.map(MapMode.READ_WRITE, 0, bytes, Arena.ofAuto());
    }
    if (memory.get(JAVA_LONG, 0) != VERSION) {
      memory.fill((byte) 0);
      LONG.setVolatile(memory, 0L, VERSION);
    }
  }

  @Override
  public long get(Slot slot) {
    return (long) LONG.getVolatile(memory, offset(slot));
  }

  @Override
  public void set(Slot slot, long value) {
    LONG.setVolatile(memory, offset(slot), value);
  }

  @Override
  public long note(int index) {
    return (long) LONG.getAcquire(memory, noteOffset(index));
  }

  @Override
  public void setNote(int index, long value) {
    LONG.setRelease(memory, noteOffset(index), value);
  }

  @Override
  public Spill spill() {
    return spill;
  }

  private static long noteOffset(int index) {
    return (1L + SLOTS + index) * Long.BYTES;
  }

  private static long offset(Slot slot) {
    return (1L + slot.ordinal()) * Long.BYTES;
  }
}
