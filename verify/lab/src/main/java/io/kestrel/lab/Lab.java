package io.kestrel.lab;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.ClusterStatus;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.Member;
import io.kestrel.lab.process.Daemon;
import io.kestrel.lab.wan.Detours;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Three sites on this machine, made of the processes that a real deployment runs. */
public final class Lab {
  private static final Duration READY_LIMIT = Duration.ofMinutes(10);

  /** So many subscribers are loaded on all cores, before the sites are held to their own. */
  private static final int WORTH_A_RESTART = 10_000_000;

  private final LabFolder folder;
  private final Processes processes;
  private final Network network;

  public Lab(Path dir) throws IOException {
    folder = new LabFolder(dir);
    processes = new Processes(folder);
    network = new Network(folder);
  }

  public LabFolder folder() {
    return folder;
  }

  public Processes processes() {
    return processes;
  }

  public Network network() {
    return network;
  }

  /**
   * Makes the lab in this shape, or restarts the one that is there with its own, and returns when
   * all sites serve. A failure leaves nothing running that this call started.
   */
  public void up(LabShape shape, Hosting hosting, Consumer<String> progress)
      throws IOException, InterruptedException, GeneralSecurityException {
    up(shape, hosting, false, progress);
  }

  /** The same. If it is to be mixed, the subscribers get their tariffs, unless they have them. */
  public void up(LabShape shape, Hosting hosting, boolean mixed, Consumer<String> progress)
      throws IOException, InterruptedException, GeneralSecurityException {
    boolean founding = !folder.isComplete();
    if (founding) {
      create(shape);
    }
    if (founding && hosting.coresPerSite() > 0 && shape.subscribers() >= WORTH_A_RESTART) {
      // The nodes' CPU time limits a load, and a process sizes itself to its cores as it starts.
      start(Hosting.PLAIN.withLauncher(hosting.launcher()), true, mixed, progress);
      down();
      founding = false;
    }
    start(hosting, founding, mixed && !folder.isMixed(), progress);
  }

  /** Starts a lab that was only {@linkplain #layOut laid out}, as a new cluster. */
  public void found() throws IOException, InterruptedException {
    start(Hosting.PLAIN, true, false, _ -> {});
  }

  private void start(Hosting hosting, boolean founding, boolean mixing, Consumer<String> progress)
      throws IOException, InterruptedException {
    folder.writeHosting(hosting);
    List<Member> members = folder.cluster().members();
    List<Daemon> started = new ArrayList<>();
    processes.stoppedAmong(members).forEach(member -> started.add(folder.daemon(member.name())));
    if (!network.daemon().isRunning()) {
      started.add(network.daemon());
    }
    progress.accept("starting " + started.size() + " processes in " + folder.root());
    try {
      network.launch();
      processes.launch(members, founding);
      processes.resume(members);
      folder.writeCuts(Set.of());
      folder.writeDetours(Detours.NONE);
      network.reload();
      processes.awaitListening(members);
      awaitServing();
      if (founding || mixing) {
        new SubscriberLoader(this, mixing, progress).load();
      }
      if (mixing) {
        folder.markMixed();
      }
      folder.writeManifest();
    } catch (IOException | InterruptedException | RuntimeException e) {
      Processes.killAll(started);
      throw e;
    }
  }

  /** Lays out a lab and starts nothing, so that its settings or data can be changed first. */
  public void layOut(LabShape shape)
      throws IOException, InterruptedException, GeneralSecurityException {
    create(shape);
    folder.writeManifest();
  }

  /** Stops every process. The data and the witnesses stay. */
  public void down() throws IOException, InterruptedException {
    List<Daemon> servers = new ArrayList<>(folder.daemons());
    servers.remove(network.daemon());
    Processes.stopAll(servers);
    Processes.killAll(List.of(network.daemon()));
  }

  /** Kills every process, and drops all that the lab keeps in memory. */
  public void powerOff() throws IOException, InterruptedException {
    if (folder.hasRun()) {
      Processes.killAll(folder.daemons());
      folder.eraseMemory();
    }
  }

  /** Kills every process, and deletes all that the lab made, in memory too. */
  public void destroy() throws IOException, InterruptedException {
    folder.requireRoom();
    powerOff();
    folder.erase();
  }

  /** Waits until every process runs, and every agent sees all three sites serve all partitions. */
  public void awaitServing() throws IOException, InterruptedException {
    List<Member> members = folder.cluster().members();
    for (Member agent : agents()) {
      try (AdminClient admin = admin(agent)) {
        Waiting.until(
            agent.name() + " to see all sites serve",
            READY_LIMIT,
            () -> {
              processes.requireRunning(members);
              return admin.isReady() && ask(admin).filter(Lab::allServe).isPresent();
            });
      }
    }
  }

  /** The cluster as the first agent that answers sees it. */
  public Optional<ClusterStatus> status() {
    for (Member agent : answeringAgents()) {
      try (AdminClient admin = admin(agent)) {
        Optional<ClusterStatus> status = ask(admin);
        if (status.isPresent()) {
          return status;
        }
      }
    }
    return Optional.empty();
  }

  /** Those that run, and are not paused. */
  public List<Member> answeringAgents() {
    return agents().stream()
        .filter(agent -> folder.daemon(agent.name()).stat().filter(s -> !s.paused()).isPresent())
        .toList();
  }

  public List<Member> agents() {
    return folder.cluster().members().stream().filter(Member::hasAgent).toList();
  }

  public AdminClient admin(Member agent) {
    var address = folder.cluster().agent(agent.site(), agent.id()).admin();
    return new AdminClient(URI.create("http://" + address), folder.deployment().adminToken());
  }

  private void create(LabShape shape)
      throws IOException, InterruptedException, GeneralSecurityException {
    ClusterConfig cluster = shape.cluster();
    destroy();
    cluster.members().forEach(member -> Ports.requireFree(Ports.of(cluster, member)));
    folder.create(shape, cluster);
  }

  private static boolean allServe(ClusterStatus status) {
    return status.sites().stream().allMatch(site -> site.state() == ClusterStatus.State.SERVING);
  }

  private static Optional<ClusterStatus> ask(AdminClient admin) {
    try {
      return Optional.of(admin.status());
    } catch (ApiException e) {
      return Optional.empty();
    }
  }
}
