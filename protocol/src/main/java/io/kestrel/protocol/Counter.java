package io.kestrel.protocol;

import io.kestrel.wire.Decoder;
import io.kestrel.wire.Encodable;
import io.kestrel.wire.Encoder;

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
