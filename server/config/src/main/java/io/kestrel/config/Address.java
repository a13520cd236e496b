package io.kestrel.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Set;

/** A host and a port, written {@code host:port} or {@code [::1]:port}. */
public record Address(String host, int port) {
  static final int HIGHEST_PORT = 65_535;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Address parse(String text) {
    String advice = "use host:port, as in 127.0.0.1:3868, not '" + text + "'";
    try {
      URI uri = new URI(null, text, null, null, null);
      if (uri.getHost() == null || uri.getPort() < 1 || uri.getPort() > HIGHEST_PORT) {
        throw new IllegalArgumentException(advice);
      }
      return new Address(uri.getHost().replaceAll("[\\[\\]]", ""), uri.getPort());
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(advice, e);
    }
  }

  /** Checks the addresses of one SCTP endpoint, which has one port on all its hosts. */
  static void requireOneEndpoint(String setting, List<Address> addresses) {
    InvalidSetting.require(
        addresses.stream().map(Address::port).distinct().count() == 1
            && Set.copyOf(addresses).size() == addresses.size(),
        setting,
        "list each host once, all with the same port");
    InvalidSetting.require(
        addresses.size() == 1
            || addresses.stream().noneMatch(each -> each.host.matches("0\\.0\\.0\\.0|::")),
        setting,
        "a wildcard means every address, so list no other");
  }

  /** Looks the host up, which may block. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  /** Whether only its own machine can reach it, judged without a look-up. */
  public boolean onLoopback() {
    return host.equals("localhost") || host.equals("::1") || host.matches("127(\\.\\d+){3}");
  }

  @JsonValue
  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
