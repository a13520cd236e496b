package io.kestrel.ownership;

import io.kestrel.wire.Decoder;
import io.kestrel.wire.Encodable;
import io.kestrel.wire.Encoder;

/** Where a log ends. */
record Position(long term, long index) implements Encodable {
  static final Position START = new Position(0, 0);

  /** Raft's "at least as up to date". */
  boolean reaches(Position other) {
    return term != other.term ? term > other.term : index >= other.index;
  }

  static Position decode(Decoder in) {
    return new Position(in.getLong(), in.getLong());
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(term).putLong(index);
  }
}
