package io.kestrel.store;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.LittleEndian;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the records of one encrypted file, for as long as they are authentic. */
final class RecordReader implements Closeable {
  /** Small enough to stay in the processor's cache until it is decrypted. */
  private static final int READ_BYTES = 128 << 10;

  private final InputStream in;
  private final FrameCipher cipher;
  private final byte[] sealed = new byte[READ_BYTES];
  private int start;
  private int end;
  private byte[] plain = new byte[0];
  private boolean whole;

  RecordReader(Folder folder, StoredFile file) throws IOException {
    cipher = new FrameCipher(file.key());
    in = folder.read(file.name());
    in.skipNBytes(Header.BYTES);
  }

  /** The next record, valid until the next call, or null where the file ends or is damaged. */
  @Nullable Decoder next() throws IOException {
    int size = 0;
    while (fill(Integer.BYTES)) {
      int word = LittleEndian.getInt(sealed, start);
      int length = FrameCipher.length(word);
      if (length > FrameCipher.MAX_LENGTH || !fill(length + FrameCipher.OVERHEAD_BYTES)) {
        break;
      }
      if (size + length > plain.length) {
        plain = Arrays.copyOf(plain, 2 * (size + length));
      }
      if (!cipher.open(word, sealed, start + Integer.BYTES, plain, size)) {
        break;
      }
      start += length + FrameCipher.OVERHEAD_BYTES;
      size += length;
      if (FrameCipher.kind(word) == FrameCipher.RECORD_ENDS) {
        return new Decoder(plain, 0, size);
      }
      whole = FrameCipher.kind(word) == FrameCipher.FILE_ENDS;
    }
    return null;
  }

  /** Judges all from the frame at which {@link #next} has stopped. */
  Tail tail() throws IOException {
    byte[] unread = in.readNBytes(Tail.MAX_BYTES);
    byte[] rest = Arrays.copyOfRange(sealed, start, end + unread.length);
    System.arraycopy(unread, 0, rest, end - start, unread.length);
    return Tail.of(rest);
  }

  /** Whether the mark of {@link RecordWriter#end} has been read. */
  boolean isWhole() {
    return whole;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private boolean fill(int length) throws IOException {
    if (end - start < length) {
      System.arraycopy(sealed, start, sealed, 0, end - start);
      end -= start;
      start = 0;
      end += in.readNBytes(sealed, end, sealed.length - end);
    }
    return end - start >= length;
  }
}
