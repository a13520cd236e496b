package io.kestrel.store.file;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kestrel.store.Folder;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A directory, locked against other processes until it is closed or the process ends. */
public final class DiskFolder implements Folder, Closeable {
  private static final String LOCK = "lock";

  /** A drain takes two such writes. The spool's sync would queue behind a longer one. */
  private static final int LOG_WRITE_BYTES = 896 << 10;

  private static final int SNAPSHOT_WRITE_BYTES = 512 << 10;

  private final Path directory;
  private final FileChannel lock;
  private final Room room;
  private final Freeing freeing;
  private volatile boolean surging;

  public DiskFolder(Path directory) throws IOException {
    this(directory, Room.UNGUARDED);
  }

  /** Creates the directory if it is missing. */
  public DiskFolder(Path directory, Room room) throws IOException {
    this.room = room;
    this.directory = directory.toAbsolutePath();
    freeing = new Freeing(this.directory, () -> surging && !isFull());
    lock =
        room.write(() -> {
          Folders.createPrivate(directory);
          return FileChannel.open(directory.resolve(LOCK), CREATE, WRITE);
        });
    if (!tryLock()) {
      lock.close();
      throw new IOException(directory + " is in use by another node: stop that one first");
    }
  }

  @Override
  public List<String> list() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public Output create(String name, int reserveBytes) throws IOException {
    return create(name, reserveBytes, reserveBytes > 0 ? LOG_WRITE_BYTES : 0, room);
  }

  @Override
  public Output createSnapshot(String name, Runnable whileWaiting) throws IOException {
    return create(
        name,
        0,
        SNAPSHOT_WRITE_BYTES,
        new Room() {
          @Override
          public <T> T write(Write<T> write) throws IOException {
            return room.writeSnapshot(write, whileWaiting);
          }
        });
  }

  @Override
  public Editor edit(String name) throws IOException {
    return new DiskEditor(FileChannel.open(directory.resolve(name), WRITE), room);
  }

  @Override
  public Editor editPages(String name) throws IOException {
    FileChannel direct = DirectIo.open(directory.resolve(name));
    return direct == null ? edit(name) : new DirectEditor(direct, room);
  }

  @Override
  public InputStream read(String name) throws IOException {
    return Files.newInputStream(directory.resolve(name));
  }

  @Override
  public void sync(String name) throws IOException {
    Folders.sync(directory.resolve(name));
  }

  @Override
  public void rename(String from, String to) throws IOException {
    freeing.remove(
        to,
        () ->
            room.write(
                () -> Files.move(directory.resolve(from), directory.resolve(to), ATOMIC_MOVE)));
  }

  @Override
  public void link(String name, String second) throws IOException {
    room.write(() -> Files.createLink(directory.resolve(second), directory.resolve(name)));
  }

  @Override
  public void delete(String name) throws IOException {
    freeing.remove(name, () -> Files.deleteIfExists(directory.resolve(name)));
  }

  @Override
  public void syncNames() throws IOException {
    Folders.sync(directory);
  }

  @Override
  public boolean isFull() {
    return room.isFull();
  }

  @Override
  public long freeBytes() {
    return room.freeBytes();
  }

  @Override
  public void holdRoom(long snapshotBytes) {
    room.hold(snapshotBytes);
  }

  @Override
  public void setSurging(boolean now) {
    surging = now;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  /** {@code directBytes} is the size of a direct write, or 0 if the file must have none. */
  private Output create(String name, int reserveBytes, int directBytes, Room source)
      throws IOException {
    Path file = directory.resolve(name);
    FileChannel cached =
        source.write(() -> FileChannel.open(file, CREATE, TRUNCATE_EXISTING, WRITE));
    FileChannel direct = surging && directBytes > 0 ? DirectIo.open(file) : null;
    if (direct == null) {
      return new DiskOutput(cached, reserveBytes, source);
    }
    cached.close();
    return new DirectOutput(direct, directBytes, source);
  }

  private boolean tryLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }
}
