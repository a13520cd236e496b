package io.kestrel.config;

import io.kestrel.agent.settings.AddressRange;
import io.kestrel.udm.NfRole;
import io.kestrel.udm.UdmSettings;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The cluster file's section on 5G.
 *
 * @param callbacks IP addresses, ranges, names and patterns of names
 */
public record UdmConfig(
    @Default("[]") List<NfEntry> peers, List<String> callbacks, @Default("[]") List<String> nrfs) {
  /** An entry of the allow list. */
  public record NfEntry(String host, List<NfRole> roles) {
    public NfEntry {
      InvalidSetting.require(!roles.isEmpty(), "roles", "list at least one");
      InvalidSetting.at("host", () -> new UdmSettings.Peer(host, Set.of()));
    }
  }

  public UdmConfig {
    InvalidSetting.require(
        !callbacks.isEmpty(), "callbacks", "list the addresses or names of the AMFs");
    settings(peers, callbacks, nrfs);
  }

  public UdmSettings settings() {
    return settings(peers, callbacks, nrfs);
  }

  private static UdmSettings settings(
      List<NfEntry> peers, List<String> callbacks, List<String> nrfs) {
    List<URI> roots =
        InvalidSetting.at("nrfs", () -> nrfs.stream().map(UdmConfig::apiRoot).toList());
    Predicate<String> isRange = text -> text.matches("[\\d./]+|.*:.*");
    return InvalidSetting.at(
        "callbacks",
        () ->
            new UdmSettings(
                peers.stream()
                    .map(peer -> new UdmSettings.Peer(peer.host, Set.copyOf(peer.roles)))
                    .toList(),
                callbacks.stream().filter(isRange).map(AddressRange::parse).toList(),
                callbacks.stream().filter(isRange.negate()).toList(),
                roots));
  }

  private static URI apiRoot(String text) {
    URI uri = text.matches("https?://[^?#@\\s]+") ? URI.create(text.replaceFirst("/+$", "")) : null;
    if (uri == null || uri.getHost() == null || uri.getPort() > Address.HIGHEST_PORT) {
      throw new IllegalArgumentException(
          "use a URL such as https://nrf.example.org:443, not '" + text + "'");
    }
    return uri;
  }
}
