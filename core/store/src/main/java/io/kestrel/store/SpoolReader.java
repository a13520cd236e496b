package io.kestrel.store;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.LittleEndian;
import io.kestrel.codec.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** What an earlier run has left in a spool, laid out as in {@link SpoolWriter}. */
final class SpoolReader {
  /** The frames of one batch, and where they belong. */
  record Piece(int shard, long batch, long sequence, long segmentId, long offset, byte[] frames) {}

  private final List<Piece> pieces = new ArrayList<>();
  private byte[] bytes = {};
  private Sector sector = new Sector(0);
  private long id;
  private int sectors;
  private long end;

  /** Whether the flushes end as a power cut would end them, and not at damage. */
  private boolean whole;

  SpoolReader(Folder folder) throws IOException {
    if (!folder.list().contains(SpoolWriter.NAME)) {
      return;
    }
    try (InputStream in = folder.read(SpoolWriter.NAME)) {
      Header header = Header.read(folder, SpoolWriter.NAME);
      id = header.id();
      sectors = (int) header.position();
      sector = new Sector(id);
      bytes = in.readAllBytes();
      readFlushes();
      whole &= SpoolReceipt.isMet(folder, id, end);
    } catch (DamagedException | MalformedException e) {
      whole = false;
    }
  }

  /** The pieces of one shard, oldest first, up to any damage. */
  List<Piece> pieces(int shard) {
    return pieces.stream().filter(piece -> piece.shard == shard).toList();
  }

  /** Whether this is the spool that a receipt names, with every flush that was ever synced. */
  boolean has(Header receipt) {
    return whole && receipt.id() == id && receipt.previousLast() <= end;
  }

  private void readFlushes() {
    int newest = -1;
    for (int at = SpoolWriter.PAGE_BYTES; at < bytes.length; at += Sector.BYTES) {
      if (sector.isSound(bytes, at)
          && (newest < 0 || Sector.number(bytes, at) > Sector.number(bytes, newest))) {
        newest = at;
      }
    }
    if (newest >= 0 && sectors > 0) {
      end = Sector.oldest(bytes, newest);
      while (readFlush()) {
        // Each moves the end on.
      }
      whole = end >= Sector.flush(bytes, newest);
    }
  }

  /** Returns false if the flush was never finished. */
  private boolean readFlush() {
    if (!wasWritten(end)) {
      return false;
    }
    int length = LittleEndian.getInt(bytes, SpoolWriter.offsetOf(end, sectors));
    if (length < Integer.BYTES || length > bytes.length) {
      throw new DamagedException("a flush has no length");
    }
    int count = SpoolWriter.sectorsFor(length);
    byte[] payload = new byte[count * Sector.PAYLOAD_BYTES];
    for (int i = 0; i < count; i++) {
      if (!wasWritten(end + i)) {
        return false;
      }
      int at = SpoolWriter.offsetOf(end + i, sectors);
      System.arraycopy(bytes, at, payload, i * Sector.PAYLOAD_BYTES, Sector.PAYLOAD_BYTES);
    }
    Decoder in = new Decoder(payload, Integer.BYTES, length - Integer.BYTES);
    while (in.remaining() > 0) {
      pieces.add(
          new Piece(
              in.getInt(),
              in.getLong(),
              in.getLong(),
              in.getLong(),
              in.getLong(),
              in.getRaw(in.getInt())));
    }
    end += count;
    return true;
  }

  /** False only if the sector still has what the lap before put there. */
  private boolean wasWritten(long number) {
    int at = SpoolWriter.offsetOf(number, sectors);
    long found = sector.isSound(bytes, at) ? Sector.number(bytes, at) : -1;
    if (found != number && found != number - sectors) {
      throw new DamagedException("a sector is damaged");
    }
    return found == number;
  }
}
