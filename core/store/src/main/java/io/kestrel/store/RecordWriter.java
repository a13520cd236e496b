package io.kestrel.store;

import static io.kestrel.store.FrameCipher.MAX_LENGTH;

import io.kestrel.codec.Encoder;
import java.io.IOException;
import javax.crypto.SecretKey;

/** Writes one encrypted file, under a temporary name until it is installed. */
final class RecordWriter {
  static final String TEMPORARY = ".tmp";
  private static final int MAX_WRITE_BYTES = 256 << 10;

  private final Folder folder;
  private final String name;
  private final Folder.Output file;
  private final FrameCipher cipher;
  private final Header header;
  private final Encoder pending = new Encoder();
  private long sealedEnd = Header.BYTES;

  RecordWriter(Folder folder, String name, Header header, SecretKey key, Folder.Output file)
      throws IOException {
    this.folder = folder;
    this.name = name;
    this.header = header;
    cipher = new FrameCipher(key);
    this.file = file;
    file.append(header.toBytes(), Header.BYTES);
  }

  /** What a record of this length takes in a file. */
  static int sealedBytes(int length) {
    return length + Math.max(1, Math.ceilDiv(length, MAX_LENGTH)) * FrameCipher.OVERHEAD_BYTES;
  }

  Header header() {
    return header;
  }

  /** The offset at which the next record's frames belong. */
  long sealedEnd() {
    return sealedEnd;
  }

  void write(byte[] record, int length) throws IOException {
    int offset = 0;
    do {
      offset = sealFrame(record, offset, length, pending);
      if (offset == length || pending.size() >= MAX_WRITE_BYTES) {
        writePending();
      }
    } while (offset < length);
  }

  /** Makes a record's frames, for a later {@link #append}, which another thread may be running. */
  void seal(byte[] record, int length, Encoder out) {
    int offset = 0;
    do {
      offset = sealFrame(record, offset, length, out);
    } while (offset < length);
  }

  void append(Encoder frames) throws IOException {
    file.append(frames.array(), frames.size());
  }

  /** Marks the end, so that a reader can tell a whole file from a shortened one. */
  void end() throws IOException {
    cipher.seal(FrameCipher.word(0, FrameCipher.FILE_ENDS), new byte[0], 0, pending);
    writePending();
  }

  void sync() throws IOException {
    file.sync();
  }

  void writeOut() throws IOException {
    file.writeOut();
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

  void discard() throws IOException {
    close();
    folder.delete(name + TEMPORARY);
  }

  /** Returns where the rest of the record begins. */
  private int sealFrame(byte[] record, int offset, int length, Encoder out) {
    int part = Math.min(length - offset, MAX_LENGTH);
    int kind = offset + part < length ? FrameCipher.RECORD_GOES_ON : FrameCipher.RECORD_ENDS;
    cipher.seal(FrameCipher.word(part, kind), record, offset, out);
    sealedEnd += part + FrameCipher.OVERHEAD_BYTES;
    return offset + part;
  }

  private void writePending() throws IOException {
    append(pending);
    pending.clear();
  }
}
