package io.kestrel.operator.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.backup.Baselines;
import io.kestrel.backup.RestoreRule;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Surcharge;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Open bugs: a restore that left no note in this folder raised a card while its follower was down.
 */
class UnnotedRestoresTest extends WrittenFolder {
  private static final long SEQ = 100_000_000;
  private static final long LAST_ISSUED = SEQ + RestoreRule.STEP + 500;

  @Test
  @ExpectedToFail(value = "--only leaves no note", withExceptions = AssertionError.class)
  void aRestorePassesACardThatOnlyHasLiftedByAnEarlierJump() throws IOException {
    piece(full(FIRST, 0, row(1, SEQ, false)), 1, true, 0);
    // After an overwrite from a file that lacks the card.
    baselines = Baselines.ofSurcharges(List.of(Surcharge.NONE.plus(RestoreRule.STEP)));
    piece(full(FIRST, 2, row(1, SEQ, false)), 3, true, 0);
    markContinued(archive.spans().getFirst());
    long afterOnly = restoredSeq(read(NOON.plusSeconds(1)), baselines.highest());

    assertThat(seqInANewCluster()).isGreaterThan(afterOnly + 500);
  }

  @Test
  @ExpectedToFail(value = "The note is in the other folder", withExceptions = AssertionError.class)
  void aRestorePassesOneInPlaceFromAnotherFolder() throws IOException {
    piece(full(FIRST, 0, row(1, SEQ, false)), 3, true, 0);

    assertThat(seqInANewCluster()).isGreaterThan(LAST_ISSUED);
  }

  private long seqInANewCluster() throws IOException {
    BackupFile backup = read(null);
    return restoredSeq(backup, backup.surcharge().plus(jump(3)));
  }

  private static long restoredSeq(BackupFile backup, Surcharge now) throws IOException {
    Subscriber row = backup.read("Restore", all -> all.toList().getFirst().subscriber());
    return backup.seqToWrite(row, Baselines.ofSurcharges(List.of(now))) + now.seqs();
  }
}
