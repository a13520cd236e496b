package io.kestrel.lab;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.Member;
import io.kestrel.config.setup.FileTrees;
import io.kestrel.config.setup.PrivateFiles;
import io.kestrel.lab.process.Daemon;
import io.kestrel.lab.process.Daemon.Signal;
import io.kestrel.lab.process.Stalls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Starts, stops and harms a lab's nodes and agents. */
public final class Processes {
  /** A node replays its disk before it listens. */
  static final Duration START_LIMIT = Duration.ofMinutes(10);

  private static final Duration STOP_LIMIT = Duration.ofSeconds(30);

  private final LabFolder folder;

  Processes(LabFolder folder) {
    this.folder = folder;
  }

  /** A process by its name, or all of a site's. */
  public List<Member> named(String target) {
    List<Member> all = folder.cluster().members();
    List<Member> members =
        all.stream().filter(m -> m.name().equals(target) || m.siteName().equals(target)).toList();
    if (members.isEmpty()) {
      throw new LabException(
          "there is no process or site '%s'; use a, b, c, %s"
              .formatted(target, String.join(", ", all.stream().map(Member::name).toList())));
    }
    return members;
  }

  /** Starts those that do not run, and returns once they listen. */
  public void start(List<Member> members) throws IOException, InterruptedException {
    awaitListening(launch(members, false));
  }

  public void kill(List<Member> members) throws IOException, InterruptedException {
    killAll(daemons(members));
  }

  /** SIGTERM, on which a process hands its work over. */
  public void stop(List<Member> members) throws IOException, InterruptedException {
    stopAll(daemons(members));
  }

  public void pause(List<Member> members) throws IOException, InterruptedException {
    Daemon.signal(daemons(members), Signal.STOP);
  }

  public void resume(List<Member> members) throws IOException, InterruptedException {
    Daemon.signal(daemons(members), Signal.CONT);
  }

  public Stalls stall(List<Member> members, Duration meanBurst) throws IOException {
    if (meanBurst.toMillis() < 1) {
      throw new LabException("a burst must be 1ms or more");
    }
    requireRunning(members);
    return new Stalls(daemons(members), meanBurst);
  }

  /** Kills them, and empties their data folders. */
  public void wipe(List<Member> members) throws IOException, InterruptedException {
    kill(members);
    for (Member member : members) {
      FileTrees.delete(folder.dataDir(member));
      PrivateFiles.createFolder(folder.dataDir(member));
    }
  }

  /** Kills them, and drops their witnesses, as a restart of the machine does. */
  public void reboot(List<Member> members) throws IOException, InterruptedException {
    kill(members);
    for (Member member : members) {
      FileTrees.delete(folder.witnessDir(member));
    }
  }

  /** Names the first of them that has ended, and says why. */
  public void requireRunning(List<Member> members) throws IOException {
    for (Daemon daemon : daemons(members)) {
      requireRunning(daemon);
    }
  }

  static void requireRunning(Daemon daemon) throws IOException {
    if (!daemon.isRunning()) {
      throw new LabException(
          daemon.name() + " has ended: " + daemon.lastWords() + " (see " + daemon.log() + ")");
    }
  }

  /** Returns those that did not run already. */
  List<Member> launch(List<Member> members, boolean founding) throws IOException {
    ClusterConfig cluster = folder.cluster();
    List<Member> stopped = stoppedAmong(members);
    stopped.forEach(member -> Ports.requireFree(Ports.of(cluster, member)));
    folder.prepare();
    Hosting hosting = folder.hosting();
    for (Member member : stopped) {
      PrivateFiles.createFolder(folder.dataDir(member));
      String config = folder.deployment().processFile(member).toString();
      List<String> arguments = new ArrayList<>(List.of(member.roleName(), "--config", config));
      if (founding && member.isNode()) {
        arguments.add("--create");
      }
      folder
          .daemon(member.name())
          .startHss(
              arguments,
              folder.shape().javaOptions(),
              hosting.launcher() == null ? new Poisons(folder).javaOption(member) : "",
              hosting.coresOf(member.site()),
              hosting.launcher());
    }
    return stopped;
  }

  void awaitListening(List<Member> members) throws IOException, InterruptedException {
    ClusterConfig cluster = folder.cluster();
    for (Member member : members) {
      Waiting.until(
          member.name() + " to listen",
          START_LIMIT,
          () -> {
            requireRunning(members);
            return Ports.of(cluster, member).stream().allMatch(Ports::isListening);
          });
    }
  }

  List<Member> stoppedAmong(List<Member> members) {
    return members.stream().filter(m -> !folder.daemon(m.name()).isRunning()).toList();
  }

  static void stopAll(List<Daemon> daemons) throws IOException, InterruptedException {
    Daemon.signal(daemons, Signal.TERM);
    Daemon.signal(daemons, Signal.CONT);
    if (!Waiting.within(STOP_LIMIT, () -> haveEnded(daemons))) {
      killAll(daemons);
    }
  }

  static void killAll(List<Daemon> daemons) throws IOException, InterruptedException {
    Daemon.signal(daemons, Signal.KILL);
    Waiting.until("killed processes to end", STOP_LIMIT, () -> haveEnded(daemons));
  }

  private static boolean haveEnded(List<Daemon> daemons) {
    return daemons.stream().noneMatch(Daemon::isRunning);
  }

  private List<Daemon> daemons(List<Member> members) {
    return members.stream().map(member -> folder.daemon(member.name())).toList();
  }
}
