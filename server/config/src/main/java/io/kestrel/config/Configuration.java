package io.kestrel.config;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.aka.HomeKey;
import io.kestrel.backup.BackupKeys;
import io.kestrel.codec.Endpoint;
import io.kestrel.config.ProcessConfig.Access;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** All that one process is told: its own file and the cluster file, checked against each other. */
public record Configuration(ProcessConfig process, ClusterConfig cluster, Member self) {

  /** An admin token with its secret. */
  public record Token(String name, Access role, String secret) {
    @Override
    public String toString() {
      return name;
    }
  }

  /**
   * Reads a process's file and all that it names. Call it again to reload.
   *
   * @throws ConfigException with the file and line of the first mistake
   */
  public static Configuration load(Path file, Endpoint.Role role) {
    YamlFile yaml = YamlFile.open(file);
    ProcessConfig process = yaml.as(ProcessConfig.class);
    ClusterConfig cluster = ClusterConfig.read(process.cluster());
    String unlisted =
        process.cluster() + " lists no process '" + process.name() + "'; add it there";
    Member self = cluster.member(process.name()).orElseThrow(() -> yaml.error("/name", unlisted));
    if (self.role() != role) {
      throw yaml.error("/name", "start " + self.name() + " with 'hss " + self.roleName() + "'");
    }
    var configuration = new Configuration(process, cluster, self);
    checkTls(yaml, "/tls", process.tls());
    process.via().keySet().forEach(site -> at(yaml, "/via/" + site, () -> cluster.siteIndex(site)));
    if (self.isNode()) {
      configuration.checkNode(yaml);
    } else if (!process.homeKeys().isEmpty()) {
      throw yaml.error("/homeKeys", "only nodes use these, so take them off this agent");
    }
    if (self.hasAgent()) {
      configuration.checkAgent(yaml);
    }
    return configuration;
  }

  /** Tells cluster files apart by their settings, whatever their comments and layout. */
  public int clusterFingerprint() {
    return YamlFile.format(cluster).hashCode();
  }

  /** This node's entry in the cluster file. */
  public ClusterConfig.Node node() {
    return cluster.node(self.site(), self.id());
  }

  /** This agent's entry in the cluster file. */
  public ClusterConfig.Agent agent() {
    return cluster.agent(self.site(), self.id());
  }

  /** What this agent's cores are told about Diameter. */
  public AgentSettings agentSettings() {
    AgentSettings settings = openSettings();
    // A subscriber who is not restored yet is unknown, and a phone that is told so gives up.
    return process.awaitsRestore() ? settings.closedForRestore() : settings;
  }

  /** The IMSIs that another HSS has, also while this cluster is closed for a restore. */
  public LongPredicate routedAway() {
    return openSettings()::routesAway;
  }

  private AgentSettings openSettings() {
    String peerHost = Objects.requireNonNullElse(agent().peerHost(), cluster.hssHost());
    return cluster.diameter().settings(cluster.hssHost(), peerHost, cluster.realm());
  }

  /** Where this process dials a shard. */
  public Address addressOf(Endpoint shard) {
    Address direct = cluster.node(shard.site(), shard.process()).address(shard.thread());
    String site = cluster.sites().get(shard.site()).name();
    return new Address(process.via().getOrDefault(site, direct.host()), direct.port());
  }

  public Path witnessDir() {
    return Objects.requireNonNull(process.witnessDir());
  }

  /** A node's 32-byte keys, read now. The first encrypts, and all decrypt. */
  public List<byte[]> masterKeys() {
    return process.masterKeys().stream().map(MasterKey::read).toList();
  }

  /** A node's keys for SUCIs by their ids, read now. */
  public Map<Integer, HomeKey> homeKeys() {
    return process.homeKeys().stream()
        .collect(Collectors.toMap(HomeKeyEntry::id, HomeKeyEntry::read));
  }

  /** An agent's tokens, read now. */
  public List<Token> adminTokens() {
    return process.adminTokens().stream()
        .map(token -> new Token(token.name(), token.role(), Secrets.token(token.file())))
        .toList();
  }

  /** When the first of this process's own certificates expires, read now. */
  public Instant certificateExpiry() throws IOException {
    Instant first = Instant.MAX;
    for (var tls :
        Arrays.asList(process.tls(), process.adminTls(), process.diameterTls(), process.udmTls())) {
      if (tls != null) {
        X509Certificate own = Certificates.in(tls.certificate()).getFirst();
        first = Collections.min(List.of(first, own.getNotAfter().toInstant()));
      }
    }
    return first;
  }

  /** Refuses a reload that changes what a running process cannot follow. */
  public void checkReloadOf(Configuration running) {
    cluster.checkLaterThan(running.cluster);
    if (!self.equals(running.self)) {
      throw new ConfigException(
          "a change of the name or host of "
              + running.self.name()
              + ", or of whether it holds an agent, needs a restart");
    }
  }

  private void checkNode(YamlFile yaml) {
    if (process.witnessDir() == null) {
      throw yaml.error("", "add 'witnessDir', a folder under /run or /dev/shm");
    }
    if (isInDataDir(process.witnessDir())) {
      throw yaml.error("/witnessDir", "move it out of dataDir, to /run or /dev/shm");
    }
    if (process.masterKeys().isEmpty()) {
      throw yaml.error("/masterKeys", "list the master key file that 'hss init' made");
    }
    for (int i = 0; i < process.masterKeys().size(); i++) {
      MasterKey key = process.masterKeys().get(i);
      if (key.files().anyMatch(this::isInDataDir)) {
        throw yaml.error("/masterKeys/" + i, "move the key out of dataDir, whose data it protects");
      }
      at(yaml, "/masterKeys/" + i, key::read);
    }
    for (int i = 0; i < process.homeKeys().size(); i++) {
      at(yaml, "/homeKeys/" + i, process.homeKeys().get(i)::read);
    }
  }

  private void checkAgent(YamlFile yaml) {
    if (process.adminTokens().isEmpty()) {
      throw yaml.error("/adminTokens", "list at least one token, as {name, role, file}");
    }
    for (int i = 0; i < process.adminTokens().size(); i++) {
      Path token = process.adminTokens().get(i).file();
      at(yaml, "/adminTokens/" + i + "/file", () -> Secrets.token(token));
    }
    Path audit = process.auditLogOrDefault().file();
    if (audit != null
        && (Files.isDirectory(audit) || !Files.isDirectory(audit.resolveSibling("")))) {
      throw yaml.error("/auditLog/file", "name a file in a folder that exists");
    }
    // Logback would read these as part of its pattern for the rotated files.
    if (process.auditFile().toString().matches(".*[%\\\\].*")) {
      throw yaml.error("/auditLog/file", "give the audit log a path without % and \\");
    }
    Path backupKey = process.backupKey();
    if (backupKey != null) {
      at(yaml, "/backupKey", () -> checkBackupKey(backupKey));
    }
    if (process.adminTls() != null) {
      checkTls(yaml, "/adminTls", process.adminTls());
    } else if (!agent().admin().onLoopback()) {
      throw yaml.error(
          "", "add 'adminTls', or move the admin API from " + agent().admin() + " to 127.0.0.1");
    }
    if (process.diameterTls() != null) {
      checkTls(yaml, "/diameterTls", process.diameterTls());
    } else if (agent().diameterTls() != null) {
      throw yaml.error("", "add 'diameterTls', for the listener at " + agent().diameterTls());
    }
    checkUdm(yaml);
  }

  private void checkUdm(YamlFile yaml) {
    Address listener = agent().udm();
    UdmConfig udm = cluster.udm();
    if (process.udmTls() != null) {
      checkTls(yaml, "/udmTls", process.udmTls());
    }
    if (listener == null || udm == null) {
      return;
    }
    if (process.udmTls() == null && !listener.onLoopback()) {
      throw yaml.error(
          "", "add 'udmTls', or move the 5G listener from " + listener + " to 127.0.0.1");
    }
    if (process.udmTls() != null && udm.peers().isEmpty()) {
      throw yaml.error("/udmTls", "list who may call in the cluster file, under udm.peers");
    }
    String scheme = process.udmTls() == null ? "http://" : "https://";
    if (!udm.nrfs().stream().allMatch(nrf -> nrf.startsWith(scheme))) {
      throw yaml.error(
          "/udmTls", "with this setting, each of udm.nrfs needs https, and without it http");
    }
  }

  private boolean isInDataDir(Path path) {
    try {
      Path data = process.dataDir().toFile().getCanonicalFile().toPath();
      return path.toFile().getCanonicalFile().toPath().startsWith(data);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void checkBackupKey(Path file) {
    YamlFile.textOf(file); // For its words on a file that cannot be read.
    try {
      BackupKeys.readPublic(file);
    } catch (IOException e) {
      throw new ConfigException(String.valueOf(e.getMessage()));
    }
  }

  private static void checkTls(YamlFile yaml, String pointer, ProcessConfig.Tls tls) {
    at(yaml, pointer + "/ca", () -> Certificates.requireWhole(tls.ca()));
    at(yaml, pointer + "/certificate", () -> YamlFile.textOf(tls.certificate()));
    boolean pss = pointer.equals("/adminTls");
    at(yaml, pointer + "/key", () -> Certificates.requirePair(tls.certificate(), tls.key(), pss));
  }

  private static void at(YamlFile yaml, String pointer, Runnable check) {
    try {
      check.run();
    } catch (ConfigException e) {
      throw yaml.error(pointer, String.valueOf(e.getMessage()));
    }
  }
}
