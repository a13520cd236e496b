package io.kestrel.raft;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/** Where a log ends. */
public record Position(long term, long index) implements Encodable {
  static final Position START = new Position(0, 0);

  /** Raft's "at least as up to date". */
  boolean reaches(Position other) {
    return term != other.term ? term > other.term : index >= other.index;
  }

  /** Whether this log may have a committed entry that the other, of the same cluster, lacks. */
  public boolean isAheadOf(Position other) {
    return !Founding.areApart(term, other.term) && !other.reaches(this);
  }

  public static Position decode(Decoder in) {
    return new Position(in.getLong(), in.getLong());
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(term).putLong(index);
  }
}
