package io.kestrel.raft;

import io.kestrel.codec.Encoder;

/** The term of a {@link Probe} stands. An owner also says how far the asker must apply. */
final class Confirmed implements Message.Usual {
  static final int TAG = 7;

  long id;
  long readIndex;

  Confirmed set(long probeId, long index) {
    id = probeId;
    readIndex = index;
    return this;
  }

  @Override
  public void encode(Encoder out) {
    out.putByte(TAG).putLong(id).putLong(readIndex);
  }

  @Override
  public String toString() {
    return "Confirmed[id=%d, readIndex=%d]".formatted(id, readIndex);
  }
}
