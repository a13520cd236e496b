package io.kestrel.operator.transfer;

import io.kestrel.aka.Sqn;
import io.kestrel.backup.Choice;
import io.kestrel.backup.RestoreRule;
import io.kestrel.backup.RestoreRule.Restore;
import io.kestrel.protocol.Surcharge;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Works out the jump of a whole restore, and the surcharge that it leaves.
 *
 * @param ledger the lines of the ledgers beside the backup
 * @param target the id of the master key of the cluster that is restored into
 * @param surcharges those of that cluster's partitions
 */
record RestorePlan(
    BackupFile backup, List<Restore> ledger, String target, List<Surcharge> surcharges) {
  Restore at(Instant now, long extraJump) {
    Surcharge own = backup.surcharge();
    long total =
        surcharges.stream().reduce(own.plus(jump(now) + extraJump), Surcharge::max).totalSeqs();
    return new Restore(
        now, backup.id(), total - own.totalSeqs(), new Surcharge(total - endedSeqs(), total));
  }

  private long jump(Instant now) {
    Choice choice = backup.choice();
    return choice != null
        ? RestoreRule.jump(choice, backup.surcharge(), now, listed(), backup.announced(), target)
        : RestoreRule.jump(
            backup.facts().id(),
            backup.facts().taken(),
            backup.surcharge(),
            backup.highestSeq(),
            now,
            ledger,
            target);
  }

  /** The restores in a folder's notes, or else in the ledger. */
  List<Restore> earlier() {
    Choice choice = backup.choice();
    return choice == null ? listed() : choice.restores();
  }

  /** Why this jump needs the operator's word, if it does. */
  Optional<String> doubtAbout(Restore planned) {
    return listed().stream()
        .filter(line ->
            planned.jump() >= Sqn.DELTA
                && backup.choice() == null
                && line.mayBeGivenUp(backup.facts().taken(), backup.surcharge()))
        .findFirst()
        .map(line ->
            "the cluster of this backup lived on beside the restore of %s. A jump past that one is too large for any card. If you never opened its cluster, delete its lines from the ledger. Otherwise give --extra-jump 0"
                .formatted(line.time()));
  }

  private List<Restore> listed() {
    return ledger.stream().filter(line -> line.jump() != 0).toList();
  }

  /**
   * A subscriber that the backup lacks has had every rise since it was added, and the surcharge of
   * that time. So only what was ended in all that followed the backup stays ended.
   */
  private long endedSeqs() {
    Surcharge own = backup.surcharge();
    Stream<Surcharge> later =
        Stream.concat(
                backup.announced().stream(),
                Stream.concat(listed().stream(), earlier().stream()).map(Restore::surcharge))
            .filter(other -> other.totalSeqs() > own.totalSeqs());
    return Stream.concat(later, surcharges.stream())
        .mapToLong(Surcharge::endedSeqs)
        .reduce(own.endedSeqs(), Math::min);
  }
}
