package io.kestrel.agent.settings;

import java.util.List;

/**
 * A peer to which we keep a connection open.
 *
 * @param host the Origin-Host that it must show
 * @param addresses its DNS names or IP addresses, to be tried in turn; only SCTP has several
 */
public record DialledPeer(String host, List<String> addresses, int port, Transport transport) {
  /** What carries the connection. */
  public enum Transport {
    TCP,
    TLS,
    SCTP
  }

  public DialledPeer {
    Checks.require(
        addresses.size() == 1 || transport == Transport.SCTP,
        "only SCTP takes several addresses; add 'sctp: true'");
    Checks.requireName(host);
    Checks.require(port > 0 && port < 65536, "a port is from 1 to 65535, not " + port);
  }
}
