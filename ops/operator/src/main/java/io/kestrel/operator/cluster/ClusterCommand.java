package io.kestrel.operator.cluster;

import io.kestrel.aka.HomeKey;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ClusterId;
import io.kestrel.config.Address;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ConfigException;
import io.kestrel.config.Member;
import io.kestrel.config.Secrets;
import io.kestrel.config.setup.ClusterEditor;
import io.kestrel.operator.ApiOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hss cluster}. Most change files; running processes follow once the files are copied. */
@Command(
    name = "cluster",
    description = "Add, remove and replace nodes, rotate secrets, and finalize an upgrade.",
    subcommands = FinalizeCommand.class)
public final class ClusterCommand {
  private static final String NODE = "A node, such as a-node2.";

  @Command(name = "add-node", description = "Add a node to a site, and make its host's folder.")
  void addNode(
      @Mixin DeploymentOptions files,
      @Parameters(paramLabel = "SITE", description = "The site's name.") String site,
      @Option(
              names = "--host",
              required = true,
              paramLabel = "HOST",
              description = "Where it runs.")
          String host,
      @Option(names = "--port", paramLabel = "P", description = "Default: the last node's.")
          @Nullable Integer port,
      @Option(names = "--shards", paramLabel = "N", description = "Default: the last node's.")
          @Nullable Integer shards,
      @Option(
              names = "--diameter",
              paramLabel = "HOST:PORT",
              description =
                  "Where the agent inside it listens. Default: port 3868 of its host, at a site without separate agents.")
          @Nullable String diameter,
      @Option(
              names = "--udm",
              paramLabel = "HOST:PORT",
              description = "Where that agent listens for a 5G core. Default: nowhere.")
          @Nullable String udm,
      @Option(
              names = "--admin-address",
              paramLabel = "HOST:PORT",
              description = "That agent's admin API. Default: 127.0.0.1:8080.")
          @Nullable String admin)
      throws Exception {
    ClusterConfig cluster = files.cluster();
    int index = cluster.siteIndex(site);
    ClusterConfig.Node last = cluster.sites().get(index).nodes().getLast();
    var node =
        new ClusterConfig.Node(
            files.deployment().nextNodeId(site),
            host,
            port == null ? last.port() : port,
            shards == null ? last.shards() : shards,
            false,
            diameter == null && admin == null && udm == null
                ? null
                : new ClusterConfig.InnerAgent(
                    diameter == null ? null : Address.parse(diameter),
                    null,
                    null,
                    udm == null ? null : Address.parse(udm),
                    admin == null ? ClusterConfig.InnerAgent.USUAL.admin() : Address.parse(admin),
                    null));
    files.editor().add(index, node);
    files.update();
    System.out.println("Then start the node, without --create. Its partitions move by themselves.");
  }

  @Command(
      name = "remove-node",
      description = {
        "Mark a node as leaving, so that its partitions move away.",
        "Run again, it asks the cluster, and removes the node if it hosts nothing."
      })
  void removeNode(
      @Mixin DeploymentOptions files,
      @Mixin ApiOptions connection,
      @Parameters(paramLabel = "NODE", description = NODE) String name)
      throws Exception {
    ClusterEditor editor = files.editor();
    Member node = editor.node(name);
    if (files.cluster().node(node.site(), node.id()).leaving()) {
      requireLeft(node, connection);
      editor.remove(node);
      files.update();
      System.out.println("Stop and disable " + name + " first. Its data can then be deleted.");
    } else {
      editor.markLeaving(node);
      files.update();
      System.out.println("Then run this again, with --admin and --token-file, to remove " + name);
    }
  }

  @Command(
      name = "replace-node",
      description = "Put a lost node on a new host, where it rebuilds from the other sites.")
  void replaceNode(
      @Mixin DeploymentOptions files,
      @Parameters(paramLabel = "NODE", description = NODE) String name,
      @Option(names = "--host", required = true, paramLabel = "HOST", description = "The new host.")
          String host)
      throws Exception {
    files.editor().move(files.editor().node(name), host);
    files.update();
    System.out.println(
        "Copy the folders to all hosts, which shuts the old "
            + name
            + " out. Then start the new one.");
  }

  @Command(name = "renew-certificates", description = "Give every process a new certificate.")
  void renewCertificates(@Mixin DeploymentOptions files) throws Exception {
    files.deployment().renewCertificates();
    files.adviseCopy();
  }

  @Command(name = "add-master-key", description = "Make the master key that new files will use.")
  void addMasterKey(@Mixin DeploymentOptions files) throws Exception {
    Path key = files.deployment().addMasterKey();
    System.out.println("made " + key + "; keep a private copy, and the older keys too");
    files.adviseCopy();
  }

  @Command(
      name = "add-home-key",
      description = "Give the nodes a key that reveals SUCIs, and print its public key.")
  void addHomeKey(
      @Mixin DeploymentOptions files,
      @Parameters(paramLabel = "ID", description = "The id that SIMs give it, from 0 to 255.")
          int id,
      @Parameters(paramLabel = "PROFILE", description = "a (X25519) or b (P-256).")
          HomeKey.Profile profile,
      @Option(
              names = "--from",
              paramLabel = "FILE",
              description = "A private key in use, as 64 hex digits. Default: a new one.")
          @Nullable Path from)
      throws Exception {
    byte[] publicKey =
        files.deployment().addHomeKey(id, profile, from == null ? null : Secrets.read(from));
    System.out.println("public key for the SIMs: " + HexFormat.of().formatHex(publicKey));
    System.out.println(
        "the private key is in the folder 'authority'; keep a copy, since no backup has it");
    files.adviseCopy();
  }

  @Command(
      name = "open",
      description = {
        "Admit Diameter peers, once a restore is complete.",
        "It asks the cluster, and refuses unless 'hss restore' has run to its end there."
      })
  void open(@Mixin DeploymentOptions files, @Mixin ApiOptions connection) throws Exception {
    requireRestore(connection);
    files.deployment().open();
    files.adviseCopy();
  }

  /** A phone that is told that it is unknown gives its SIM up, and no restore may follow. */
  private static void requireRestore(ApiOptions connection) throws IOException {
    try (AdminClient admin = connection.open()) {
      if (admin.status().subscribers() == 0) {
        throw new ConfigException(
            "the cluster counts no subscribers, and would tell every phone that it is unknown: run 'hss restore' first");
      }
      if (Boolean.FALSE.equals(
          admin.call("GET", ClusterId.PATH, null, ClusterId.class).restored())) {
        throw new ConfigException(
            "no restore into this cluster has ended, so it may tell phones that they are unknown: wait for 'hss restore', or run it again with --overwrite");
      }
    }
  }

  private static void requireLeft(Member node, ApiOptions connection) throws IOException {
    try (AdminClient admin = connection.open()) {
      if (!ClusterEditor.hasLeft(node, admin.status())) {
        throw new ConfigException(
            node.name() + " has not handed over all its partitions yet; try again later");
      }
    }
  }
}
