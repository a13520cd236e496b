package io.kestrel.store.file;

import io.kestrel.store.Folder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Changes whole pages of a file by {@link DirectIo}, for one thread at a time. */
final class DirectEditor implements Folder.Editor {
  private static final int WRITE_BYTES = 1 << 20;

  private final FileChannel channel;
  private final Room room;

  /** Given an array, JDK 25 copies it to an aligned buffer of its own, and leaks that. */
  private final ByteBuffer pages = DirectIo.borrowBuffer();

  DirectEditor(FileChannel channel, Room room) {
    this.channel = channel;
    this.room = room;
  }

  @Override
  public void write(long position, byte[] bytes, int offset, int length) throws IOException {
    DirectIo.requireOpen(channel);
    for (int done = 0; done < length; done += WRITE_BYTES) {
      pages.clear().put(bytes, offset + done, Math.min(length - done, WRITE_BYTES)).flip();
      DiskOutput.write(channel, room, pages, position + done);
    }
  }

  @Override
  public void sync() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    DirectIo.close(channel, pages);
  }
}
