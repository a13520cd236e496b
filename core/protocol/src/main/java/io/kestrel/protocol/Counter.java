package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/** A metric of a shard. A name that ends in {@code _total} only rises. */
public record Counter(String name, long value) implements Encodable {

  public static Counter decode(Decoder in) {
    return new Counter(in.getString(), in.getLong());
  }

  @Override
  public void encode(Encoder out) {
    out.putString(name).putLong(value);
  }
}
