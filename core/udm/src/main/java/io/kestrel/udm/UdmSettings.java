package io.kestrel.udm;

import io.kestrel.agent.settings.AddressRange;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.protocol.StaticAddress;
import java.net.InetAddress;
import java.net.URI;
import java.util.List;
import java.util.Set;

/**
 * All that a UDM can be told while it runs.
 *
 * @param peers the allow list; the first rule that matches a name of the certificate counts
 * @param callbackRanges and {@code callbackNames} say where notices may go
 * @param nrfs the API root of each NRF to register with
 */
public record UdmSettings(
    List<Peer> peers,
    List<AddressRange> callbackRanges,
    List<String> callbackNames,
    List<URI> nrfs) {
  /** The host is a name or a pattern, as in {@link PeerRule}. */
  public record Peer(String host, Set<NfRole> roles) {
    public Peer {
      PeerRule.requireHost(host);
    }
  }

  public UdmSettings {
    callbackNames.forEach(PeerRule::requireHost);
  }

  Set<NfRole> rolesOf(List<String> certifiedNames) {
    return peers.stream()
        .filter(peer -> certifiedNames.stream().anyMatch(name -> PeerRule.matches(peer.host, name)))
        .findFirst()
        .map(Peer::roles)
        .orElse(Set.of());
  }

  /** A name is never judged by its addresses, which whoever owns it could change. */
  boolean allowsCallbackTo(String host) {
    if (!host.startsWith("[")
        && !Character.isDigit(host.charAt(host.lastIndexOf('.', host.length() - 2) + 1))) {
      return callbackNames.stream().anyMatch(pattern -> PeerRule.matches(pattern, host));
    }
    String literal = host.startsWith("[") ? host.substring(1, host.length() - 1) : host;
    if (!StaticAddress.isLiteral(literal)) {
      return false;
    }
    byte[] address = InetAddress.ofLiteral(literal).getAddress();
    return callbackRanges.stream().anyMatch(range -> range.contains(address));
  }
}
