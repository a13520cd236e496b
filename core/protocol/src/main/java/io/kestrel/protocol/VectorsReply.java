package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;

/**
 * The fields of an {@link Answer.Vectors}.
 *
 * <pre>
 * tag | site 1 | ind 1 | firstSeq 8 | eutranBytes 2 | utranBytes 2 | vectors
 * </pre>
 */
public final class VectorsReply {
  public static final int TAG = 3;

  public int site;
  public int ind;
  public long firstSeq;
  public int eutranBytes;
  public int utranBytes;

  /** Where the decoder's array has the first vector. */
  public int start;

  /** Leaves room for the vectors, and returns where the encoder's array has it. */
  public static int put(
      Encoder out, int site, int ind, long firstSeq, int eutranBytes, int utranBytes) {
    return out.putByte(TAG)
        .putByte(site)
        .putByte(ind)
        .putLong(firstSeq)
        .putShort(eutranBytes)
        .putShort(utranBytes)
        .claim(eutranBytes + utranBytes);
  }

  public VectorsReply read(Decoder in) {
    site = in.getByte();
    ind = in.getByte();
    firstSeq = in.getLong();
    eutranBytes = in.getShort();
    utranBytes = in.getShort();
    start = in.position();
    in.skip(eutranBytes + utranBytes);
    return this;
  }

  /** Takes the decoder that it was read from. */
  public Answer.Vectors toAnswer(Decoder in) {
    return new Answer.Vectors(in.array(), start, eutranBytes, utranBytes, site, ind, firstSeq);
  }
}
