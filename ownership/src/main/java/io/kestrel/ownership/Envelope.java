package io.kestrel.ownership;

import io.kestrel.wire.Decoder;
import io.kestrel.wire.Encodable;
import io.kestrel.wire.Encoder;

/** A message between two sites. It counts only if both generations are current. */
public record Envelope(
    int from, int to, long fromGeneration, long toGeneration, long term, Message message)
    implements Encodable {
  /** Whether the answer must go back to this very sender, which no one may know as yet. */
  public boolean isAsk() {
    return message instanceof Message.Ask;
  }

  public static Envelope decode(Decoder in) {
    return new Envelope(
        in.getByte(), in.getByte(), in.getLong(), in.getLong(), in.getLong(), Message.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.putByte(from)
        .putByte(to)
        .putLong(fromGeneration)
        .putLong(toGeneration)
        .putLong(term)
        .put(message);
  }
}
