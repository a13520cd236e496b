package io.kestrel.store.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Files that hold room back on a node's disk. A write that finds the disk full deletes one and
 * tries again, or waits if none is left. They go one at a time, so that whatever has filled the
 * disk cannot take all of them.
 *
 * <p>Only snapshots can shorten a log, so there are further pieces for one snapshot of each shard.
 */
public final class Reserve {
  static final int PIECES = 32;

  /** No snapshot takes these. The logs spend some of the others before they stand still. */
  static final int LAST_PIECES = PIECES / 2;

  /** The last pieces go in these, since every start of every shard needs one or two. */
  static final int SLICE_BYTES = 32 << 10;

  private static final int MAX_PIECE_BYTES = 1 << 20;

  /** On a small disk, the reserve is one part in this many. */
  private static final int DISK_PARTS = 16;

  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  private final Path directory;
  private final Room.Write<Long> freeBytes;
  private final int pieceBytes;
  private final Consumer<String> log;
  private final ArrayDeque<Path> pieces = new ArrayDeque<>();
  private final List<Share> shares = new CopyOnWriteArrayList<>();
  private int wantedPieces;
  private volatile long measuredFreeBytes;
  private volatile boolean full;

  private final class Share implements Room {
    private volatile long heldBytes;

    @Override
    public <T> T write(Write<T> write) throws IOException {
      return repeat(write, true, () -> {});
    }

    @Override
    public <T> T writeSnapshot(Write<T> write, Runnable whileWaiting) throws IOException {
      return repeat(write, false, whileWaiting);
    }

    @Override
    public void hold(long snapshotBytes) {
      heldBytes = snapshotBytes;
    }

    @Override
    public long freeBytes() {
      return measuredFreeBytes / shares.size();
    }

    @Override
    public boolean isFull() {
      return full;
    }
  }

  /** Keeps its files in a directory that exists. */
  public static Reserve in(Path directory, Consumer<String> log) throws IOException {
    FileStore disk = Files.getFileStore(directory);
    return new Reserve(directory, disk.getTotalSpace(), disk::getUsableSpace, log);
  }

  Reserve(Path directory, long diskBytes, Room.Write<Long> freeBytes, Consumer<String> log)
      throws IOException {
    this.directory = directory;
    this.freeBytes = freeBytes;
    this.log = log;
    pieceBytes = Math.clamp(diskBytes / DISK_PARTS / PIECES, 1, MAX_PIECE_BYTES);
    while (isWhole(nextPiece())) {
      pieces.add(nextPiece());
    }
    wantedPieces = pieces.size();
    refill();
  }

  /** The room of one more shard. */
  public Room share() {
    Share share = new Share();
    shares.add(share);
    return share;
  }

  /** The room of files that do not grow, and so get no part of what is free. */
  public Room forFixedFiles() {
    return new Share();
  }

  /** Builds the reserve up again, once some more would stay free. Call it every few seconds. */
  public synchronized void refill() throws IOException {
    long heldBytes = shares.stream().mapToLong(share -> share.heldBytes).sum();
    wantedPieces = Math.max(wantedPieces, PIECES + (int) Math.ceilDiv(heldBytes, pieceBytes));
    measuredFreeBytes = freeBytes.run();
    int missing = wantedPieces - pieces.size();
    if (missing > 0 && measuredFreeBytes >= (long) (missing + PIECES) * pieceBytes) {
      byte[] filling = new byte[pieceBytes];
      new SplittableRandom().nextBytes(filling); // A file system may compress zeros.
      try {
        while (pieces.size() < wantedPieces) {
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

  private <T> T repeat(Room.Write<T> write, boolean mayTakeLast, Runnable whileWaiting)
      throws IOException {
    while (true) {
      try {
        return write.run();
      } catch (IOException e) {
        if (!isLackOfRoom(e)) {
          throw e;
        }
        if (!spendPiece(mayTakeLast)) {
          whileWaiting.run();
          LockSupport.parkNanos(RETRY_PAUSE.toNanos());
        }
      }
    }
  }

  private synchronized boolean spendPiece(boolean mayTakeLast) throws IOException {
    if (pieces.size() > LAST_PIECES) {
      Files.deleteIfExists(pieces.removeLast());
    } else if (!mayTakeLast || !spendSlice()) {
      return false;
    }
    noteFullness();
    return true;
  }

  /** A piece that has been begun no longer counts as one, and lies just behind those that do. */
  private boolean spendSlice() throws IOException {
    if (Files.notExists(nextPiece()) && pieces.pollLast() == null) {
      return false;
    }
    long leftBytes = Files.exists(nextPiece()) ? Files.size(nextPiece()) - SLICE_BYTES : 0;
    if (leftBytes <= 0) {
      Files.deleteIfExists(nextPiece());
    } else {
      try (FileChannel piece = FileChannel.open(nextPiece(), StandardOpenOption.WRITE)) {
        piece.truncate(leftBytes);
      }
    }
    return true;
  }

  private void noteFullness() {
    if (full != pieces.size() < wantedPieces) {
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
