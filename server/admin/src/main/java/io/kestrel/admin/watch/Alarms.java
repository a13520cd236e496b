package io.kestrel.admin.watch;

import static io.kestrel.protocol.ReplicaStatus.RESTART_EPOCHS;

import io.kestrel.api.ClusterStatus;
import io.kestrel.api.ClusterStatus.Alarm;
import io.kestrel.api.ClusterStatus.Site;
import io.kestrel.api.ClusterStatus.SiteLink;
import io.kestrel.api.ClusterStatus.State;
import io.kestrel.codec.Level;
import io.kestrel.codec.Release;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Relief;
import io.kestrel.protocol.ReplicaStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** What an operator should look at. The runbook has an entry for each kind. */
final class Alarms {
  enum Kind {
    SITE_UNREACHABLE(
        "Check its power, network and processes, and reboot no node elsewhere until it is SUSPENDED."),
    SHARD_UNREACHABLE("Read the end of each one's log, and start it."),
    STANDING_IN(
        "Start or undrain the node that they belong to. If it is lost, replace or remove it."),
    REBUILD_WAITING("The runbook says when a site rebuilds a lost node by itself."),
    NO_ROOM("Start or replace the missing node, or give these more memory and disk."),
    NODE_DRAINED("Restart them, or run `hss node undrain NODE`."),
    NODE_SLOW(
        "Look for stolen CPU time, swapping or a CPU limit on its host, or a very busy peer."),
    NODE_SICK("Check its disk and its host. It takes its work back once it is well."),
    SITE_FAR("Look for a rerouted or congested link between the sites."),
    SUSPENDED("Bring it back. Until then, registration needs both other sites."),
    NO_AGENT("Read the end of its agents' logs, and start them."),
    LINK_DOWN("Repair the network, or look for a refused certificate in the nodes' logs."),
    LINK_SLOW("Check the link's bandwidth, what else uses it, and its route."),
    NO_OWNER("Restore a link between any two sites, or start a site that is down."),
    RECOVERING("Let this finish before any maintenance at another site."),
    RECOVERY_BLOCKED("The safe way out is to bring back what is missing, which loses nothing."),
    CHANGES_LOST("Repeat the latest provisioning, and follow the runbook's other steps."),
    REPLICA_HALTED("If it lasts a minute, do what it waits for, and send in the nodes' faults/."),
    SET_ASIDE("Send in the nodes' faults/. Once the bug is mended, run `hss partition resume`."),
    REPLICA_ODD("Take a backup, and run `hss partition rebuild --site SITE`."),
    REPLICAS_DIFFER("Bring back any site that is down, and run `hss partition compare`."),
    NUMBERS_IN_DOUBT("Wait until it ends, and then run `hss subscriber mend-numbers`."),
    REPLICATION_LAG("Check its disks, its CPU and the links' bandwidth, and slow any import."),
    NOTICE_BACKLOG(
        "Reconnect any MME that has no link. For one that is gone for good, run `hss forget`."),
    NOTICES_REFUSED("Find the peer and its result in the agents' logs."),
    PEER_DOWN(
        "Run `hss peers`, and look for the reason in the agents' logs. For an MME that is gone for good, run `hss forget`."),
    EPOCHS_LOW("Stop whatever restarts its nodes, and restore a link."),
    DISK_DAMAGED("Read the start of their logs, and check the devices."),
    DISK_STALLED("Check the devices, and run `hss site drain SITE` for a repair."),
    DISKS_SLOW("Check the devices, and what else writes to them."),
    DISK_FILLING("Make room or enlarge them. Delete nothing in a node's data folder."),
    DISK_FULL("Make room or enlarge them. Delete nothing in a node's data folder."),

    BACKUP_BEHIND("Read the output of `hss backup --follow`, and start it if it has ended."),
    SQNS_BEYOND_BACKUP("Let `hss backup --follow` catch up."),
    SITE_DRAINED("After the maintenance, run `hss site undrain SITE`."),
    NOT_FINALIZED("When every process runs the new release, run `hss cluster finalize`."),
    FILES_DIFFER("Run `hss init`, and copy the folders to all hosts."),
    RELOAD_REFUSED(
        "Read the reason in their logs. Restart them if it asks for that, and otherwise mend the files first."),
    RESTORING("After `hss restore`, run `hss cluster open --out FOLDER`.");

    /** The first thing to do. SITE stands for the alarm's own. */
    private final String action;

    Kind(String action) {
      this.action = action;
    }

    Alarm at(String site, String detail) {
      return new Alarm(name(), site, detail, action.replace("SITE", site));
    }
  }

  private static final long MAX_LAG_ENTRIES = 500_000;
  private static final long MAX_NOTICES_OWED = 200_000;
  private static final long MAX_BACKUP_AGE_SECONDS = 30;
  private static final long MIN_FREE_PERCENT = 15;
  private static final long AMPLE_FREE_BYTES = 10L << 30;

  private final List<Alarm> raised = new ArrayList<>();

  private Alarms() {}

  static List<Alarm> of(
      Survey survey, List<Site> sites, List<SiteLink> links, List<Integer> owners) {
    var alarms = new Alarms();
    alarms.raiseIf(survey.isRestoring(), Kind.RESTORING, "", "this agent admits no Diameter peer");
    int unowned = Collections.frequency(owners, -1);
    alarms.raiseIf(
        unowned > 0,
        Kind.NO_OWNER,
        "",
        unowned + " partitions have no owner within reach, so they refuse changes");
    Set<String> silent = new HashSet<>();
    for (int site = 0; site < sites.size(); site++) {
      if (!survey.isAlive(site)) {
        silent.add(sites.get(site).name());
        alarms.raised.add(
            isTakenOut(sites.get(site), sites)
                ? Kind.SITE_DRAINED.at(
                    sites.get(site).name(),
                    "none of its nodes answers, so do no maintenance at another site")
                : Kind.SITE_UNREACHABLE.at(sites.get(site).name(), "none of its nodes answers"));
      } else if (sites.get(site).state() != State.UNREACHABLE) {
        alarms.checkSite(sites.get(site), survey.replicas(site));
        alarms.checkLag(sites.get(site), new GreyFaults(sites).isOutrun(site));
      }
      String name = sites.get(site).name();
      alarms.raiseIf(
          survey.anAgentRefusedAReload(sites.get(site)),
          Kind.RELOAD_REFUSED,
          name,
          "an agent has refused its files, and keeps the former settings");
      new Vacancies(survey, sites)
          .explain(site)
          .ifPresent(detail -> alarms.raiseIf(true, Kind.REBUILD_WAITING, name, detail));
      long suspended = survey.suspended(site).count();
      alarms.raiseIf(
          suspended > 0,
          Kind.SUSPENDED,
          sites.get(site).name(),
          "its replicas of "
              + suspended
              + " partitions are suspended until they answer, so their nodes at other sites may reboot");
    }
    alarms.raised.addAll(new Waits(survey, sites).alarms());
    alarms.raised.addAll(
        Differences.alarms(survey.likenesses(), sites.stream().map(Site::name).toList()));
    alarms.raised.addAll(Bugs.alarms(survey.faults(), sites.stream().map(Site::name).toList()));
    alarms.checkBackup(sites);
    alarms.checkGreyFaults(sites);
    survey.releases().level().ifPresent(level -> alarms.checkLevel(level, survey.releases()));
    alarms.raiseIf(
        anyShardHas(sites, "replicas_after_loss"),
        Kind.CHANGES_LOST,
        "",
        "the cluster went on from disks that were old or had lost data, so acknowledged changes may be gone");
    alarms.raiseIf(
        anyShardHas(sites, "replicas_in_doubt"),
        Kind.NUMBERS_IN_DOUBT,
        "",
        "changes may have been lost, so unknown and new numbers get busy until all are mended");
    alarms.raiseIf(
        anyShardHas(sites, "notices_refused_lately"),
        Kind.NOTICES_REFUSED,
        "",
        "a peer has refused a CLR, IDR, DSR or ALR in the last five minutes");
    for (SiteLink link : links) {
      alarms.raiseIf(
          !link.up() && !silent.contains(link.from()) && !silent.contains(link.to()),
          Kind.LINK_DOWN,
          link.from(),
          "its link with site " + link.to() + " is down");
    }
    return alarms.raised;
  }

  /** A drained site may be stopped without paging anybody, as long as both others answer. */
  static boolean isTakenOut(Site site, List<Site> sites) {
    return site.drained()
        && !site.answers()
        && sites.stream().filter(Site::answers).count() == sites.size() - 1;
  }

  private void checkLevel(Level level, Releases releases) {
    String behind = releases.behind(Level.LATEST);
    raiseIf(
        !level.atLeast(Level.LATEST),
        Kind.NOT_FINALIZED,
        "",
        "the cluster is at level %d, so the features of %s are off"
                .formatted(level.number(), Release.CURRENT.version())
            + (behind.isEmpty() ? "" : "; still to upgrade: " + behind));
  }

  private void checkGreyFaults(List<Site> sites) {
    var faults = new GreyFaults(sites);
    faults.slowDisks().ifPresent(detail -> raised.add(Kind.DISKS_SLOW.at("", detail)));
    faults.differingFiles().ifPresent(detail -> raised.add(Kind.FILES_DIFFER.at("", detail)));
    for (int from = 0; from < sites.size(); from++) {
      String name = sites.get(from).name();
      for (int to = from + 1; to < sites.size(); to++) {
        faults.slowLink(from, to).ifPresent(detail -> raised.add(Kind.LINK_SLOW.at(name, detail)));
      }
    }
  }

  private void checkBackup(List<Site> sites) {
    // A shard that is cut off hears no follower, so the youngest report counts.
    // One that has not heard a follower since its start has no age, and comes last.
    sites.stream()
        .flatMap(site -> site.shards().stream())
        .map(shard -> shard.counters())
        .filter(counters -> counters.containsKey("replicas_beyond_backup"))
        .min(
            Comparator.comparing(
                counters -> counters.getOrDefault("backup_age_seconds", Long.MAX_VALUE)))
        .ifPresent(counters -> {
          Long ageSeconds = counters.get("backup_age_seconds");
          long follower = counters.getOrDefault("backup_follower_id", 0L);
          raiseIf(
              ageSeconds == null || ageSeconds > MAX_BACKUP_AGE_SECONDS,
              Kind.BACKUP_BEHIND,
              "",
              "the continuous backup"
                  + (follower == 0 ? "" : " of follower " + follower)
                  + (ageSeconds == null
                      ? " has not been heard since the nodes started"
                      : " is " + ageSeconds + " s old"));
        });
    raiseIf(
        anyShardHas(sites, "replicas_beyond_backup"),
        Kind.SQNS_BEYOND_BACKUP,
        "",
        "some cards have jumped further than a restore from the continuous backup would pass");
  }

  private static boolean anyShardHas(List<Site> sites, String counter) {
    return sites.stream()
        .flatMap(site -> site.shards().stream())
        .anyMatch(shard -> shard.counter(counter) > 0);
  }

  private void checkSite(Site site, List<ReplicaStatus> replicas) {
    String name = site.name();
    List<String> nodes = site.nodesWhere(shard -> !shard.reachable());
    raiseIf(!nodes.isEmpty(), Kind.SHARD_UNREACHABLE, name, "no answer from nodes " + nodes);
    raiseIf(
        hasNoAgent(site),
        Kind.NO_AGENT,
        name,
        "its nodes hear none of its agents, so it serves no peer");
    raiseFor(
        site,
        Kind.RELOAD_REFUSED,
        "reload_refused",
        "have refused their files, and keep the former settings");
    checkPlacement(site);
    checkProbation(site);
    raiseFor(
        site, Kind.DISK_DAMAGED, "disk_damaged_lately", "have found their data damaged or old");
    List<String> filling = site.nodesWhere(Alarms::isFilling);
    raiseIf(
        !filling.isEmpty(),
        Kind.DISK_FILLING,
        name,
        "the disks of nodes " + filling + " are nearly full");
    List<String> full = site.nodesWhere(shard -> shard.counter("disk_full") > 0);
    raiseIf(
        !full.isEmpty(),
        Kind.DISK_FULL,
        name,
        "nodes " + full + " have a full disk, and take no changes");

    List<String> stalled = site.nodesWhere(shard -> shard.counter("disk_stalled") > 0);
    raiseIf(
        !stalled.isEmpty(),
        Kind.DISK_STALLED,
        name,
        "the disks of nodes " + stalled + " do not finish their writes");
    raiseIf(
        site.recovering() > 0,
        Kind.RECOVERING,
        name,
        site.recovering() + " partitions are catching up");
    raiseIf(
        site.noticesOwed() > MAX_NOTICES_OWED,
        Kind.NOTICE_BACKLOG,
        name,
        site.noticesOwed() + " notices are owed to peers");
    long low =
        replicas.stream()
            .filter(replica ->
                replica.readiness() == Readiness.ISOLATED
                    && replica.ceiling() - replica.epoch() <= RESTART_EPOCHS)
            .count();
    raiseIf(
        low > 0,
        Kind.EPOCHS_LOW,
        name,
        low + " cut-off partitions have at most " + RESTART_EPOCHS + " epochs left");
    raiseIf(site.drained(), Kind.SITE_DRAINED, name, "it is given nothing to own");
  }

  private void checkLag(Site site, boolean outrun) {
    raiseIf(
        outrun || site.lagEntries() > MAX_LAG_ENTRIES,
        Kind.REPLICATION_LAG,
        site.name(),
        site.lagEntries()
            + " log entries behind"
            + (outrun ? ", and it cannot catch up: changes come faster than it takes them" : ""));
  }

  private void checkPlacement(Site site) {
    raiseFor(
        site,
        Kind.STANDING_IN,
        "replicas_standing_in",
        "keep partitions for another node"
            + (nodesWith(site, "replicas_withheld").isEmpty()
                ? ""
                : ", which was given up and gets them back after a probation"));
    raiseFor(
        site,
        Kind.NO_ROOM,
        "replicas_without_room",
        "lack the memory or disk for another node's partitions");
  }

  private void checkProbation(Site site) {
    for (Relief relief : List.of(Relief.OWNERSHIP, Relief.PEERS, Relief.PARTITIONS)) {
      List<String> slow =
          site.nodesWhere(shard -> isAt(relief, shard) && shard.counter("sick") == 0);
      raiseIf(
          !slow.isEmpty(),
          Kind.NODE_SLOW,
          site.name(),
          "nodes " + slow + " are or were far slower than the rest, and give up " + relief.work());
    }
    raiseFor(
        site,
        Kind.NODE_SICK,
        "sick",
        "have or had a disk or a thread that mostly stands still, and give up all their work");
    raiseFor(site, Kind.SITE_FAR, "site_far", "find both other sites far, and give up ownership");
    List<String> drained =
        site.nodesWhere(shard -> shard.counter("drained") > 0 && !isAt(Relief.PARTITIONS, shard));
    raiseIf(
        !drained.isEmpty(),
        Kind.NODE_DRAINED,
        site.name(),
        "nodes " + drained + " give their work away");
  }

  private static boolean isAt(Relief relief, ClusterStatus.Shard shard) {
    return shard.counter("probation_step") == relief.step();
  }

  private void raiseFor(Site site, Kind kind, String counter, String what) {
    List<String> nodes = nodesWith(site, counter);
    raiseIf(!nodes.isEmpty(), kind, site.name(), "nodes " + nodes + " " + what);
  }

  private static List<String> nodesWith(Site site, String counter) {
    return site.nodesWhere(shard -> shard.counter(counter) > 0);
  }

  private static boolean hasNoAgent(Site site) {
    return site.shards().stream()
        .map(shard -> shard.counters().get("site_agent_links"))
        .filter(Objects::nonNull)
        .max(Long::compare)
        .equals(Optional.of(0L));
  }

  /** A large disk may be mostly full and yet have room for years. */
  static boolean isFilling(ClusterStatus.Shard shard) {
    return shard.counter("disk_free_bytes")
        < Math.min(shard.counter("disk_size_bytes") * MIN_FREE_PERCENT / 100, AMPLE_FREE_BYTES);
  }

  private void raiseIf(boolean condition, Kind kind, String site, String detail) {
    if (condition) {
      raised.add(kind.at(site, detail));
    }
  }
}
