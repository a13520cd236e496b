package io.kestrel.admin.watch;

import io.kestrel.api.ClusterStatus.Alarm;
import io.kestrel.codec.Endpoint;
import io.kestrel.protocol.Likeness;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Words what the comparisons of replicas have found. */
public final class Differences {
  private Differences() {}

  /** Partitions with the same finding share an alarm. */
  static List<Alarm> alarms(List<Likeness> byPartition, List<String> siteNames) {
    Map<Likeness, List<Integer>> byFinding = new LinkedHashMap<>();
    for (int partition = 0; partition < byPartition.size(); partition++) {
      Likeness found = byPartition.get(partition);
      if (found.differingPairs() != 0) {
        var finding = new Likeness(0, 0, found.differingPairs(), found.oddSite());
        byFinding.computeIfAbsent(finding, _ -> new ArrayList<>()).add(partition);
      }
    }
    return byFinding.entrySet().stream()
        .map(each -> {
          Likeness finding = each.getKey();
          String detail = "in partitions " + each.getValue() + ", " + explain(finding, siteNames);
          return finding.oddSite() == Likeness.NO_SITE
              ? Alarms.Kind.REPLICAS_DIFFER.at("", detail)
              : Alarms.Kind.REPLICA_ODD.at(siteNames.get(finding.oddSite()), detail);
        })
        .toList();
  }

  public static String explain(Likeness likeness, List<String> siteNames) {
    if (likeness.oddSite() != Likeness.NO_SITE) {
      return "site %s differs from the two others, which agree"
          .formatted(siteNames.get(likeness.oddSite()));
    } else if (likeness.differingPairs() == 0) {
      return "no difference has been found";
    } else if (likeness.differingPairs() == Likeness.ALL_SITES) {
      return "no two sites agree, so any may be wrong";
    }
    List<String> pairs =
        IntStream.range(0, Endpoint.SITES)
            .filter(third -> (likeness.differingPairs() & 1 << third) != 0)
            .mapToObj(
                third -> String.join(" and ", names(Likeness.ALL_SITES & ~(1 << third), siteNames)))
            .toList();
    return "sites %s differ. Either may be wrong, until all three are compared at once"
        .formatted(String.join(", and sites ", pairs));
  }

  public static List<String> names(int sites, List<String> siteNames) {
    return IntStream.range(0, Endpoint.SITES)
        .filter(site -> (sites & 1 << site) != 0)
        .mapToObj(siteNames::get)
        .toList();
  }
}
