package io.kestrel.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import javax.crypto.SecretKey;

/** Writes one encrypted file, under a temporary name until it is installed. */
final class RecordWriter {
  static final String TEMPORARY = ".tmp";
  private static final int MAX_WRITE_BYTES = 256 << 10;

  private final Folder folder;
  private final String name;
  private final Folder.Output file;
  private final FrameCipher cipher;
  private ByteBuffer pending = ByteBuffer.allocate(0);

  RecordWriter(Folder folder, String name, Header header, SecretKey key, Folder.Output file)
      throws IOException {
    this.folder = folder;
    this.name = name;
    cipher = new FrameCipher(key);
    this.file = file;
    file.append(header.toBytes(), Header.BYTES);
  }

  void write(byte[] record, int length) throws IOException {
    int offset = 0;
    for (; length - offset > FrameCipher.MAX_LENGTH; offset += FrameCipher.MAX_LENGTH) {
      frame(FrameCipher.RECORD_GOES_ON, record, offset, FrameCipher.MAX_LENGTH);
    }
    frame(FrameCipher.RECORD_ENDS, record, offset, length - offset);
    drain();
  }

  /** Marks the end, so that a reader can tell a whole file from a shortened one. */
  void end() throws IOException {
    frame(FrameCipher.FILE_ENDS, new byte[0], 0, 0);
    drain();
  }

  void sync() throws IOException {
    file.sync();
  }

  /** Durably gives the file its name. */
  void install() throws IOException {
    install(folder, name, file);
  }

  static void install(Folder folder, String name, Folder.Output file) throws IOException {
    file.sync();
    folder.rename(name + TEMPORARY, name);
    folder.syncNames();
  }

  void close() throws IOException {
    file.close();
  }

  private void frame(int kind, byte[] plain, int offset, int length) throws IOException {
    if (pending.position() >= MAX_WRITE_BYTES) {
      drain();
    }
    int needed = pending.position() + length + FrameCipher.OVERHEAD_BYTES;
    if (needed > pending.capacity()) {
      pending = ByteBuffer.allocate(2 * needed).order(ByteOrder.LITTLE_ENDIAN).put(pending.flip());
    }
    cipher.seal(FrameCipher.word(length, kind), plain, offset, pending);
  }

  private void drain() throws IOException {
    file.append(pending.array(), pending.position());
    pending.clear();
  }
}
