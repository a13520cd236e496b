package io.kestrel.raft;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/** A message between two sites. It counts only if both generations are current. */
public record Envelope(
    int from, int to, long fromGeneration, long toGeneration, long term, Message message)
    implements Encodable {
  /** Whether the answer must go back to this very sender, which no one may know as yet. */
  public boolean isAsk() {
    return message instanceof Message.Ask;
  }

  public Heading heading() {
    return new Heading(from, to, fromGeneration, toGeneration, term);
  }

  public static Envelope decode(Decoder in) {
    return new Envelope(
        in.getByte(), in.getByte(), in.getLong(), in.getLong(), in.getLong(), Message.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.put(heading()).put(message);
  }
}
