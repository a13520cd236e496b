package io.kestrel.config.setup;

import io.kestrel.config.Member;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options of every command that turns a cluster file into host folders. */
final class DeploymentOptions {
  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "The cluster file (default: ${DEFAULT-VALUE}).")
  Path cluster = Path.of("cluster.yaml");

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where the authority and the hosts' folders are (default: ${DEFAULT-VALUE}).")
  Path out = Path.of("deployment");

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

  /** Brings the folders up to date, and says what is new. */
  void update(PrintWriter report) throws IOException, GeneralSecurityException {
    var deployment = new Deployment(out);
    var layout =
        new Deployment.Layout(
            dataRoot.toAbsolutePath(), witnessRoot.toAbsolutePath(), _ -> Map.of());
    List<Member> added = deployment.update(cluster, layout);
    added.forEach(member -> report.println("made " + deployment.processFile(member)));
    report.println("Copy " + out.resolve("hosts/HOST") + " to /etc/kestrel on each host.");
  }
}
