package io.kestrel.raft;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/** A view of consecutive entries, in a page of the log or in a received message. */
final class Entries implements Encodable {
  private byte[] bytes = {};
  private int start;
  private int end;
  private int count;

  @SuppressWarnings("ReferenceEquality")
  Entries moveTo(byte[] source, int from, int to, int entries) {
    if (bytes != source) {
      bytes = source;
    }
    start = from;
    end = to;
    count = entries;
    return this;
  }

  void clear() {
    moveTo(bytes, 0, 0, 0);
  }

  void read(Decoder in) {
    int entries = in.getByte();
    int from = in.position();
    for (int i = 0; i < entries; i++) {
      Entry.skip(in);
    }
    moveTo(in.array(), from, in.position(), entries);
  }

  byte[] bytes() {
    return bytes;
  }

  int start() {
    return start;
  }

  int end() {
    return end;
  }

  int count() {
    return count;
  }

  /** Nearly always that of the entry before, too. It is 0 if there are none. */
  long firstTerm() {
    return count == 0 ? 0 : Entry.term(bytes, start);
  }

  @Override
  public void encode(Encoder out) {
    out.putByte(count).putRaw(bytes, start, end - start);
  }
}
