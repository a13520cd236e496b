package io.kestrel.store.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kestrel.store.Spill;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * A sparse file beside the witness for each area that is in use. It is not mapped, since a mapped
 * page that finds no room would crash the process.
 */
final class SpillFiles implements Spill {
  private static final int PAIR_BYTES = 2 * Long.BYTES;

  /** The host needs its {@code /run} too, so one part in so many stays free. */
  private static final int FREE_SHARE = 4;

  /** A look at the free space costs more than a put. So many take a megabyte at most. */
  private static final int PUTS_PER_LOOK = 256;

  private final Path witness;
  private final FileStore memory;
  private final Map<Integer, FileChannel> open = new HashMap<>();
  private final ByteBuffer pair = ByteBuffer.allocateDirect(PAIR_BYTES);
  private int putsUntilLook;

  SpillFiles(Path witness, FileStore memory) {
    this.witness = witness;
    this.memory = memory;
  }

  @Override
  public boolean put(int area, int place, long head, long body) {
    try {
      if (putsUntilLook == 0) {
        if (memory.getUsableSpace() < memory.getTotalSpace() / FREE_SHARE) {
          return false;
        }
        putsUntilLook = PUTS_PER_LOOK;
      }
      putsUntilLook--;
      FileChannel channel = open.get(area);
      if (channel == null) {
        channel = FileChannel.open(fileOf(area), CREATE, WRITE);
        open.put(area, channel);
      }
      pair.clear().putLong(head).putLong(body).flip();
      return channel.write(pair, (long) place * PAIR_BYTES) == PAIR_BYTES;
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public void forEach(int area, Reader reader) {
    Path file = fileOf(area);
    if (!Files.exists(file)) {
      return;
    }
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      for (long left = Files.size(file) / PAIR_BYTES; left > 0; left--) {
        long head = in.readLong();
        long body = in.readLong();
        if ((head | body) != 0) {
          reader.accept(head, body);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void clear(int area) {
    try (FileChannel _ = open.remove(area)) {
      Files.deleteIfExists(fileOf(area));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path fileOf(int area) {
    return witness.resolveSibling(witness.getFileName() + ".spill-" + area);
  }
}
