package io.kestrel.load;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.Json;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The HSS under load.
 *
 * @param admins each site's admin API, or none
 * @param subscribers how many test subscribers it has, from number 0 on
 * @param seed of their keys
 */
public record Target(
    String realm,
    List<Site> sites,
    List<URI> admins,
    String adminToken,
    int subscribers,
    long seed,
    Duration roundTrip) {

  /** A site, in the order of the cluster file, with its agents' addresses for Diameter and 5G. */
  public record Site(String name, List<InetSocketAddress> agents, List<InetSocketAddress> udms) {
    public Site(String name, List<InetSocketAddress> agents) {
      this(name, agents, List.of());
    }
  }

  public Target {
    if (sites.isEmpty() || sites.size() > 3 || sites.stream().anyMatch(s -> s.agents().isEmpty())) {
      throw new IllegalArgumentException("a load needs 1 to 3 sites, each with an address");
    }
  }

  /** Reads the lab.json in a lab's folder. */
  public static Target ofLab(Path dir) throws IOException {
    JsonNode lab = manifest(dir);
    List<JsonNode> sites = lab.path("sites").valueStream().toList();
    return new Target(
        lab.path("realm").asText(),
        sites.stream().map(Target::site).toList(),
        sites.stream().map(site -> URI.create(site.path("admin").asText())).toList(),
        lab.path("adminToken").asText(),
        lab.path("subscribers").asInt(),
        lab.path("seed").asLong(),
        Duration.ofNanos(2000 * lab.path("wanDelayMicros").asLong()));
  }

  /** The cores that a lab leaves to the load. Empty if its sites are not held to any. */
  static List<Integer> loadCores(Path dir) throws IOException {
    return manifest(dir).path("loadCores").valueStream().map(JsonNode::asInt).toList();
  }

  private static JsonNode manifest(Path dir) throws IOException {
    Path file = dir.resolve("lab.json");
    try {
      return Json.MAPPER.readTree(Files.readAllBytes(file));
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is not JSON", e);
    }
  }

  /** The same HSS, reached at other addresses. */
  public Target through(List<Site> others) {
    List<URI> theirAdmins = admins.stream().limit(others.size()).toList();
    return new Target(realm, others, theirAdmins, adminToken, subscribers, seed, roundTrip);
  }

  /** Reads HOST:PORT. */
  static InetSocketAddress address(String text) {
    URI uri = URI.create("tcp://" + text.strip());
    if (uri.getHost() == null || uri.getPort() < 0) {
      throw new IllegalArgumentException("'" + text + "' is not HOST:PORT");
    }
    var address = new InetSocketAddress(uri.getHost(), uri.getPort());
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("the host in '" + text + "' is unknown");
    }
    return address;
  }

  List<String> siteNames() {
    return sites.stream().map(Site::name).toList();
  }

  private static Site site(JsonNode site) {
    return new Site(
        site.path("name").asText(),
        site.path("diameter").valueStream().map(text -> address(text.asText())).toList(),
        site.path("udm")
            .valueStream()
            .map(url -> address(URI.create(url.asText()).getAuthority()))
            .toList());
  }

  /** Leaves out the token. */
  @Override
  public String toString() {
    return realm + " at " + sites;
  }
}
