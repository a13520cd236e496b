package io.kestrel.admin.watch;

import io.kestrel.api.ClusterStatus.Site;
import io.kestrel.codec.Endpoint;
import io.kestrel.protocol.ReplicaStatus;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Says what a lost node's partitions wait for, where another site lacks them too. */
final class Vacancies {
  private final Survey survey;
  private final List<Site> sites;

  Vacancies(Survey survey, List<Site> sites) {
    this.survey = survey;
    this.sites = sites;
  }

  /** Empty unless some nodes of the site answer, and some do not. */
  Optional<String> explain(int site) {
    if (!sites.get(site).answers() || silentNodes(site).isEmpty()) {
      return Optional.empty();
    }
    int next = (site + 1) % Endpoint.SITES;
    int last = (site + 2) % Endpoint.SITES;
    return explain(site, next, last).or(() -> explain(site, last, next));
  }

  private Optional<String> explain(int site, int source, int dead) {
    BitSet elsewhere = new BitSet();
    survey.replicas(site).forEach(replica -> elsewhere.set(replica.partition()));
    survey.replicas(dead).forEach(replica -> elsewhere.set(replica.partition()));
    List<ReplicaStatus> alone =
        survey.replicas(source).stream()
            .filter(one -> !elsewhere.get(one.partition()) && one.suspendedSites() != 1 << site)
            .toList();
    if (alone.isEmpty()) {
      return Optional.empty();
    }
    String what =
        "%d partitions of nodes %s take no changes, and only site %s has them"
            .formatted(alone.size(), silentNodes(site), sites.get(source).name());
    String name = sites.get(dead).name();
    if (Waits.mayBeARestart(sites)) {
      return Optional.of(what + ". Start those nodes, unless they are restarting");
    } else if (alone.stream().anyMatch(one -> one.suspendedSites() != 1 << dead)) {
      return Optional.of(
          ("%s. They are not rebuilt, since site %s was not suspended in time: bring either back"
                  + " with its disks, or run `hss cluster replace-node` and then waive site %s")
              .formatted(what, name, name));
    } else if (!silentNodes(source).isEmpty()) {
      return Optional.of(
          "%s. They are not rebuilt while its nodes %s are silent too: start those, or make sure that they are off and replace them"
              .formatted(what, silentNodes(source)));
    }
    return Optional.of(what + ". If this lasts over a minute, start or replace those nodes");
  }

  private List<String> silentNodes(int site) {
    return sites.get(site).nodesWhere(shard -> !shard.reachable());
  }
}
