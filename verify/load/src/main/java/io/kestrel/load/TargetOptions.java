package io.kestrel.load;

import io.kestrel.api.AdminClient;
import io.kestrel.config.Secrets;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where the HSS is: a lab, or addresses. */
final class TargetOptions {
  @Option(names = "--dir", paramLabel = "DIR", description = "The folder of a lab.")
  @Nullable Path dir;

  @Option(
      names = "--site",
      paramLabel = "HOST:PORT[,...]",
      description = "Without a lab: one site's agents. Give each site, in the cluster's order.")
  List<String> sites = new ArrayList<>();

  @Option(names = "--subscribers", description = "How many test subscribers to use.")
  @Nullable Integer subscribers;

  @Option(names = "--seed", description = "Without a lab: the seed of their keys (default: 1).")
  long seed = 1;

  @Option(names = "--realm", description = "Without a lab (default: ${DEFAULT-VALUE}).")
  String realm = "epc.mnc001.mcc001.3gppnetwork.org";

  @Option(
      names = "--round-trip-ms",
      description = "Without a lab: between two sites (default: ${DEFAULT-VALUE}).")
  int roundTripMillis = 60;

  @Option(
      names = "--admin",
      paramLabel = "URL",
      description = "Without a lab: each site's admin API, for the provisioning adversary.")
  List<URI> admins = new ArrayList<>();

  @Option(names = "--token-file", paramLabel = "FILE", description = "Holds the admin token.")
  @Nullable Path tokenFile;

  Target target() throws IOException {
    LoadOptions.require((dir == null) != sites.isEmpty(), "give either --dir or --site");
    if (dir != null) {
      Target lab = Target.ofLab(dir);
      int count = subscribers == null ? lab.subscribers() : subscribers;
      LoadOptions.require(
          count <= lab.subscribers(), "the lab has only " + lab.subscribers() + " subscribers");
      return new Target(
          lab.realm(),
          lab.sites(),
          lab.admins(),
          lab.adminToken(),
          count,
          lab.seed(),
          lab.roundTrip());
    }
    if (subscribers == null) {
      throw new IllegalArgumentException("--site needs --subscribers");
    }
    LoadOptions.require(
        admins.isEmpty() || admins.size() == sites.size() && tokenFile != null,
        "give --admin once for each site, and --token-file");
    admins.forEach(AdminClient::checked);
    List<Target.Site> named = new ArrayList<>();
    for (String agents : sites) {
      named.add(
          new Target.Site(
              Character.toString('a' + named.size()),
              Arrays.stream(agents.split(",", -1)).map(Target::address).toList()));
    }
    String token = tokenFile == null ? "" : Secrets.read(tokenFile);
    return new Target(
        realm, named, admins, token, subscribers, seed, Duration.ofMillis(roundTripMillis));
  }
}
