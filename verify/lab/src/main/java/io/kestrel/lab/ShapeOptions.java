package io.kestrel.lab;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.config.UdmConfig;
import io.kestrel.load.Affinity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that shape a new lab. What is not given is sized to the machine. */
public final class ShapeOptions {
  private static final int SMALL_LAB_PARTITIONS = 32;

  /** As in the cluster file that a release comes with. */
  private static final int PARTITIONS = 96;

  private static final int SMALL_LAB_THREADS = 2;
  private static final int MOST_THREADS = 16;
  private static final int HIGHEST_PORT = 65_535;

  @Option(
      names = "--subscribers",
      paramLabel = "N",
      description = "Test subscribers to load (default: ${DEFAULT-VALUE}).")
  int subscribers;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Fixes the subscribers' keys, and any traffic and faults (default: 1).")
  long seed = 1;

  @Option(
      names = "--cores-per-site",
      paramLabel = "N",
      description = "Hold each site to N cores of its own. The WAN and the load get the others.")
  @Nullable Integer coresPerSite;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "Another release's bin/hss, which makes the lab and runs its sites.")
  @Nullable Path launcher;

  @Option(names = "--nodes-per-site", paramLabel = "K", description = "Default: 1.")
  int nodesPerSite = 1;

  @Option(
      names = "--standbys",
      negatable = true,
      description = "Another node of its site keeps a copy of each replica (default: with K > 1).")
  @Nullable Boolean standbys;

  @Option(
      names = "--trust-disks",
      description = "An undamaged disk counts as whole after a reboot.")
  boolean trustDisks;

  @Option(names = "--5g", description = "Each agent is a UDM too, on plain HTTP/2.")
  boolean fiveG;

  @Option(
      names = "--nrf",
      paramLabel = "URL",
      description = "An NRF for them to register with. It implies --5g.")
  List<String> nrfs = new ArrayList<>();

  @Option(
      names = "--agents-per-site",
      paramLabel = "A",
      description =
          "Agents that are processes of their own (default: none, and one inside each node).")
  @Nullable Integer agentsPerSite;

  @Option(names = "--shards", paramLabel = "N", description = "Of each node (default: by cores).")
  @Nullable Integer shards;

  @Option(
      names = "--agent-threads",
      paramLabel = "N",
      description = "Of each such agent (default: by cores). It implies one a site.")
  @Nullable Integer agentThreads;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Default: 96, or 32 up to 100,000 subscribers.")
  @Nullable Integer partitions;

  @Option(
      names = "--wan-delay",
      paramLabel = "TIME",
      description = "One way, between any two sites (default: 30ms).")
  Duration wanDelay = Duration.ofMillis(30);

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first port of the lab's range (default: a free range).")
  @Nullable Integer basePort;

  public ShapeOptions(int defaultSubscribers) {
    subscribers = defaultSubscribers;
  }

  public void scaleSubscribers(double scale) {
    subscribers = (int) (subscribers * scale);
  }

  /** Call it before the options are parsed. */
  public void defaultTo(int fewPartitions, int nodes) {
    partitions = fewPartitions;
    nodesPerSite = nodes;
    shards = 1;
  }

  /** For a lab that one machine can overload. */
  public void defaultToOneThread() {
    if (coresPerSite == null) {
      shards = requireNonNullElse(shards, 1);
      if (separateAgents() > 0) {
        agentThreads = requireNonNullElse(agentThreads, 1);
      }
    }
  }

  public long seed() {
    return seed;
  }

  public LabShape shape() {
    require("--subscribers", subscribers, 0, 1_000_000_000);
    require("--nodes-per-site", nodesPerSite, 1, 16);
    require("--agents-per-site", separateAgents(), 0, 16);
    require("--cores-per-site", requireNonNullElse(coresPerSite, 1), 1, 256);
    require("--wan-delay in ms", wanDelay.toMillis(), 0, 1000);
    int ports = shapeAt(0).ports();
    return shapeAt(
        basePort == null
            ? Ports.findFree(ports)
            : require("--base-port", basePort, 1, HIGHEST_PORT + 1 - ports));
  }

  /**
   * An existing lab keeps its number of cores unless another is given, and its cores while up.
   * Another release first makes a lab that is missing.
   */
  public Hosting hosting(Lab lab) throws IOException, InterruptedException {
    if (launcher != null && !Files.isExecutable(launcher)) {
      throw new LabException("--launcher needs a release's bin/hss");
    }
    if (launcher != null && !lab.folder().isComplete()) {
      new OtherRelease(launcher).make(lab.folder(), shape());
    }
    boolean exists = lab.folder().isComplete();
    Hosting last = exists ? lab.folder().hosting() : Hosting.PLAIN;
    int cores = requireNonNullElse(coresPerSite, last.coresPerSite());
    String program = launcher == null ? null : launcher.toAbsolutePath().toString();
    if (!exists || !lab.network().daemon().isRunning()) {
      return Hosting.of(cores, Affinity.of(ProcessHandle.current().pid()), program);
    }
    if (cores != last.coresPerSite() || program != null && !program.equals(last.launcher())) {
      throw new LabException(
          "this lab runs on other cores or another release; 'lab down' it first");
    }
    return last;
  }

  private LabShape shapeAt(int port) {
    boolean small = subscribers <= LabShape.SMALL_SUBSCRIBERS;
    // Three sites, the WAN and the load share the machine.
    int cores = Runtime.getRuntime().availableProcessors();
    int most = small ? SMALL_LAB_THREADS : MOST_THREADS;
    int agents = separateAgents();
    int siteCores = requireNonNullElse(coresPerSite, cores / 4);
    int siteAgentThreads = agents == 0 ? 0 : siteCores / 2;
    int siteShards = siteCores - siteAgentThreads;
    return new LabShape(
        subscribers,
        seed,
        nodesPerSite,
        agents,
        shards == null
            ? Math.clamp(siteShards / nodesPerSite, 1, most)
            : require("--shards", shards, 1, 64),
        agentThreads == null
            ? Math.clamp(siteAgentThreads / Math.max(1, agents), 1, most)
            : require("--agent-threads", agentThreads, 1, 64),
        partitions == null
            ? (small ? SMALL_LAB_PARTITIONS : PARTITIONS)
            : require("--partitions", partitions, 1, 4096),
        wanDelay.toNanos() / 1000,
        port,
        requireNonNullElse(standbys, nodesPerSite > 1),
        trustDisks,
        fiveG || !nrfs.isEmpty()
            ? new UdmConfig(List.of(), List.of("127.0.0.0/8", "localhost"), nrfs)
            : null);
  }

  private int separateAgents() {
    return requireNonNullElse(agentsPerSite, agentThreads == null ? 0 : 1);
  }

  private static int require(String option, long value, int least, int most) {
    if (value < least || value > most) {
      throw new LabException(option + " must be from " + least + " to " + most + ", not " + value);
    }
    return (int) value;
  }
}
