package io.kestrel.agent.settings;

/**
 * A peer to which we keep a connection open.
 *
 * @param host the Origin-Host that it must show
 * @param address its DNS name or IP address
 */
public record DialledPeer(String host, String address, int port, boolean tls) {
  public DialledPeer {
    Checks.requireName(host);
    Checks.require(port > 0 && port < 65536, "a port is from 1 to 65535, not " + port);
  }
}
