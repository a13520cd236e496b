package io.kestrel.raft;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;

/** A proposal for the owner of this term alone, as the bytes of its entry. */
final class Forward implements Message.Usual {
  static final int TAG = 4;

  /** On the owner's clock. */
  long bornNanos;

  final Entry entry = new Entry();

  @Override
  public void encode(Encoder out) {
    entry.encode(out.putByte(TAG).putLong(bornNanos));
  }

  Forward read(Decoder in) {
    bornNanos = in.getLong();
    entry.read(in);
    return this;
  }

  @Override
  public String toString() {
    return "Forward[proposalId=%d]".formatted(entry.proposalId());
  }
}
