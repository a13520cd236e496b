package io.kestrel.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;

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
