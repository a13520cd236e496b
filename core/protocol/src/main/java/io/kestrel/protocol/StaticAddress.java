package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/** A subscriber's fixed IPv4 or IPv6 address, as a literal, on one APN. */
public record StaticAddress(String apn, String address) implements Encodable {

  public boolean isIpv6() {
    return address.indexOf(':') >= 0;
  }

  public static StaticAddress decode(Decoder in) {
    return new StaticAddress(in.getString(), in.getString());
  }

  @Override
  public void encode(Encoder out) {
    out.putString(apn).putString(address);
  }
}
