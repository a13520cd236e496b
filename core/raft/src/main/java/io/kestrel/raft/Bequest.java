package io.kestrel.raft;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;

/**
 * All that a replica had promised when it ended for good. Its successor can then recover with one
 * other site, where it would need both to learn as much.
 *
 * @param term it voted in no later one
 * @param last it acknowledged nothing beyond this
 */
public record Bequest(long term, List<Long> generations, Position last) implements Encodable {

  public static Bequest decode(Decoder in) {
    return new Bequest(in.getLong(), in.getAll(Decoder::getLong), Position.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(term).putAll(generations, out::putLong).put(last);
  }
}
