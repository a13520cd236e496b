package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;

/** A subscriber's fixed IPv4 or IPv6 address, as a literal, on one APN. */
public record StaticAddress(String apn, String address) implements Encodable {

  /** Whether every agent reads the text as one IP address. */
  public static boolean isLiteral(String text) {
    try {
      InetAddress parsed = InetAddress.ofLiteral(text);
      // The JDK also reads "10.1" as an IPv4 address, which here is a slip.
      // A zone, as in "fe80::1%eth0", would not parse on an agent whose host lacks the interface.
      return parsed.getAddress().length > Integer.BYTES
          ? !parsed.getHostAddress().contains("%")
          : parsed.getHostAddress().equals(text);
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** In the one form of RFC 5952, with the longest run of zeros left out. */
  public static String canonical(InetAddress address) {
    String full = address.getHostAddress();
    for (int zeros = 8; zeros > 1; zeros--) {
      String shorter = full.replaceFirst("(^|:)0(:0){" + (zeros - 1) + "}(:|$)", "::");
      if (!shorter.equals(full)) {
        return shorter;
      }
    }
    return full;
  }

  public boolean isIpv6() {
    return address.indexOf(':') >= 0;
  }

  /**
   * What no other phone on the APN may have, from the highest bit down: an IPv4 address, or the 64
   * bits of an IPv6 prefix (TS 23.401 5.3.1.2.2).
   */
  public long prefix() {
    byte[] bytes = InetAddress.ofLiteral(address).getAddress();
    return ByteBuffer.wrap(Arrays.copyOf(bytes, Long.BYTES)).getLong();
  }

  /** That of its claim in the number directory. */
  public long key() {
    return Digits.keyOf(
        (isIpv6() ? "IPV6 " : "IPV4 ") + apn.toLowerCase(Locale.ROOT) + " " + prefix());
  }

  public static StaticAddress decode(Decoder in) {
    return new StaticAddress(in.getString(), in.getString());
  }

  @Override
  public void encode(Encoder out) {
    out.putString(apn).putString(address);
  }
}
