package io.kestrel.raft;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/** A view of consecutive entries, in a page of the log or in a received message. */
record Entries(byte[] bytes, int start, int end, int count) implements Encodable {
  static final Entries NONE = new Entries(new byte[0], 0, 0, 0);

  static Entries decode(Decoder in) {
    int count = in.getByte();
    int start = in.position();
    for (int i = 0; i < count; i++) {
      Entry.skip(in);
    }
    return new Entries(in.array(), start, in.position(), count);
  }

  /** Nearly always that of the entry before, too. It is 0 if there are none. */
  long firstTerm() {
    return count == 0 ? 0 : new Entry(bytes, start).term();
  }

  @Override
  public void encode(Encoder out) {
    out.putByte(count).putRaw(bytes, start, end - start);
  }
}
