package io.kestrel.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/**
 * The files of one {@link Store}. Every call blocks. Two threads may call at once, on different
 * files. Until it is synced, a change may be lost with the power, in whole or in part.
 */
public interface Folder {
  /** The names of the files, sorted. */
  List<String> list() throws IOException;

  /**
   * Starts an empty file, replacing any of that name.
   *
   * @param reserveBytes how many zeros may be kept behind the data, to make small syncs quick
   */
  Output create(String name, int reserveBytes) throws IOException;

  /**
   * Starts a snapshot's file, which waits for room rather than take the last of a reserve.
   *
   * @param whileWaiting runs now and then on the thread that waits
   */
  default Output createSnapshot(String name, Runnable whileWaiting) throws IOException {
    return create(name, 0);
  }

  /** Opens a file that exists, to write anywhere in it. */
  Editor edit(String name) throws IOException;

  /** The same for writes of whole, aligned pages of 4 KiB, which no start is in a hurry to read. */
  default Editor editPages(String name) throws IOException {
    return edit(name);
  }

  InputStream read(String name) throws IOException;

  /** Makes durable what an earlier process wrote to the file. */
  void sync(String name) throws IOException;

  /** Atomically replaces {@code to}. An open file stays open. */
  void rename(String from, String to) throws IOException;

  /** Gives a file a second name, under which it outlives the first. */
  void link(String name, String second) throws IOException;

  void delete(String name) throws IOException;

  /** Makes every creation, renaming and deletion durable. */
  void syncNames() throws IOException;

  /** Whether only a reserve is left, so that little more may be written. It does not block. */
  boolean isFull();

  /** This folder's share of the disk's free room, as last measured. It does not block. */
  long freeBytes();

  /** Asks that a snapshot of this size can be written even on a full disk. It does not block. */
  default void holdRoom(long snapshotBytes) {}

  /**
   * In a surge, new snapshots and new files with a reserve pass the system's cache by. That saves
   * CPU time, but a start must then read them from the disk. The room of a large file that is
   * removed may also come a few seconds late. It does not block.
   */
  default void setSurging(boolean surging) {}

  /** A file that is changed in place. A power cut keeps or undoes each sector's change whole. */
  interface Editor extends Closeable {
    void write(long position, byte[] bytes, int offset, int length) throws IOException;

    void sync() throws IOException;
  }

  /** A file that is being written. */
  interface Output extends Closeable {
    /** Appends the first {@code length} bytes. */
    void append(byte[] bytes, int length) throws IOException;

    void sync() throws IOException;

    /** Sees to it that no other file's sync will find much of this one still to be written. */
    default void writeOut() throws IOException {
      sync();
    }

    /** Durably replaces the file's first bytes. They fit a sector, which no power cut tears. */
    void overwrite(byte[] bytes) throws IOException;
  }
}
