package io.kestrel.process;

import io.kestrel.protocol.StaticAddress;
import java.net.InetAddress;
import java.util.List;
import java.util.function.Function;

/**
 * A listener's DNS name and IP address, of which the settings give only one. The other is empty
 * unless DNS joins the two, since a caller may dial either.
 */
record Whereabouts(String fqdn, String address) {
  /** {@code certified} are the DNS names in the listener's certificate. */
  static Whereabouts of(
      String host, List<String> certified, Function<String, List<InetAddress>> lookUp) {
    if (!StaticAddress.isLiteral(host)) {
      return new Whereabouts(
          host, lookUp.apply(host).stream().findFirst().map(StaticAddress::canonical).orElse(""));
    }
    InetAddress address = InetAddress.ofLiteral(host);
    // A name of several agents would take callers to any of them.
    String own =
        certified.stream()
            .filter(name -> !name.contains("*") && leadsOnlyTo(address, lookUp.apply(name)))
            .findFirst()
            .orElse("");
    return new Whereabouts(own, StaticAddress.canonical(address));
  }

  private static boolean leadsOnlyTo(InetAddress address, List<InetAddress> found) {
    return found.stream().filter(address.getClass()::isInstance).toList().equals(List.of(address));
  }
}
