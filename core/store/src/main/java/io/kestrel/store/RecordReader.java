package io.kestrel.store;

import io.kestrel.codec.Decoder;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the records of one encrypted file, for as long as they are authentic. */
final class RecordReader implements Closeable {
  private static final int READ_BYTES = 256 << 10;

  private final InputStream in;
  private final FrameCipher cipher;
  private final byte[] sealed = new byte[FrameCipher.MAX_LENGTH + FrameCipher.TAG_BYTES];
  private byte[] plain = new byte[0];
  private boolean whole;

  RecordReader(Folder folder, StoredFile file) throws IOException {
    cipher = new FrameCipher(file.key());
    in = new BufferedInputStream(folder.read(file.name()), READ_BYTES);
    in.skipNBytes(Header.BYTES);
  }

  /** The next record, or null where the file ends, is torn or is damaged. */
  @Nullable Decoder next() throws IOException {
    int size = 0;
    while (fill(Integer.BYTES)) {
      int word = new Decoder(sealed).getInt();
      int length = FrameCipher.length(word);
      if (length > FrameCipher.MAX_LENGTH || !fill(length + FrameCipher.TAG_BYTES)) {
        break;
      }
      if (size + length > plain.length) {
        plain = Arrays.copyOf(plain, 2 * (size + length));
      }
      if (!cipher.open(word, sealed, plain, size)) {
        break;
      }
      size += length;
      if (FrameCipher.kind(word) == FrameCipher.RECORD_ENDS) {
        return new Decoder(Arrays.copyOf(plain, size));
      }
      whole = FrameCipher.kind(word) == FrameCipher.FILE_ENDS;
    }
    return null;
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
    return in.readNBytes(sealed, 0, length) == length;
  }
}
