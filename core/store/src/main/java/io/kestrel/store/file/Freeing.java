package io.kestrel.store.file;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Frees a large file in steps. The file system's journal would take all its blocks in one commit,
 * for which the log's flushes wait.
 */
final class Freeing {
  static final long STEP_BYTES = 4 << 20;

  /** A slow disk frees the rest at once, since a checkpoint may be waiting. */
  private static final long PATIENCE_NANOS = 200_000_000;

  /** Deletes the file, or renames another over it. */
  interface Removal {
    void run() throws IOException;
  }

  private Freeing() {}

  static void remove(Path folder, String name, Removal removal) throws IOException {
    Path file = folder.resolve(name);
    if (!goesWithItsName(file) || Files.size(file) <= 2 * STEP_BYTES) {
      removal.run();
      return;
    }
    try (var nameless = FileChannel.open(file, WRITE)) {
      removal.run();
      // Or a power loss could bring the name back, for a file that is cut short.
      Folders.sync(folder);
      long startNanos = System.nanoTime();
      long size = nameless.size();
      // The start stays whole, since another thread may be reading the header.
      do {
        size -= STEP_BYTES;
        nameless.truncate(size).force(false);
      } while (size >= 2 * STEP_BYTES && System.nanoTime() - startNanos < PATIENCE_NANOS);
    }
  }

  /** A file that was set aside has a second name, under which it must stay whole. */
  private static boolean goesWithItsName(Path file) throws IOException {
    return Files.isRegularFile(file, NOFOLLOW_LINKS)
        && Files.isWritable(file)
        && Files.getAttribute(file, "unix:nlink").equals(1);
  }
}
