package io.kestrel.raft;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/**
 * An {@link Envelope} without its message. It hardly ever changes, so sender and receiver each keep
 * one object, and know by its identity that nothing has.
 */
public record Heading(int from, int to, long fromGeneration, long toGeneration, long term)
    implements Encodable {
  public Envelope around(Message message) {
    return new Envelope(from, to, fromGeneration, toGeneration, term, message);
  }

  @Override
  public void encode(Encoder out) {
    out.putByte(from).putByte(to).putLong(fromGeneration).putLong(toGeneration).putLong(term);
  }
}
