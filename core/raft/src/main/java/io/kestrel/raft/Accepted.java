package io.kestrel.raft;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;

/** The follower has the owner's log on disk up to an index, and has applied all but a few. */
final class Accepted implements Message.Usual {
  static final int TAG = 2;

  long matchIndex;
  long unapplied;
  Fitness fitness = Fitness.UNFIT;

  Accepted set(long index, long unappliedEntries, Fitness own) {
    matchIndex = index;
    unapplied = unappliedEntries;
    fitness = own;
    return this;
  }

  @Override
  public void encode(Encoder out) {
    out.putByte(TAG).putVarLong(matchIndex).putVarLong(unapplied).putEnum(fitness);
  }

  Accepted read(Decoder in) {
    return set(in.getVarLong(), in.getVarLong(), Fitness.decode(in));
  }

  @Override
  public String toString() {
    return "Accepted[matchIndex=%d, unapplied=%d, %s]".formatted(matchIndex, unapplied, fitness);
  }
}
