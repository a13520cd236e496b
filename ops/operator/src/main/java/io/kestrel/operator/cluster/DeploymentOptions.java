package io.kestrel.operator.cluster;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ConfigException;
import io.kestrel.config.Member;
import io.kestrel.config.setup.ClusterEditor;
import io.kestrel.config.setup.Deployment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options of every command that turns a cluster file into host folders. */
final class DeploymentOptions {
  static final Path DEFAULT_OUT = Path.of("deployment");

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "The cluster file (default: ${DEFAULT-VALUE}).")
  Path clusterFile = Path.of("cluster.yaml");

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where the authority and the hosts' folders are (default: ${DEFAULT-VALUE}).")
  Path out = DEFAULT_OUT;

  @Option(
      names = "--data-root",
      paramLabel = "DIR",
      description = "Where new processes keep their data (default: ${DEFAULT-VALUE}).")
  Path dataRoot = Path.of("/var/lib/kestrel");

  @Option(
      names = "--witness-root",
      paramLabel = "DIR",
      description = "A folder in memory for new nodes' witnesses (default: ${DEFAULT-VALUE}).")
  Path witnessRoot = Path.of("/run/kestrel");

  Deployment deployment() {
    return new Deployment(out);
  }

  ClusterConfig cluster() {
    return ClusterConfig.read(clusterFile);
  }

  /** Refuses a folder that 'hss init' did not make, since an edit must not found a cluster. */
  ClusterEditor editor() {
    cluster().checkSuccessorOf(deployment().cluster());
    return new ClusterEditor(clusterFile);
  }

  /** Brings the folders up to date, and says what is new. */
  void update() throws IOException, GeneralSecurityException {
    var layout =
        new Deployment.Layout(
            dataRoot.toAbsolutePath(), witnessRoot.toAbsolutePath(), _ -> Map.of());
    List<Member> added = deployment().update(clusterFile, layout);
    for (Member member : added) {
      System.out.println("made " + deployment().processFile(member));
    }
    for (Path file : deployment().clearDeparted()) {
      System.out.println("deleted the keys of a process that has left or moved; kept " + file);
    }
    cluster()
        .objectionToPeers()
        .ifPresent(objection ->
            System.err.println(
                "Only an upgrade from 0.7.0 that is not finalized runs with this file, since "
                    + objection));
    cluster().diameter().hiddenPeers().forEach(hidden -> System.err.println("Warning: " + hidden));
    requireCertificates(added);
    adviseCopy();
  }

  /** All else is made, since the key of an authority such as a company's may be out of reach. */
  private void requireCertificates(List<Member> added) throws IOException {
    List<String> lacking =
        added.stream()
            .filter(member -> Files.notExists(deployment().certificate(member)))
            .map(member ->
                "%s with CN=%s".formatted(deployment().certificate(member), member.commonName()))
            .toList();
    if (!lacking.isEmpty()) {
      throw new ConfigException(
          "all is made but %s. %s. Then run 'hss cluster renew-certificates'. Or have your own authority sign it, as docs/secrets.md says"
              .formatted(
                  String.join(", ", lacking), deployment().objectionToAuthority().orElse("")));
    }
  }

  void adviseCopy() {
    System.out.println("Copy " + out.resolve("hosts/HOST") + " to /etc/kestrel on every host.");
  }
}
