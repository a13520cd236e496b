package io.kestrel.lab;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.aka.HomeKey;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.Member;
import io.kestrel.config.YamlFile;
import io.kestrel.config.setup.Deployment;
import io.kestrel.config.setup.FileTrees;
import io.kestrel.config.setup.PrivateFiles;
import io.kestrel.lab.process.Daemon;
import io.kestrel.lab.wan.Detours;
import io.kestrel.lab.wan.Link;
import io.kestrel.lab.wan.Route;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Where a lab keeps things.
 *
 * <pre>
 * shape.json     what it was made with; written first
 * hosting.json   the cores and the release that it runs on
 * unfinished     there until the subscribers are loaded
 * mixed          there once they have their tariffs
 * cluster.yaml   its cluster file
 * deployment/    what 'hss init' makes of that
 * data/NAME/     logs/NAME.log
 * run            a link to a folder in memory: witnesses, pids, cuts and the WAN's socket
 * lab.json       written once the subscribers are loaded
 * </pre>
 */
public final class LabFolder {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final List<String> CONTENTS =
      List.of(
          "lab.json",
          "cluster.yaml",
          "poison",
          "deployment",
          "data",
          "logs",
          "run",
          "hosting.json",
          "unfinished",
          "mixed",
          "shape.json");

  private final Path root;
  private final Path memory;

  public LabFolder(Path dir) throws IOException {
    root = dir.toFile().getCanonicalFile().toPath();
    // Named after the path, so that a copy of a lab shares nothing with the original.
    UUID id = UUID.nameUUIDFromBytes(root.toString().getBytes(UTF_8));
    memory = Path.of("/dev/shm/kestrel-lab-" + id);
  }

  public Path root() {
    return root;
  }

  public Path manifestFile() {
    return root.resolve("lab.json");
  }

  public Path clusterFile() {
    return root.resolve("cluster.yaml");
  }

  public Path dataDir(Member member) {
    return root.resolve("data").resolve(member.name());
  }

  public Path witnessDir(Member member) {
    return memory.resolve(member.name());
  }

  public Path wanSocket() {
    return memory.resolve("wan.socket");
  }

  public Deployment deployment() {
    return new Deployment(root.resolve("deployment"));
  }

  public ClusterConfig cluster() {
    requireLab();
    return deployment().cluster();
  }

  public LabShape shape() {
    requireLab();
    return read(shapeFile(), LabShape.class);
  }

  public Hosting hosting() {
    return Files.exists(hostingFile()) ? read(hostingFile(), Hosting.class) : Hosting.PLAIN;
  }

  /** Whether a lab was ever laid out here. */
  public boolean isMade() {
    try {
      LabShape shape = JSON.readValue(shapeFile().toFile(), LabShape.class);
      return shape != null && shape.partitions() > 0 && shape.basePort() > 0;
    } catch (IOException _) {
      return false;
    }
  }

  /** Whether {@code lab up} has ever succeeded here. */
  public boolean isComplete() {
    return isMade() && Files.notExists(unfinishedFile());
  }

  boolean isMixed() {
    return Files.exists(root.resolve("mixed"));
  }

  void markMixed() throws IOException {
    Files.createFile(root.resolve("mixed"));
  }

  public Set<Link> cuts() {
    return Files.exists(cutsFile()) ? Set.of(read(cutsFile(), Link[].class)) : Set.of();
  }

  public Detours detours() {
    return Files.exists(detoursFile()) ? read(detoursFile(), Detours.class) : Detours.NONE;
  }

  public Daemon daemon(String name) {
    return new Daemon(name, memory.resolve(name + ".pid"), root.resolve("logs/" + name + ".log"));
  }

  /** All that were ever started, even if the lab's own folder has been deleted. */
  List<Daemon> daemons() throws IOException {
    if (!Files.exists(memory)) {
      requireLab();
      return List.of();
    }
    try (Stream<Path> files = Files.list(memory)) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(name -> name.endsWith(".pid"))
          .map(name -> daemon(name.substring(0, name.lastIndexOf('.'))))
          .toList();
    }
  }

  /** Lays out a new lab, in place of any that never came up. */
  void create(LabShape shape, ClusterConfig cluster) throws IOException, GeneralSecurityException {
    erase();
    write(shapeFile(), shape);
    Files.createFile(unfinishedFile());
    PrivateFiles.write(clusterFile(), YamlFile.format(cluster));
    deploy();
    if (cluster.udm() != null) {
      // The published keys of TS 33.501 C.4.
      deployment()
          .addHomeKey(
              1,
              HomeKey.Profile.A,
              "c53c22208b61860b06c62e5406a7b330c2b577aa5558981510d128247d38bd1d");
      deployment()
          .addHomeKey(
              2,
              HomeKey.Profile.B,
              "f1ab1074477ebcc7f554ea1c5fc368b1616730155e0041ac447d6301975fecda");
    }
  }

  /** Refuses a folder in which a lab would overwrite someone's files. */
  void requireRoom() {
    for (String name : CONTENTS) {
      if (!isMade() && Files.exists(root.resolve(name), LinkOption.NOFOLLOW_LINKS)) {
        throw new LabException(root + " is no lab, yet holds '" + name + "'; use another --dir");
      }
    }
  }

  /** Brings the processes' files up to date with the cluster file. */
  List<Member> deploy() throws IOException, GeneralSecurityException {
    Path fromHostFolder = Path.of("../../..");
    var layout =
        new Deployment.Layout(
            fromHostFolder.resolve("data"), fromHostFolder.resolve("run"), LabFolder::throughWan);
    List<Member> added = deployment().update(clusterFile(), layout);
    deployment().clearDeparted();
    return added;
  }

  /** Makes what a reboot, or a copy of the folder, has lost. */
  public void prepare() throws IOException {
    PrivateFiles.createFolder(root.resolve("logs"));
    PrivateFiles.createFolder(memory);
    Path link = root.resolve("run");
    if (!Files.isSymbolicLink(link) || !Files.readSymbolicLink(link).equals(memory)) {
      FileTrees.delete(link);
      Files.createSymbolicLink(link, memory);
    }
  }

  void writeManifest() throws IOException {
    write(manifestFile(), Manifest.of(this));
    Files.deleteIfExists(unfinishedFile());
  }

  void writeHosting(Hosting hosting) throws IOException {
    write(hostingFile(), hosting);
  }

  void writeDetours(Detours detours) throws IOException {
    write(detoursFile(), detours);
  }

  void writeCuts(Set<Link> cuts) throws IOException {
    write(cutsFile(), cuts);
  }

  /** Deletes the lab's own files, and no others. */
  void erase() throws IOException {
    requireRoom();
    for (String name : CONTENTS) {
      FileTrees.delete(root.resolve(name));
    }
  }

  void eraseMemory() throws IOException {
    FileTrees.delete(memory);
  }

  boolean hasRun() {
    return Files.exists(memory);
  }

  private static Map<String, String> throughWan(Member member) {
    Map<String, String> via = new TreeMap<>();
    LabShape.SITES.forEach(site -> via.put(site, Route.gatewayOf(member.site())));
    via.remove(member.siteName());
    return via;
  }

  private void requireLab() {
    if (!isMade()) {
      throw new LabException("there is no lab in " + root + "; make one with 'hss lab up'");
    }
  }

  private Path shapeFile() {
    return root.resolve("shape.json");
  }

  private Path hostingFile() {
    return root.resolve("hosting.json");
  }

  private Path unfinishedFile() {
    return root.resolve("unfinished");
  }

  private Path detoursFile() {
    return memory.resolve("detours.json");
  }

  private Path cutsFile() {
    return memory.resolve("cuts.json");
  }

  private static <T> T read(Path file, Class<T> type) {
    try {
      return JSON.readValue(file.toFile(), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void write(Path file, Object value) throws IOException {
    PrivateFiles.write(
        file, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
  }
}
