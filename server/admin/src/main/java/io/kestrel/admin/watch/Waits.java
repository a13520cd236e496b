package io.kestrel.admin.watch;

import io.kestrel.api.ClusterStatus.Alarm;
import io.kestrel.api.ClusterStatus.Site;
import io.kestrel.protocol.AccessToken;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The alarms for partitions that wait for a node, and the command that would end the wait. */
final class Waits {
  /** A node with 40 million subscribers serves 29 s after a start that follows a long absence. */
  private static final long RESTART_SECONDS = 45;

  private final Survey survey;
  private final List<Site> sites;
  private final List<Alarm> raised = new ArrayList<>();

  Waits(Survey survey, List<Site> sites) {
    this.survey = survey;
    this.sites = sites;
  }

  /** A waiver is advised only where two sites could agree to it. */
  List<Alarm> alarms() {
    raiseFor(survey.diskBlockages(), "", ": make room on its disk, or repair it");
    List<Blockage> all = survey.blockages();
    raiseFor(
        all.stream().filter(each -> !each.waivable()).toList(),
        "",
        ": start them or restore a link, since one site alone cannot go on");
    for (int site = 0; site < sites.size(); site++) {
      int lost = site;
      String name = sites.get(site).name();
      List<Blockage> waivable =
          all.stream().filter(each -> each.waivable() && each.awaited().site() == lost).toList();
      raiseFor(
          waivable,
          name,
          ": bring that back with its disk"
              + advice(
                  name,
                  waivable.stream().map(Blockage::partition).toList(),
                  "If it is lost for good and stays off",
                  "if a disk of the other two sites is empty, damaged or an image"));
      List<Integer> unvouched = survey.unvouched(site).boxed().toList();
      if (!unvouched.isEmpty()) {
        raise(
            name,
            unvouched.size()
                + " partitions have lost their disk or cannot trust it, and the logs in reach may"
                + " lack acknowledged changes: start every silent node, and make sure that each"
                + " site runs the hosts and disks that served last"
                + advice(
                    name,
                    unvouched,
                    "If they still wait",
                    "if a disk in reach is older than the one that served last"));
      }
    }
    return raised;
  }

  private String advice(String site, List<Integer> partitions, String when, String loses) {
    if (mayBeARestart(sites)) {
      return "";
    }
    return (". %s, run `hss site waive %s --confirm %s --accept-loss`. That may lose changes %s."
                + " It also raises the SQNs by 17 million, and holds new numbers back until all are"
                + " checked")
            .formatted(when, site, site, loses)
        + (partitions.contains(AccessToken.PARTITION)
            ? ". And it ends the cluster's own tokens, so their users need new ones"
            : "");
  }

  /** A node of release 0.8.1 does not say how long it has waited. */
  static boolean mayBeARestart(List<Site> sites) {
    return sites.stream()
        .flatMap(site -> site.shards().stream())
        .filter(shard -> shard.reachable())
        .allMatch(shard ->
            shard.counters().getOrDefault("ownerless_seconds", RESTART_SECONDS) < RESTART_SECONDS);
  }

  private void raiseFor(List<Blockage> blockages, String site, String remedy) {
    if (!blockages.isEmpty()) {
      raise(
          site,
          blockages.stream().map(Blockage::partition).distinct().count()
              + " partitions wait for "
              + blockages.stream()
                  .map(each -> survey.nodeName(each.awaited()))
                  .distinct()
                  .sorted()
                  .collect(Collectors.joining(", "))
              + remedy);
    }
  }

  private void raise(String site, String detail) {
    raised.add(Alarms.Kind.RECOVERY_BLOCKED.at(site, detail));
  }
}
