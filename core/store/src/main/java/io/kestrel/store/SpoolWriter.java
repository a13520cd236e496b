package io.kestrel.store;

import io.kestrel.codec.LittleEndian;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Writes flushes round a spool's file. Only the spool's thread changes it.
 *
 * <pre>
 * file:  a page with the header | a ring of sectors
 * flush: whole pages of sectors, whose payloads are: length 4 | pieces | filling
 * piece: shard 4 | batch 8 | segment's sequence 8 | its id 8 | offset in it 8 | length 4 | frames
 * </pre>
 */
final class SpoolWriter {
  static final String NAME = Kind.SPOOL.fileName(0);

  /** The system writes whole pages, so flushes share none. */
  static final int PAGE_BYTES = 4096;

  private static final int PAGE_SECTORS = PAGE_BYTES / Sector.BYTES;
  private static final int MOST_FLUSH_BYTES = 1 << 20;
  private static final int PIECE_HEAD_BYTES = 40;

  private final long id;
  private final int sectors;
  private final Sector sector;
  private final Folder.Editor file;
  private final SpoolReceipt receipt;
  private final byte[] flush;
  private final byte[] pieceHead = new byte[PIECE_HEAD_BYTES];
  private int payloadBytes = Integer.BYTES;
  private volatile long end;

  private SpoolWriter(Folder folder, long id, int bytes) throws IOException {
    this.id = id;
    sectors = bytes / PAGE_BYTES * PAGE_SECTORS;
    sector = new Sector(id);
    flush = new byte[Math.min(MOST_FLUSH_BYTES, sectors * Sector.BYTES)];
    folder.create(NAME, 0).close();
    file = folder.editPages(NAME);
    receipt = new SpoolReceipt(folder, id);
  }

  /** Returns null if the disk has filled up meanwhile, since the logs need its reserve. */
  static @Nullable SpoolWriter create(Folder folder, long id, int bytes) throws IOException {
    var writer = new SpoolWriter(folder, id, bytes);
    if (writer.fill(folder)) {
      return writer;
    }
    writer.close();
    delete(folder);
    return null;
  }

  static void delete(Folder folder) throws IOException {
    for (String name : folder.list()) {
      if (name.equals(NAME) || name.equals(SpoolReceipt.NAME)) {
        folder.delete(name);
        folder.syncNames();
      }
    }
  }

  /** Writes the whole file, so that no flush grows it or meets a sector that is not sound. */
  private boolean fill(Folder folder) throws IOException {
    byte[] header =
        new Header(Spool.SINCE.number(), Kind.SPOOL, 0, id, 0, 0, sectors, 0, 0).toBytes();
    System.arraycopy(header, 0, flush, 0, header.length);
    file.write(0, flush, 0, PAGE_BYTES);
    int step = flush.length / Sector.BYTES;
    for (int from = 0; from < sectors; from += step) {
      write(from, Math.min(sectors - from, step), sectors, sectors);
      if (folder.isFull()) {
        return false;
      }
    }
    end = sectors;
    file.sync();
    receipt.write(end);
    folder.syncNames();
    return true;
  }

  /** How many sectors a flush takes. */
  static int sectorsFor(int payloadBytes) {
    return Math.ceilDiv(payloadBytes, PAGE_SECTORS * Sector.PAYLOAD_BYTES) * PAGE_SECTORS;
  }

  static int offsetOf(long number, int sectors) {
    return PAGE_BYTES + Math.floorMod(number, sectors) * Sector.BYTES;
  }

  long id() {
    return id;
  }

  /** The sector at which the open flush begins. Any thread may ask. */
  long end() {
    return end;
  }

  /** Whether one more piece would leave the sectors from {@code oldest} on alone. */
  boolean hasRoom(int frameBytes, long oldest) {
    int needed = sectorsFor(payloadBytes + PIECE_HEAD_BYTES + frameBytes);
    return needed <= flush.length / Sector.BYTES && end + needed <= oldest + sectors;
  }

  /** Adds a batch's frames, which belong at {@code offset} of the segment, to the open flush. */
  void add(int shard, long batch, Header segment, long offset, byte[] frames, int at, int length) {
    LittleEndian.putInt(pieceHead, 0, shard);
    LittleEndian.putLong(pieceHead, 4, batch);
    LittleEndian.putLong(pieceHead, 12, segment.subject());
    LittleEndian.putLong(pieceHead, 20, segment.id());
    LittleEndian.putLong(pieceHead, 28, offset);
    LittleEndian.putInt(pieceHead, 36, length);
    put(pieceHead, 0, PIECE_HEAD_BYTES);
    put(frames, at, length);
  }

  /** Makes the open flush durable, and opens the next. */
  void flush(long oldest) throws IOException {
    if (payloadBytes > Integer.BYTES) {
      LittleEndian.putInt(flush, 0, payloadBytes);
      int count = sectorsFor(payloadBytes);
      long first = end;
      write(first, count, first, oldest);
      file.sync();
      end = first + count;
      receipt.write(end);
      payloadBytes = Integer.BYTES;
    }
  }

  void close() throws IOException {
    file.close();
    receipt.close();
  }

  private void put(byte[] bytes, int from, int length) {
    for (int done = 0; done < length; ) {
      int within = payloadBytes % Sector.PAYLOAD_BYTES;
      int at = payloadBytes / Sector.PAYLOAD_BYTES * Sector.BYTES + within;
      int part = Math.min(length - done, Sector.PAYLOAD_BYTES - within);
      System.arraycopy(bytes, from + done, flush, at, part);
      done += part;
      payloadBytes += part;
    }
  }

  private void write(long from, int count, long first, long oldest) throws IOException {
    for (int i = 0; i < count; i++) {
      sector.seal(flush, i * Sector.BYTES, from + i, first, oldest);
    }
    int beforeWrap = Math.min(count, sectors - Math.floorMod(from, sectors));
    file.write(offsetOf(from, sectors), flush, 0, beforeWrap * Sector.BYTES);
    if (beforeWrap < count) {
      file.write(PAGE_BYTES, flush, beforeWrap * Sector.BYTES, (count - beforeWrap) * Sector.BYTES);
    }
  }
}
