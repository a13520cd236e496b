package io.kestrel.agent.app.s6a;

import io.kestrel.aka.Vector;
import io.kestrel.codec.BigEndian;
import io.kestrel.codec.LittleEndian;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;

/** The AVPs of one kind of vector (TS 29.272 7.3.18 and 7.3.19), encoded once with gaps. */
final class VectorTemplate {
  static final VectorTemplate E_UTRAN = new VectorTemplate(Avp.E_UTRAN_VECTOR, Avp.KASME);
  static final VectorTemplate UTRAN =
      new VectorTemplate(Avp.UTRAN_VECTOR, Avp.CONFIDENTIALITY_KEY, Avp.INTEGRITY_KEY);

  /** RAND, AUTN and each half of the keys have so many. */
  private static final int BLOCK_BYTES = 16;

  private final byte[] avps;
  private final int itemAt;
  private final int randAt;
  private final int xresAt;
  private final int autnAt;
  private final int keysAt;
  private final int secondHalfAt;

  private VectorTemplate(Avp kind, Avp... keys) {
    MessageWriter out = new MessageWriter().beginGroup(kind);
    itemAt = out.reserveOctets(Avp.ITEM_NUMBER, Integer.BYTES);
    randAt = out.reserveOctets(Avp.RAND, BLOCK_BYTES);
    xresAt = out.reserveOctets(Avp.XRES, Long.BYTES);
    autnAt = out.reserveOctets(Avp.AUTN, BLOCK_BYTES);
    keysAt = out.reserveOctets(keys[0], 2 * BLOCK_BYTES / keys.length);
    secondHalfAt =
        keys.length == 1 ? keysAt + BLOCK_BYTES : out.reserveOctets(keys[1], BLOCK_BYTES);
    avps = out.endGroup().toBytes();
  }

  /** Writes the vectors that lie in these bytes, numbered from 1. */
  void put(MessageWriter out, byte[] vectors, int start, int length) {
    for (int item = 1, at = start;
        at <= start + length - Vector.BYTES;
        item++, at += Vector.BYTES) {
      int base = out.length();
      byte[] message = out.putEncoded(avps).array();
      BigEndian.putInt(message, base + itemAt, item);
      copyBlock(vectors, at, message, base + randAt);
      LittleEndian.putLong(message, base + xresAt, LittleEndian.getLong(vectors, at + Vector.XRES));
      copyBlock(vectors, at + Vector.AUTN, message, base + autnAt);
      copyBlock(vectors, at + Vector.KEYS, message, base + keysAt);
      copyBlock(vectors, at + Vector.KEYS + BLOCK_BYTES, message, base + secondHalfAt);
    }
  }

  private static void copyBlock(byte[] from, int start, byte[] to, int at) {
    LittleEndian.putLong(to, at, LittleEndian.getLong(from, start));
    LittleEndian.putLong(to, at + Long.BYTES, LittleEndian.getLong(from, start + Long.BYTES));
  }
}
