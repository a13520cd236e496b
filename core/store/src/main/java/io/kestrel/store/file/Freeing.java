package io.kestrel.store.file;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Frees a folder's large files in steps. The file system's journal would take all their blocks in
 * one commit, for which the log's flushes wait.
 *
 * <p>Even steps hold the flushes up if they follow each other at once. So in a surge they are
 * smaller and far apart, on a thread that no checkpoint waits for. See journal/late-attaches.md.
 */
final class Freeing {
  static final long STEP_BYTES = 4 << 20;

  /** The cache holds a file in pieces of up to this size, and fills one that is cut with zeros. */
  static final long GENTLE_STEP_BYTES = 2 << 20;

  /** Gentle steps take a third of the disk's time at most. */
  private static final int REST_PER_WORK = 2;

  /** The room of so many files may come late. Any further one is freed by its caller. */
  private static final int MOST_WAITING = 4;

  /** A slow disk frees the rest at once, since a checkpoint may be waiting. */
  private static final long PATIENCE_NANOS = 200_000_000;

  /** Deletes the file, or renames another over it. */
  interface Removal {
    void run() throws IOException;
  }

  private final Path folder;
  private final BooleanSupplier gentle;
  private final Executor thread;

  Freeing(Path folder, BooleanSupplier gentle) {
    this(
        folder,
        gentle,
        new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MOST_WAITING),
            Thread.ofPlatform().name("snapshot-free").daemon().factory()));
  }

  Freeing(Path folder, BooleanSupplier gentle, Executor thread) {
    this.folder = folder;
    this.gentle = gentle;
    this.thread = thread;
  }

  void remove(String name, Removal removal) throws IOException {
    Path file = folder.resolve(name);
    if (!goesWithItsName(file) || Files.size(file) <= 2 * STEP_BYTES) {
      removal.run();
      return;
    }
    var nameless = FileChannel.open(file, WRITE);
    boolean handedOver = false;
    try {
      removal.run();
      // Or a power loss could bring the name back, for a file that is cut short.
      Folders.sync(folder);
      handedOver = gentle.getAsBoolean() && handOver(nameless);
      if (!handedOver) {
        cutDown(nameless);
      }
    } finally {
      if (!handedOver) {
        nameless.close();
      }
    }
  }

  private boolean handOver(FileChannel nameless) {
    try {
      thread.execute(() -> freeGently(nameless));
      return true;
    } catch (RejectedExecutionException behind) {
      return false;
    }
  }

  private void freeGently(FileChannel nameless) {
    try (nameless) {
      for (long startNanos = System.nanoTime();
          gentle.getAsBoolean() && cut(nameless, GENTLE_STEP_BYTES);
          startNanos = System.nanoTime()) {
        LockSupport.parkNanos(REST_PER_WORK * (System.nanoTime() - startNanos));
      }
      cutDown(nameless);
    } catch (IOException failure) {
      // Closing it has freed the rest, and a broken disk will fail the log's next write too.
    }
  }

  private static void cutDown(FileChannel nameless) throws IOException {
    long startNanos = System.nanoTime();
    while (cut(nameless, STEP_BYTES) && System.nanoTime() - startNanos < PATIENCE_NANOS) {}
  }

  /** The start stays whole, since another thread may be reading the header. */
  private static boolean cut(FileChannel nameless, long bytes) throws IOException {
    long left = (nameless.size() - 1) / bytes * bytes;
    if (left < bytes) {
      return false;
    }
    nameless.truncate(left).force(false);
    return true;
  }

  /** A file that was set aside has a second name, under which it must stay whole. */
  private static boolean goesWithItsName(Path file) throws IOException {
    return Files.isRegularFile(file, NOFOLLOW_LINKS)
        && Files.isWritable(file)
        && Files.getAttribute(file, "unix:nlink").equals(1);
  }
}
