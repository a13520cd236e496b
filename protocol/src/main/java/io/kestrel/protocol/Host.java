package io.kestrel.protocol;

import io.kestrel.wire.Decoder;
import io.kestrel.wire.Encodable;
import io.kestrel.wire.Encoder;

/** A Diameter node that we may have to address. */
public record Host(String name, String realm) implements Encodable {
  public long key() {
    return Hashes.hostKey(name);
  }

  public static Host decode(Decoder in) {
    return new Host(in.getString(), in.getString());
  }

  @Override
  public void encode(Encoder out) {
    out.putString(name).putString(realm);
  }
}
