package io.kestrel.store.file;

import static io.kestrel.store.file.DirectIo.PAGE_BYTES;

import io.kestrel.store.Folder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Appends by {@link DirectIo}, on one thread. The file ends in zeros, up to a whole page. */
final class DirectOutput implements Folder.Output {
  private static final byte[] ZEROS = new byte[PAGE_BYTES];

  private final FileChannel channel;
  private final Room room;
  private final ByteBuffer memory = DirectIo.borrowBuffer();
  private final ByteBuffer unwritten;

  /** Where in the file the buffer begins. */
  private long start;

  DirectOutput(FileChannel channel, int writeBytes, Room room) {
    this.channel = channel;
    this.room = room;
    unwritten = memory.slice(0, writeBytes);
  }

  @Override
  public void append(byte[] bytes, int length) throws IOException {
    DirectIo.requireOpen(channel);
    for (int done = 0; done < length; ) {
      int part = Math.min(length - done, unwritten.remaining());
      unwritten.put(bytes, done, part);
      done += part;
      if (!unwritten.hasRemaining()) {
        write();
      }
    }
  }

  @Override
  public void sync() throws IOException {
    DirectIo.requireOpen(channel);
    write();
    channel.force(false);
  }

  @Override
  public void writeOut() {
    // Nothing piles up.
  }

  @Override
  public void overwrite(byte[] bytes) {
    throw new UnsupportedOperationException("only logs and snapshots pass the cache by");
  }

  @Override
  public void close() throws IOException {
    DirectIo.close(channel, memory);
  }

  /** A page that is only begun stays in the buffer, and is written again with what follows. */
  private void write() throws IOException {
    int end = unwritten.position();
    int whole = end & -PAGE_BYTES;
    unwritten.put(ZEROS, 0, -end & PAGE_BYTES - 1).flip();
    DiskOutput.write(channel, room, unwritten, start);
    unwritten.limit(end).position(whole).compact();
    start += whole;
  }
}
