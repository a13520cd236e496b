package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/**
 * How far SEQs may have risen in history that a restore or a waiver lost. A subscriber that was
 * added in that history has left no trace, so any write may be the one that brings it back.
 *
 * @param seqs added to the SEQ of every write, until an operator ends that
 * @param totalSeqs the same sum, but never ended; it keeps the walks of each life apart
 */
public record Surcharge(long seqs, long totalSeqs) implements Encodable {
  public static final Surcharge NONE = new Surcharge(0, 0);

  public Surcharge plus(long jump) {
    return new Surcharge(seqs + jump, totalSeqs + jump);
  }

  public Surcharge max(Surcharge other) {
    return new Surcharge(Math.max(seqs, other.seqs), Math.max(totalSeqs, other.totalSeqs));
  }

  /** The part of the total that is no longer added to writes. */
  public long endedSeqs() {
    return totalSeqs - seqs;
  }

  public Surcharge ended() {
    return new Surcharge(0, totalSeqs);
  }

  public static Surcharge decode(Decoder in) {
    return new Surcharge(in.getLong(), in.getLong());
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(seqs).putLong(totalSeqs);
  }
}
