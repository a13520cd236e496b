package io.kestrel.protocol;

import io.kestrel.wire.Decoder;
import io.kestrel.wire.Encodable;
import io.kestrel.wire.Encoder;

/**
 * A Diameter node that we may have to address.
 *
 * @param key {@link Hashes#hostKey} of the name, carried along so that no replica reads the name
 */
public record Host(String name, String realm, long key) implements Encodable {
  public Host(String name, String realm) {
    this(name, realm, Hashes.hostKey(name));
  }

  public static Host decode(Decoder in) {
    return new Host(in.getString(), in.getString(), in.getLong());
  }

  @Override
  public void encode(Encoder out) {
    out.putString(name).putString(realm).putLong(key);
  }

  /** Stands for the name, without case, and the realm. */
  public long fingerprint() {
    return Hashes.mix(key + realm.hashCode());
  }
}
