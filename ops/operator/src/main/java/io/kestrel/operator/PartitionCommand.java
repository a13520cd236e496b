package io.kestrel.operator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.kestrel.api.AdminClient;
import io.kestrel.api.Fields;
import io.kestrel.api.ReplicaComparison;
import java.util.List;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hss partition}. */
@Command(
    name = "partition",
    description = "Compares and rebuilds replicas, and deals with entries that hit a bug.",
    subcommands = {
      PartitionCommand.Compare.class,
      PartitionCommand.Rebuild.class,
      FaultCommands.Faults.class,
      FaultCommands.SetAside.class,
      FaultCommands.Resume.class
    })
public final class PartitionCommand {
  /** Each comparison costs the requests of its partition a little. */
  private static final int COMPARED_AT_ONCE = 4;

  private PartitionCommand() {}

  abstract static class OfPartitions extends ApiCommand {
    @Parameters(paramLabel = "PARTITION", description = "Their numbers (default: all).")
    List<Integer> partitions = List.of();

    List<ReplicaComparison> compare(AdminClient api) {
      return partitions.isEmpty()
          ? EveryPartition.call(api, "Comparing", COMPARED_AT_ONCE, id -> post(api, id, "compare"))
          : partitions.stream().map(id -> post(api, id, "compare")).toList();
    }

    static ReplicaComparison post(AdminClient api, int partition, String action) {
      return api.call(
          "POST", "/v1/partitions/" + partition + "/" + action, null, ReplicaComparison.class);
    }
  }

  @Command(
      name = "compare",
      description = "Compares the replicas now. The exit code is 1 if any differ.")
  static final class Compare extends OfPartitions {
    @Override
    protected void run(AdminClient api) {
      List<ReplicaComparison> all = compare(api);
      for (ReplicaComparison one : all) {
        if (one.differs()) {
          say("Partition %d: %s.".formatted(one.partition(), one.finding()));
          fail();
        }
      }
      all.stream()
          .filter(one -> !one.differs())
          .collect(groupingBy(one -> String.join(", ", one.sites()), TreeMap::new, counting()))
          .forEach((sites, count) ->
              say("%d partitions are alike at sites %s.".formatted(count, sites)));
    }
  }

  @Command(
      name = "rebuild",
      description = "Replaces those of a site's replicas that differ from two others which agree.")
  static final class Rebuild extends OfPartitions {
    @Option(
        names = "--site",
        required = true,
        paramLabel = "SITE",
        description = "The odd one out.")
    String site = "";

    @Override
    protected void run(AdminClient api) {
      String action = "sites/" + Fields.name("a site", site) + "/rebuild";
      List<Integer> odd =
          !partitions.isEmpty()
              ? partitions
              : compare(api).stream()
                  .filter(one -> site.equals(one.oddSite()))
                  .map(ReplicaComparison::partition)
                  .toList();
      if (odd.isEmpty()) {
        warn("Nothing was rebuilt: site " + site + " is the odd one out in no partition.");
        fail();
      }
      for (int partition : odd) {
        post(api, partition, action);
        say("Partition %d is rebuilt at site %s, and alike again.".formatted(partition, site));
      }
    }
  }
}
