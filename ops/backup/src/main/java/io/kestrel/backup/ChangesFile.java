package io.kestrel.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.zip.CRC32C;

/**
 * Appends to the changes since a full backup. Each piece has the format of a backup.
 *
 * <pre>
 * head:  "KHSSCHG1" | end of the last piece (8) | continued (1) | CRC-32C of these (4)
 * piece: length (4) | sealed bytes
 * </pre>
 *
 * <p>The head is rewritten once a piece is on disk. So whatever lies beyond its end was being
 * written at a crash, and a file that stops short of it has been cut.
 */
public final class ChangesFile implements Closeable {
  static final int HEAD_BYTES = 21;
  private static final byte[] MAGIC = "KHSSCHG1".getBytes(US_ASCII);

  /** A continued file has a successor that holds all its IMSIs, with bounds at least as high. */
  record Head(long end, boolean continued) {
    static Head of(Path file) throws IOException {
      try (InputStream in = Files.newInputStream(file)) {
        byte[] bytes = Arrays.copyOf(in.readNBytes(HEAD_BYTES), HEAD_BYTES);
        ByteBuffer fields = ByteBuffer.wrap(bytes).position(MAGIC.length);
        var head = new Head(fields.getLong(), fields.get() != 0);
        if (!Arrays.equals(bytes, head.bytes())) {
          throw new IOException(file + " is no file of changes, or its start is damaged");
        }
        return head;
      }
    }

    private byte[] bytes() {
      ByteBuffer bytes = ByteBuffer.allocate(HEAD_BYTES);
      bytes.put(MAGIC).putLong(end).put((byte) (continued ? 1 : 0));
      var crc = new CRC32C();
      crc.update(bytes.array(), 0, bytes.position());
      return bytes.putInt((int) crc.getValue()).array();
    }
  }

  private final FileChannel channel;
  private long end;

  ChangesFile(Path file) throws IOException {
    end = Head.of(file).end;
    channel = FileChannel.open(file, WRITE);
  }

  /** Creates the file, or drops its pieces. */
  static void empty(Path file) throws IOException {
    Files.write(file, new Head(HEAD_BYTES, false).bytes(), CREATE, TRUNCATE_EXISTING, SYNC);
  }

  /** The first place from this one on at which a piece seems to begin, or else beyond any end. */
  static long seekPiece(Path file, long from) throws IOException {
    long magic = ByteBuffer.wrap(BackupCipher.MAGIC).getLong();
    try (InputStream in = readFrom(file, from + Integer.BYTES)) {
      long lastBytes = 0;
      long count = 0;
      for (int next; (next = in.read()) >= 0; ) {
        lastBytes = lastBytes << Byte.SIZE | next;
        count++;
        if (lastBytes == magic) {
          return from + count - Long.BYTES;
        }
      }
      return Long.MAX_VALUE;
    }
  }

  private static InputStream readFrom(Path file, long at) throws IOException {
    return new BufferedInputStream(Channels.newInputStream(FileChannel.open(file).position(at)));
  }

  public long end() {
    return end;
  }

  /** The piece is on disk when this returns. */
  public void append(byte[] piece) throws IOException {
    byte[] sized =
        ByteBuffer.allocate(Integer.BYTES + piece.length).putInt(piece.length).put(piece).array();
    write(end, sized);
    end += sized.length;
    write(0, new Head(end, false).bytes());
  }

  public void markContinued() throws IOException {
    write(0, new Head(end, true).bytes());
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void write(long at, byte[] bytes) throws IOException {
    Channels.newOutputStream(channel.position(at)).write(bytes);
    channel.force(false);
  }

  /** Reads the pieces between two places. Damage throws {@link UncheckedIOException}. */
  static final class Pieces implements Iterator<InputStream>, Closeable {
    private final DataInputStream in;
    private final long to;
    private long at;

    Pieces(Path file, long from, long to) throws IOException {
      in = new DataInputStream(readFrom(file, from));
      at = from;
      this.to = to;
    }

    /** Where the next one begins. */
    long at() {
      return at;
    }

    @Override
    public boolean hasNext() {
      return at < to;
    }

    @Override
    public InputStream next() {
      try {
        int length = in.readInt();
        if (length <= 0 || length > to - at - Integer.BYTES) {
          throw new IOException("the length of a piece is damaged");
        }
        byte[] piece = in.readNBytes(length);
        if (piece.length < length) {
          throw new EOFException();
        }
        at += Integer.BYTES + (long) length;
        return new ByteArrayInputStream(piece);
      } catch (EOFException e) {
        throw new UncheckedIOException(new IOException("the file is cut short", e));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void close() throws IOException {
      in.close();
    }
  }
}
