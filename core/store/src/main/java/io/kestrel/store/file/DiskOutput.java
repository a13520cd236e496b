package io.kestrel.store.file;

import io.kestrel.store.Folder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * Appends to a file. With a reserve, it writes zeros ahead of the data: a sync that neither grows
 * the file nor allocates blocks need not wait for the file system's journal.
 */
class DiskOutput implements Folder.Output {
  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(256 << 10);

  private final FileChannel channel;
  private final ByteBuffer zeros;
  private final Room room;
  private long dataEnd;
  private long syncedEnd;
  private long fileEnd;

  DiskOutput(FileChannel channel, int reserveBytes, Room room) {
    this.room = room;
    this.channel = channel;
    zeros = ZEROS.slice(0, Math.min(reserveBytes, ZEROS.capacity()));
  }

  @Override
  public void append(byte[] bytes, int length) throws IOException {
    dataEnd = write(ByteBuffer.wrap(bytes, 0, length), dataEnd);
  }

  @Override
  public void sync() throws IOException {
    // Large batches would use a reserve up at once, and only double the bytes written.
    boolean small = dataEnd - syncedEnd < zeros.capacity() / 4;
    if (small && dataEnd > fileEnd) {
      int bytes = room.isFull() ? Reserve.SLICE_BYTES / 2 : Integer.MAX_VALUE;
      fileEnd = write(zeros.clear().limit(Math.min(bytes, zeros.capacity())), dataEnd);
    }
    try {
      force();
    } catch (IOException e) {
      // Linux keeps the unwritten pages as clean, so the next start would take them for durable.
      channel.truncate(syncedEnd);
      throw e;
    }
    syncedEnd = dataEnd;
  }

  @Override
  public void overwrite(byte[] bytes) throws IOException {
    write(ByteBuffer.wrap(bytes), 0);
    force();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  void force() throws IOException {
    channel.force(false);
  }

  private long write(ByteBuffer bytes, long position) throws IOException {
    return write(channel, room, bytes, position);
  }

  /** Returns the position behind the bytes. */
  static long write(FileChannel channel, Room room, ByteBuffer bytes, long position)
      throws IOException {
    long end = position;
    while (bytes.hasRemaining()) {
      long at = end;
      end += room.write(() -> channel.write(bytes, at));
    }
    return end;
  }
}
