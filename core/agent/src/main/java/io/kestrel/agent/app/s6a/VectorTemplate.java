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

  private static final int WORDS = Vector.BYTES / Long.BYTES;

  private final byte[] avps;
  private final int itemAt;

  /** Where each 8 bytes of a {@link Vector} go. */
  private final int[] wordAt = new int[WORDS];

  private VectorTemplate(Avp kind, Avp... keys) {
    MessageWriter out = new MessageWriter().beginGroup(kind);
    itemAt = out.reserveOctets(Avp.ITEM_NUMBER, Integer.BYTES);
    reserve(out, Avp.RAND, 0, Vector.XRES);
    reserve(out, Avp.XRES, Vector.XRES, Vector.AUTN);
    reserve(out, Avp.AUTN, Vector.AUTN, Vector.KEYS);
    int keyBytes = (Vector.BYTES - Vector.KEYS) / keys.length;
    for (int i = 0; i < keys.length; i++) {
      reserve(out, keys[i], Vector.KEYS + i * keyBytes, Vector.KEYS + (i + 1) * keyBytes);
    }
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
      for (int word = 0; word < WORDS; word++) {
        LittleEndian.putLong(
            message, base + wordAt[word], LittleEndian.getLong(vectors, at + word * Long.BYTES));
      }
    }
  }

  private void reserve(MessageWriter out, Avp avp, int from, int to) {
    int data = out.reserveOctets(avp, to - from);
    for (int at = from; at < to; at += Long.BYTES) {
      wordAt[at / Long.BYTES] = data + at - from;
    }
  }
}
