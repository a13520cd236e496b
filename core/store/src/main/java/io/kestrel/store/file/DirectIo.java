package io.kestrel.store.file;

import static java.nio.file.StandardOpenOption.WRITE;

import io.kestrel.store.Chunks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Writes that pass the system's cache by. Filling and emptying that is most of a write's cost. */
final class DirectIo {
  /** Each write's position, length and memory must be aligned to this. */
  static final int PAGE_BYTES = 4096;

  /** A file is written for a few seconds, and fresh memory costs more than its writes. */
  private static final Queue<ByteBuffer> SPARE = new ConcurrentLinkedQueue<>();

  private DirectIo() {}

  /**
   * Memory to write from, with any contents. The kernel pins and lists each page of a write, so it
   * is one huge page.
   */
  static ByteBuffer borrowBuffer() {
    ByteBuffer spare = SPARE.poll();
    return spare == null ? Chunks.hugePage() : spare.clear();
  }

  /** Closes a file, and takes its buffer back unless it was closed already. */
  static void close(FileChannel file, ByteBuffer borrowed) throws IOException {
    if (file.isOpen()) {
      file.close();
      SPARE.add(borrowed);
    }
  }

  /** Call it before the buffer is touched, which may by now be another file's. */
  static void requireOpen(FileChannel file) throws ClosedChannelException {
    if (!file.isOpen()) {
      throw new ClosedChannelException();
    }
  }

  /** Opens a file that exists, or returns null if its file system has no such writes. */
  static @Nullable FileChannel open(Path file) {
    try {
      // It is the JDK's only way, and naming it is a warning that cannot be silenced.
      var direct =
          (OpenOption)
              Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
      return PAGE_BYTES % Files.getFileStore(file).getBlockSize() == 0
          ? FileChannel.open(file, WRITE, direct)
          : null;
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException e) {
      return null;
    }
  }
}
