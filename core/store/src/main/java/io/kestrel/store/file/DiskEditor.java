package io.kestrel.store.file;

import io.kestrel.store.Folder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Changes a file in place. On a copy-on-write file system, even that takes room. */
record DiskEditor(FileChannel channel, Room room) implements Folder.Editor {
  @Override
  public void write(long position, byte[] bytes, int offset, int length) throws IOException {
    DiskOutput.write(channel, room, ByteBuffer.wrap(bytes, offset, length), position);
  }

  @Override
  public void sync() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
