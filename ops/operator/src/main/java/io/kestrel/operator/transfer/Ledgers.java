package io.kestrel.operator.transfer;

import io.kestrel.backup.Ledger;
import io.kestrel.backup.RestoreRule.Restore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The ledgers of one command, which reads them as one and writes into each. */
record Ledgers(List<Ledger> all) {
  private static final String OR_JUMP =
      ", or give --extra-jump: the sum of the jumps of all other restores, or 0 if there were none";

  /** Their ids as a cluster takes them. Each gets one if need be. */
  String name() throws IOException {
    var ids = new StringJoiner(",");
    for (Ledger each : all) {
      ids.add("" + each.name());
    }
    return ids.toString();
  }

  /** One ledger's order of lines holds whatever the clocks said. Several have only the time. */
  List<Restore> lines() throws IOException {
    List<Restore> lines = new ArrayList<>();
    for (Ledger each : all) {
      lines.addAll(each.lines());
    }
    return all.size() == 1
        ? lines
        : lines.stream().distinct().sorted(Comparator.comparing(Restore::time)).toList();
  }

  boolean listsCluster(String masterKeyId) throws IOException {
    return lines().stream().anyMatch(line -> line.cluster().equals(masterKeyId));
  }

  /** Why they may lack a restore of this backup, whose line has that id. */
  Optional<String> doubtAbout(String id, String backup) throws IOException {
    return lines().stream().anyMatch(line -> line.backupId().equals(id))
        ? Optional.empty()
        : Optional.of(
            "%s is missing or does not list %s, so earlier restores are unknown and SQNs could repeat. Name its ledger with --ledger%s"
                .formatted(this, backup, OR_JUMP));
  }

  /** Why they may lack a restore of another backup, whose cluster knew those ledgers. */
  Optional<String> doubtAboutOthers(Collection<Integer> known) throws IOException {
    return lacking(known)
        .map(ids ->
            "this cluster's backups were also entered in the ledger with the line %s, so earlier restores are unknown and SQNs could repeat. Name every ledger with a --ledger of its own%s. If all backups of that ledger are deleted, docs/backup.md says how a running cluster forgets it"
                .formatted(ids, OR_JUMP));
  }

  /** Names those of the known ledgers that are not among these. */
  Optional<String> lacking(Collection<Integer> known) throws IOException {
    Set<Integer> lacked = new TreeSet<>(known);
    for (Ledger each : all) {
      each.ids().forEach(lacked::remove);
    }
    return lacked.stream().map(id -> "ledger-" + id).reduce((one, next) -> one + ", " + next);
  }

  @Override
  public String toString() {
    return all.stream().map(Ledger::toString).collect(Collectors.joining(" with "));
  }
}
