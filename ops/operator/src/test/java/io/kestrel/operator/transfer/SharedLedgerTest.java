package io.kestrel.operator.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.backup.Archive;
import io.kestrel.backup.Ledger;
import io.kestrel.backup.RestoreRule;
import io.kestrel.backup.RestoreRule.Restore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two followers have copied one cluster, and each folder is restored into a new one. */
class SharedLedgerTest extends WrittenFolder {
  private static final int SERVED_SECONDS = 86_400;

  @Test
  void aSharedLedgerOrTheFirstJumpTakesTheSecondRestorePastTheFirst(@TempDir Path other)
      throws IOException {
    piece(full(FIRST, 0, row(1, 0, false)), 1, true, 0);
    Restore first =
        new RestorePlan(read(null), List.of(), "first", List.of()).at(NOON.plusSeconds(60), 0);
    long issuedSeqs =
        first.jump() + RestoreRule.STEP + SERVED_SECONDS * RestoreRule.SEQS_PER_SECOND;

    folder = other;
    archive = new Archive(other);
    piece(full(FIRST, 0, row(1, 0, false)), 1, true, 0);
    assertThat(secondJump(List.of(first), 0)).isGreaterThanOrEqualTo(issuedSeqs);
    assertThat(secondJump(List.of(), first.jump())).isGreaterThanOrEqualTo(issuedSeqs);
  }

  @Test
  void severalLedgersAreReadAsOneAndMustIncludeAllThatTheClusterKnew() throws IOException {
    var one = new Ledger(folder.resolve("one"));
    var two = new Ledger(folder.resolve("two"));
    var both = new Ledgers(List.of(one, two));
    var shared = new Restore(NOON, "a", 7);
    var later = new Restore(NOON.plusSeconds(9), "b", 8);
    for (Ledger each : both.all()) {
      each.append(shared, "key");
    }
    one.append(later, "key");
    assertThat(both.lines()).extracting(Restore::jump).containsExactly(7L, 8L);
    assertThat(both.doubtAbout("b", "this backup")).isEmpty();
    assertThat(both.doubtAbout("c", "this backup").orElseThrow()).contains("does not list");

    List<Integer> known = List.of(one.name(), two.name());
    assertThat(both.doubtAboutOthers(known)).isEmpty();
    assertThat(new Ledgers(List.of(one)).doubtAboutOthers(known).orElseThrow())
        .contains("ledger-" + known.getLast());
  }

  private long secondJump(List<Restore> ledger, long extraJump) throws IOException {
    return new RestorePlan(read(null), ledger, "second", List.of())
        .at(NOON.plusSeconds(60 + SERVED_SECONDS), extraJump)
        .jump();
  }
}
