package io.kestrel.admin.watch;

import io.kestrel.api.ClusterStatus.Alarm;
import io.kestrel.api.FaultyEntry;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.EntryFault;
import io.kestrel.protocol.ReplicaStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** Words what the replicas say of entries that have made the code throw. */
final class Bugs {
  private static final int MOST_NAMED = 10;

  private Bugs() {}

  /** Each halted replica, and what is set aside according to the one that has applied the most. */
  static List<FaultyEntry> list(IntFunction<List<ReplicaStatus>> replicasAt, List<String> sites) {
    List<FaultyEntry> found = new ArrayList<>();
    List<ReplicaStatus> all = new ArrayList<>();
    for (int site = 0; site < sites.size(); site++) {
      for (ReplicaStatus replica : replicasAt.apply(site)) {
        all.add(replica);
        for (EntryFault fault : replica.faults()) {
          if (fault.stage().isOfAHalt()) {
            found.add(describe(replica, fault, sites.get(site)));
          }
        }
      }
    }
    all.stream()
        .collect(
            Collectors.toMap(
                ReplicaStatus::partition,
                one -> one,
                (one, other) -> one.appliedIndex() >= other.appliedIndex() ? one : other))
        .values()
        .forEach(replica ->
            replica.faults().stream()
                .filter(fault -> !fault.stage().isOfAHalt())
                .forEach(fault -> found.add(describe(replica, fault, ""))));
    found.sort(
        Comparator.comparingInt(FaultyEntry::partition).thenComparingLong(FaultyEntry::entry));
    return found;
  }

  /** Every role reads alarms, so they name no subscriber. */
  static List<Alarm> alarms(List<FaultyEntry> faults, List<String> sites) {
    List<Alarm> alarms = new ArrayList<>();
    for (String site : sites) {
      raise(Alarms.Kind.REPLICA_HALTED, site, faults, alarms);
    }
    raise(Alarms.Kind.SET_ASIDE, "", faults, alarms);
    return alarms;
  }

  private static void raise(
      Alarms.Kind kind, String site, List<FaultyEntry> faults, List<Alarm> alarms) {
    List<String> lines =
        faults.stream()
            .filter(one -> one.site().equals(site))
            .map(one -> one.withoutSubject().describe())
            .toList();
    if (!lines.isEmpty()) {
      String named = String.join("; ", lines.subList(0, Math.min(lines.size(), MOST_NAMED)));
      int more = lines.size() - MOST_NAMED;
      alarms.add(kind.at(site, more > 0 ? named + "; and " + more + " more" : named));
    }
  }

  private static FaultyEntry describe(ReplicaStatus replica, EntryFault fault, String site) {
    return new FaultyEntry(
        replica.partition(),
        fault.index(),
        fault.kind(),
        fault.key() == Digits.NONE ? null : Digits.unpack(fault.key()),
        FaultyEntry.State.valueOf(fault.stage().name()),
        site,
        fault.kept());
  }
}
