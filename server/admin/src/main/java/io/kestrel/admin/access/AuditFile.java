package io.kestrel.admin.access;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends whole lines, on a thread of its own, so that a hung disk holds up nobody for long. */
final class AuditFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final long PATIENCE_MILLIS = 1000;

  /** Room for the outcomes of all the writes that can be under way when the disk hangs. */
  private static final int MAX_QUEUED_LINES = 200_000;

  private final AuditPlace place;
  private final Path path;
  private final AtomicLong lost = new AtomicLong();
  private final AtomicBoolean hasComplained = new AtomicBoolean();
  private final ThreadPoolExecutor writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          MILLISECONDS,
          new LinkedBlockingQueue<>(MAX_QUEUED_LINES),
          Thread.ofPlatform().daemon().name("audit-log").factory());

  /** The last line that somebody stopped waiting for. */
  private volatile Future<Boolean> overdue = CompletableFuture.completedFuture(true);

  private volatile OutputStream file;
  private @Nullable Object fileKey;

  /** What the file may still take. */
  private long roomBytes;

  AuditFile(AuditPlace place) throws IOException {
    this.place = place;
    path = place.file();
    file = open(path);
    fileKey = keyAtPath();
    dropTornLine();
  }

  private static OutputStream open(Path path) throws IOException {
    // It holds IMSIs and numbers.
    Files.newByteChannel(
            path,
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.APPEND),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))
        .close();
    return new FileOutputStream(path.toFile(), true);
  }

  /**
   * For a line that no change rests on. While the disk hangs, it leaves the queue to the others.
   */
  void appendOrLose(byte[] line) {
    if (overdue.isDone()) {
      append(line);
    } else {
      lose("its disk hangs");
    }
  }

  /** For a line that must come before its change. While the disk hangs, it is not even queued. */
  boolean tryAppend(byte[] line) {
    return overdue.isDone() && append(line);
  }

  /** Returns whether the line is in the file. While the disk hangs, it only joins the queue. */
  boolean append(byte[] line) {
    try {
      Future<Boolean> written = writer.submit(() -> write(line));
      try {
        return overdue.isDone() && written.get(PATIENCE_MILLIS, MILLISECONDS);
      } catch (TimeoutException _) {
        overdue = written;
      }
    } catch (RejectedExecutionException e) {
      lose(writer.isShutdown() ? "it is closed" : "its disk hangs");
    } catch (ExecutionException e) {
      lose(String.valueOf(e.getMessage()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return false;
  }

  long lost() {
    return lost.get();
  }

  private boolean write(byte[] line) {
    if (roomBytes <= 0) {
      rotateIfFull();
    }
    try {
      // A rotation, ours or another program's, has taken the file away.
      if (!Objects.equals(fileKey, keyAtPath())) {
        OutputStream former = file;
        file = open(path);
        fileKey = keyAtPath();
        former.close();
      }
      file.write(line);
      roomBytes -= line.length;
      return true;
    } catch (IOException e) {
      lose(String.valueOf(e.getMessage()));
      dropTornLine();
      return false;
    }
  }

  private @Nullable Object keyAtPath() throws IOException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  /** The file has the last word on its size, since another program may have shortened it. */
  private void rotateIfFull() {
    roomBytes = place.fileBytes() - path.toFile().length();
    if (roomBytes > 0) {
      return;
    }
    // Even an attempt that fails drops the oldest file, so the next must wait as long.
    roomBytes = place.fileBytes();
    try {
      long pushedOut = place.linesAtStake();
      place.rotate();
      if (pushedOut > 0) {
        lost.addAndGet(pushedOut);
        LOG.error("The audit log is full: {} recent lines were deleted", pushedOut);
      }
    } catch (RuntimeException e) {
      LOG.error("Cannot rotate the audit log: {}", e.getMessage());
    }
  }

  /** A full disk or a power cut can leave part of a line, which would spoil the next one. */
  private void dropTornLine() {
    try (var log = Files.newByteChannel(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      var last = ByteBuffer.allocate(1);
      long end = log.size();
      while (end > 0 && log.position(end - 1).read(last.clear()) == 1 && last.get(0) != '\n') {
        end--;
      }
      log.truncate(end);
    } catch (IOException e) {
      // The file may be append-only.
      LOG.debug("Cannot shorten the audit log: {}", e.getMessage());
    }
  }

  private void lose(String reason) {
    lost.incrementAndGet();
    if (!hasComplained.getAndSet(true)) {
      LOG.error("Cannot write the audit log: {}", reason);
    }
  }

  @Override
  public void close() throws IOException {
    writer.shutdown();
    try (var _ = file) {
      if (!writer.awaitTermination(PATIENCE_MILLIS, MILLISECONDS)) {
        lose("its disk hangs");
        lost.addAndGet(writer.shutdownNow().size());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
