package io.kestrel.store.file;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Files that hold room back on a node's disk. A write that finds the disk full deletes one and
 * tries again, or waits if none is left. They go one at a time, so that whatever has filled the
 * disk cannot take all of them.
 */
public final class Reserve implements Room {
  static final int PIECES = 32;

  private static final int MAX_PIECE_BYTES = 1 << 20;

  /** On a small disk, the reserve is one part in this many. */
  private static final int DISK_PARTS = 16;

  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  private final Path directory;
  private final Write<Long> freeBytes;
  private final int pieceBytes;
  private final Consumer<String> log;
  private final ArrayDeque<Path> pieces = new ArrayDeque<>();
  private volatile boolean full;

  /** Keeps its files in a directory that exists. */
  public static Reserve in(Path directory, Consumer<String> log) throws IOException {
    FileStore disk = Files.getFileStore(directory);
    return new Reserve(directory, disk.getTotalSpace(), disk::getUsableSpace, log);
  }

  Reserve(Path directory, long diskBytes, Write<Long> freeBytes, Consumer<String> log)
      throws IOException {
    this.directory = directory;
    this.freeBytes = freeBytes;
    this.log = log;
    pieceBytes = Math.clamp(diskBytes / DISK_PARTS / PIECES, 1, MAX_PIECE_BYTES);
    while (pieces.size() < PIECES && isWhole(nextPiece())) {
      pieces.add(nextPiece());
    }
    refill();
  }

  @Override
  public <T> T write(Write<T> write) throws IOException {
    while (true) {
      try {
        return write.run();
      } catch (IOException e) {
        if (!isLackOfRoom(e)) {
          throw e;
        }
        if (!spendPiece()) {
          LockSupport.parkNanos(RETRY_PAUSE.toNanos());
        }
      }
    }
  }

  @Override
  public boolean isFull() {
    return full;
  }

  /** Builds the reserve up again, once as much again would stay free. Call it every few seconds. */
  public synchronized void refill() throws IOException {
    int missing = PIECES - pieces.size();
    if (missing > 0 && freeBytes.run() >= (long) (missing + PIECES) * pieceBytes) {
      byte[] filling = new byte[pieceBytes];
      new SplittableRandom().nextBytes(filling); // A file system may compress zeros.
      try {
        while (pieces.size() < PIECES) {
          pieces.add(Files.write(nextPiece(), filling));
        }
      } catch (IOException e) {
        if (!isLackOfRoom(e)) {
          throw e;
        }
        Files.deleteIfExists(nextPiece());
      }
    }
    noteFullness();
  }

  private synchronized boolean spendPiece() throws IOException {
    if (pieces.isEmpty()) {
      return false;
    }
    Files.deleteIfExists(pieces.removeLast());
    noteFullness();
    return true;
  }

  private void noteFullness() {
    if (full != pieces.size() < PIECES) {
      full = !full;
      log.accept(
          full
              ? "The data disk is full: this node takes no changes until it has room"
              : "The data disk has room again");
    }
  }

  /** Java gives no error number, and the message is in the host's language. */
  private boolean isLackOfRoom(IOException failure) throws IOException {
    String message = String.valueOf(failure.getMessage());
    return message.contains("No space left")
        || message.contains("quota exceeded")
        || freeBytes.run() == 0;
  }

  private boolean isWhole(Path piece) throws IOException {
    return Files.exists(piece) && Files.size(piece) == pieceBytes;
  }

  private Path nextPiece() {
    return directory.resolve("reserve-" + pieces.size());
  }
}
