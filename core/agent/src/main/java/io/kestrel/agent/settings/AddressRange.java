package io.kestrel.agent.settings;

import java.math.BigInteger;
import java.net.InetAddress;

/**
 * The IP addresses that share a prefix, as in {@code 192.0.2.0/24}.
 *
 * @param octets 4 or 16
 * @param hostBits those behind the prefix
 */
public record AddressRange(int octets, BigInteger prefix, int hostBits) {
  private static final String FORM =
      "(\\d{1,3}(\\.\\d{1,3}){3}|[\\p{XDigit}.]*:[\\p{XDigit}:.]+)(/\\d{1,3})?";

  /** Takes one address too. It takes no name, since DNS proves nothing. */
  public static AddressRange parse(String text) {
    String advice = "use an IP address or a range such as 192.0.2.0/24, not '" + text + "'";
    Checks.require(text.matches(FORM), advice);
    String[] parts = text.split("/", 2);
    byte[] address;
    try {
      address = InetAddress.ofLiteral(parts[0]).getAddress();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(advice, e);
    }
    int hostBits = parts.length == 1 ? 0 : address.length * Byte.SIZE - Integer.parseInt(parts[1]);
    Checks.require(hostBits >= 0, advice);
    var number = new BigInteger(1, address);
    BigInteger prefix = number.shiftRight(hostBits);
    Checks.require(
        prefix.shiftLeft(hostBits).equals(number),
        text
            + " is both one address and a range: leave out its length, or give the range's first address");
    return new AddressRange(address.length, prefix, hostBits);
  }

  public boolean contains(byte[] address) {
    return address.length == octets
        && new BigInteger(1, address).shiftRight(hostBits).equals(prefix);
  }
}
