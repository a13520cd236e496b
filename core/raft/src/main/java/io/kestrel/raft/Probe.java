package io.kestrel.raft;

import io.kestrel.codec.Encoder;

/** Asks whether the term still stands. */
final class Probe implements Message.Usual {
  static final int TAG = 6;

  long id;

  Probe set(long probeId) {
    id = probeId;
    return this;
  }

  @Override
  public void encode(Encoder out) {
    out.putByte(TAG).putLong(id);
  }

  @Override
  public String toString() {
    return "Probe[id=%d]".formatted(id);
  }
}
