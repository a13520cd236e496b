package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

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
