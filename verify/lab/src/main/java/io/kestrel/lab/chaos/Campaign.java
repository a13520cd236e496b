package io.kestrel.lab.chaos;

import io.kestrel.config.Member;
import io.kestrel.config.setup.FileTrees;
import io.kestrel.lab.Faults;
import io.kestrel.lab.Lab;
import io.kestrel.lab.LabShape;
import io.kestrel.lab.Maintenance;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Plays episodes in a seeded order. Each ends with all sites serving again, so that two sites never
 * lack their data at once.
 */
public final class Campaign {
  private static final int LONGEST_HOLD_MILLIS = 4000;
  private static final Duration DETOUR = Duration.ofMillis(240);

  /** A stalled node begins to give up its partitions after about this long. */
  private static final Duration EVICTION = Duration.ofSeconds(14);

  private final Lab lab;
  private final Faults faults;
  private final Maintenance maintenance;
  private final RandomGenerator random;
  private final Consumer<String> log;

  public Campaign(Lab lab, Faults faults, long seed, Consumer<String> log) {
    this.lab = lab;
    this.faults = faults;
    this.log = log;
    maintenance = new Maintenance(lab);
    random = new SplittableRandom(seed);
  }

  /** Deals from a shuffled deck, so that every kind comes up before any comes twice. */
  public int run(List<Episode> kinds, Duration duration)
      throws IOException, InterruptedException, GeneralSecurityException {
    long startNanos = System.nanoTime();
    List<Episode> deck = new ArrayList<>();
    int played = 0;
    while (System.nanoTime() - startNanos < duration.toNanos()) {
      if (deck.isEmpty()) {
        deck.addAll(kinds);
        Collections.shuffle(deck, random);
      }
      play(deck.removeLast());
      hold();
      faults.repair();
      played++;
      hold();
    }
    return played;
  }

  private void play(Episode episode)
      throws IOException, InterruptedException, GeneralSecurityException {
    List<String> sites = new ArrayList<>(LabShape.SITES);
    Collections.shuffle(sites, random);
    String site = sites.getFirst();
    List<Member> members = lab.processes().named(site);
    Member process = pick(members);
    Member node = pick(members.stream().filter(Member::isNode).toList());
    log.accept(episode.label() + " at site " + site);
    switch (episode) {
      case KILL_NODE -> faults.kill(List.of(node));
      case KILL_AGENT ->
          faults.kill(List.of(pick(members.stream().filter(Member::hasAgent).toList())));
      case KILL_SITE -> faults.kill(members);
      case KILL_TWO_SITES -> {
        faults.kill(members);
        hold();
        faults.kill(lab.processes().named(sites.getLast()));
      }
      case PAUSE_PROCESS -> faults.pause(List.of(process));
      case PAUSE_SITE -> faults.pause(members);
      case REBOOT_SITE -> reboot(members);
      case REBOOT_ALL -> reboot(lab.folder().cluster().members());
      case WIPE_NODE -> {
        faults.killToHarm(node);
        lab.processes().wipe(List.of(node));
      }
      case OLD_DISK -> putOldDiskBack(node);
      case FLIPPED_BIT -> {
        faults.killToHarm(node);
        log.accept("  in " + Disks.flipBit(lab.folder().dataDir(node), random));
      }
      case ISOLATE_SITE -> faults.isolate(site);
      case SPLIT_ALL -> faults.split(sites.stream().map(List::of).toList());
      case CUT_LINK -> faults.split(List.of(List.of(site), List.of(sites.getLast())));
      case RESTART_IN_SPLIT -> {
        faults.isolate(site);
        hold();
        faults.kill(List.of(node));
        faults.restart();
      }
      case GRACEFUL_RESTART -> faults.stop(process);
      case SLOW_NODE -> stall(node, sites);
      case FAR_SITE -> {
        lab.network().distance(site, lab.folder().shape().wanDelay().multipliedBy(2).plus(DETOUR));
        Thread.sleep(EVICTION.dividedBy(2));
      }
      case RESIZE -> resize(node, false);
      case INTERRUPTED_RESIZE -> resize(node, true);
      case DEAD_SITE -> outlast(members, sites);
      case DEAD_NODE -> outlast(List.of(node), sites);
      case LOST_HOST ->
          new LostHosts(lab, faults, node, log).lose(sites.getLast(), random.nextBoolean());
      case DRAINED_RESTART -> new LostHosts(lab, faults, node, log).restart(sites.getLast());
    }
  }

  /** Half of the time, a site is cut off around the moment at which the partitions move. */
  private void stall(Member node, List<String> sites) throws IOException, InterruptedException {
    int millis = pick(List.of(3, 10, 50));
    log.accept("  " + node.name() + ", in bursts of " + millis + " ms");
    faults.stall(node, Duration.ofMillis(millis));
    Thread.sleep(EVICTION);
    hold();
    if (random.nextBoolean()) {
      faults.isolate(pick(sites));
    }
    hold();
    faults.repair();
    maintenance.awaitHomecoming(node.site());
  }

  private void reboot(List<Member> members) throws IOException, InterruptedException {
    faults.kill(members);
    lab.processes().reboot(members);
  }

  /** The node keeps its witness, which alone can tell that the disk is old. */
  private void putOldDiskBack(Member node) throws IOException, InterruptedException {
    Path disk = lab.folder().dataDir(node);
    Path copy = disk.resolveSibling(node.name() + ".old");
    faults.kill(List.of(node));
    Disks.copy(disk, copy);
    faults.repair();
    hold();
    faults.killToHarm(node);
    Disks.copy(copy, disk);
    FileTrees.delete(copy);
  }

  /** The dead are at the first of the sites. They return with their disks, or without. */
  private void outlast(List<Member> dead, List<String> sites)
      throws IOException, InterruptedException {
    int id = dead.getFirst().id();
    new LongOutage(lab, faults, dead, log)
        .play(nodeLike(id, sites.get(1)), nodeLike(id, sites.get(2)));
    if (random.nextBoolean()) {
      log.accept("  the dead return with empty disks");
      faults.markDiskLost(dead.getFirst().site());
      lab.processes().wipe(dead);
    }
  }

  /** The node with an id, if the site has it, since that shares the most partitions. */
  private Member nodeLike(int id, String site) {
    List<Member> nodes = lab.processes().named(site).stream().filter(Member::isNode).toList();
    return nodes.stream().filter(node -> node.id() == id).findFirst().orElse(nodes.getFirst());
  }

  private void resize(Member node, boolean interrupted)
      throws IOException, InterruptedException, GeneralSecurityException {
    int nodes = lab.folder().cluster().sites().get(node.site()).nodes().size();
    boolean grow = nodes <= lab.folder().shape().nodesPerSite();
    // Each partition moves at its own moment, so the checker is told at both ends of the move.
    faults.markMove(node.site());
    Member changed =
        grow ? maintenance.addNode(node.siteName()) : maintenance.beginRemoval(node.siteName());
    log.accept("  " + changed.name() + (grow ? " joins" : " leaves"));
    if (interrupted) {
      hold();
      faults.markMove(node.site());
      faults.kill(List.of(pick(List.of(changed, node))));
      faults.repair();
    }
    if (grow) {
      maintenance.awaitPlacement();
    } else {
      maintenance.finishRemoval(changed);
    }
    faults.markMove(node.site());
  }

  /** Often shorter than an election, and sometimes much longer. */
  private void hold() throws InterruptedException {
    Thread.sleep((long) (Math.pow(random.nextDouble(), 2) * LONGEST_HOLD_MILLIS));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
