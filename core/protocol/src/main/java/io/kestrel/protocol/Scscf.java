package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/**
 * An S-CSCF.
 *
 * @param name its SIP URI, as it spells it
 * @param host where our RTRs and PPRs go
 */
public record Scscf(String name, Host host) implements Encodable {

  /** RFC 3261 19.1.4: case counts only in the user's part. Parameters must be in one order. */
  public boolean hasNameOf(Scscf other) {
    int user = name.indexOf(':') + 1;
    return name.equalsIgnoreCase(other.name)
        && name.regionMatches(user, other.name, user, Math.max(0, name.indexOf('@') - user));
  }

  public long fingerprint() {
    return Hashes.mix(Hashes.mix(host.fingerprint() + name.hashCode()) + Hashes.hostKey(name));
  }

  public static Scscf decode(Decoder in) {
    return new Scscf(in.getString(), Host.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.putString(name).put(host);
  }
}
