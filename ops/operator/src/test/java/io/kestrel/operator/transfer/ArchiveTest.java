package io.kestrel.operator.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.backup.Baselines;
import io.kestrel.backup.Ledger;
import io.kestrel.backup.RestoreRule;
import io.kestrel.backup.Span;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Surcharge;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Folders as a follower writes them, and what a restore takes from them. */
class ArchiveTest extends WrittenFolder {
  @Test
  void dataIsOfTheChosenTimeButEveryImsiGetsItsHighestBound() throws Exception {
    Span first = full(FIRST, 0, row(1, 10, false), row(2, 20, false));
    piece(first, 1, true, 0);
    piece(first, 2, false, 0, row(2, 20, true));
    piece(first, 3, true, 0, row(1, 500, true), row(3, 30, false));
    Span second = full(FIRST, 3, row(1, 500, true), row(2, 20, true), row(3, 30, false));
    markContinued(first);
    piece(second, 4, true, 0, row(4, 40, false));
    piece(second, 5, true, 1000, row(2, 900, false));
    piece(second, 6, false, 1000, row(4, 80, true));

    assertThat(rows(NOON.plusSeconds(2)))
        .containsExactlyInAnyOrder(
            "1 at 1500", "2 at 1900", "3 deleted at 1030", "4 deleted at 1080");
    assertThat(rows(NOON.plusSeconds(4)))
        .containsExactlyInAnyOrder(
            "1 barred at 1500", "2 barred at 1900", "3 at 1030", "4 at 1080");
    assertThat(rows(null))
        .containsExactlyInAnyOrder("1 barred at 1500", "2 at 1900", "3 at 1030", "4 at 1080");
  }

  @Test
  void anImsiOfLostHistoryKeepsItsBound() throws Exception {
    piece(full(FIRST, 0, row(1, 10, false)), 1, true, 0, row(1, 70, false), row(2, 20, false));
    piece(full(FIRST, 2, row(1, 10, false)), 3, true, 0);
    assertThat(rows(null)).containsExactlyInAnyOrder("1 at 70", "2 deleted at 20");
  }

  @Test
  void aFullBackupWithoutChangesCountsIfItIsTheNewestState() throws Exception {
    Span first = full(FIRST, 0, row(1, 10, false));
    assertThat(rows(null)).containsExactly("1 at 10");
    piece(first, 1, true, 0);
    full(FIRST, 5, row(1, 10, false), row(2, 20, false));
    assertThat(rows(null)).containsExactlyInAnyOrder("1 at 10", "2 at 20");

    piece(first, 6, true, 0, row(2, 20, true));
    assertThat(rows(null)).containsExactlyInAnyOrder("1 at 10", "2 barred at 20");
  }

  @Test
  void aTimeInAGapIsRefusedWithItsEnds() throws Exception {
    Span span = full(FIRST, 0, row(1, 10, false));
    piece(span, 1, true, 0);
    piece(span, 60, true, 0);
    assertThatThrownBy(() -> rows(NOON.plusSeconds(7)))
        .hasMessageContainingAll("12:00:01Z", "12:01:00Z");
    assertThatThrownBy(() -> rows(NOON)).hasMessageContaining("nothing earlier");
    assertThatThrownBy(() -> rows(NOON.plusSeconds(66))).hasMessageContaining("nothing later");
  }

  @Test
  void everyFlippedBitAndEveryCutIsRefused() throws Exception {
    Span span = full(FIRST, 0, row(1, 10, false));
    piece(span, 1, true, 0, row(1, 10, true));
    byte[] sound = Files.readAllBytes(changesOf(span));
    int trailerBytes = 16;
    for (int i = 0; i < sound.length - trailerBytes; i++) {
      byte[] flipped = sound.clone();
      flipped[i] ^= 1;
      for (byte[] bad : List.of(flipped, Arrays.copyOf(sound, i))) {
        Files.write(changesOf(span), bad);
        assertThatThrownBy(() -> rows(null)).hasMessageContaining(changesOf(span).toString());
      }
    }
  }

  @Test
  void damageThatIsAcceptedEndsTheFolderEarlier() throws Exception {
    Span span = full(FIRST, 0, row(1, 10, false));
    piece(span, 1, true, 0);
    piece(span, 2, true, 0, row(1, 10, true));
    byte[] sound = Files.readAllBytes(changesOf(span));
    Files.write(changesOf(span), Arrays.copyOf(sound, sound.length - 1));
    List<String> faults = new ArrayList<>();
    damage = faults::add;
    BackupFile backup = read(null);
    assertThat(backup.choice().end()).isEqualTo(NOON.plusSeconds(1));
    assertThat(faults).singleElement().asString().contains("cut short");
    assertThat(span.savedCursor()).isEmpty();
  }

  @Test
  void aPieceThatACrashInterruptedIsWrittenOver() throws Exception {
    Span span = full(FIRST, 0, row(1, 10, false));
    piece(span, 1, true, 0);
    Files.write(changesOf(span), new byte[1000], StandardOpenOption.APPEND);
    assertThat(rows(null)).containsExactly("1 at 10");
    assertThat(span.savedCursor()).contains("second1");
    piece(span, 2, true, 0, row(1, 10, true));
    assertThat(rows(null)).containsExactly("1 barred at 10");
  }

  @Test
  void foreignAndMissingFilesAreRefused() throws Exception {
    Span first = full(FIRST, 0);
    piece(first, 1, true, 0);
    Span second = full(FIRST, 2);
    Files.copy(changesOf(first), changesOf(second), StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(() -> rows(null)).hasMessageContaining("belongs to another backup");

    var foreign = new Span(Path.of(second.stem().toString().replace(FIRST, SECOND)), 2, SECOND);
    Files.move(second.backup(), foreign.backup());
    assertThatThrownBy(() -> rows(null)).hasMessage(second.backup() + " is missing");
    Files.move(changesOf(second), changesOf(foreign));
    assertThatThrownBy(() -> rows(null)).hasMessageContaining("is of another cluster");

    Files.delete(foreign.backup());
    Files.delete(changesOf(foreign));
    markContinued(first);
    assertThatThrownBy(() -> rows(null)).hasMessageContaining("the backup that follows");
  }

  @Test
  void aRestoreCountsUntilALaterFullBackupKnowsOfIt() throws Exception {
    piece(full(FIRST, 0), 1, true, 0);
    long jump = jump(11);
    assertThat(jump).isEqualTo(RestoreRule.STEP + 10 * RestoreRule.SEQS_PER_SECOND);
    var restore =
        new RestoreRule.Restore(NOON.plusSeconds(11), "id", jump, Surcharge.NONE.plus(jump));
    Ledger note = archive.newNote(SECOND, restore.time());
    note.append(restore, "masterkey");
    assertThat(jump(31)).isEqualTo(jump + RestoreRule.STEP + 20 * RestoreRule.SEQS_PER_SECOND);
    assertThatThrownBy(() -> full(SECOND, 40)).hasMessageContaining("a restore that has ended");

    note.appendEnd(restore, "masterkey");
    baselines = Baselines.ofSurcharges(List.of(restore.surcharge()));
    piece(full(SECOND, 40), 41, true, 0);
    assertThat(jump(41)).isEqualTo(RestoreRule.STEP);
    assertThatThrownBy(() -> full(FIRST, 50)).hasMessageContaining("another cluster");
  }

  @Test
  void aRestoreThatWasGivenUpIsForgottenAtTheNextFullBackup() throws Exception {
    piece(full(FIRST, 0), 1, true, 0);
    archive.newNote(SECOND, NOON).append(new RestoreRule.Restore(NOON, "id", jump(1)), "masterkey");
    piece(full(FIRST, 1_000_000), 1_000_001, true, 0);
    assertThat(jump(1_000_001)).isEqualTo(RestoreRule.STEP);
  }

  @Test
  void pruningKeepsTheFullBackupThatTheOldestTimeNeeds() throws Exception {
    for (int second = 0; second < 300; second += 100) {
      piece(full(FIRST, second, row(1, second, false)), second + 50, true, 0);
    }
    archive.prune(NOON.plusSeconds(150));
    assertThat(archive.spans()).extracting(Span::number).containsExactly(2, 3);
    assertThat(folder).isDirectoryNotContaining("glob:**/000001-*");
    assertThat(rows(NOON.plusSeconds(150))).containsExactly("1 at 200");
  }

  @Test
  void aFolderThatSpansAChangeOfKeysTakesBoth() throws Exception {
    Span span = full(FIRST, 0, row(1, 10, false));
    changeKeys();
    piece(span, 1, true, 0, row(2, 20, false));
    assertThat(rows(null)).hasSize(2);
    keyFiles.removeLast();
    assertThatThrownBy(() -> rows(null)).hasMessageContaining("another key");
  }

  @Test
  void aListOfImsisMayBeAPartOfASpreadsheet() throws Exception {
    Path list = safe.resolve("list.csv");
    Files.writeString(
        list, "\ufeffIMSI;Name\r\n\r\n# lost\r\n\"001010000000001\";A\r\n;\r\n 001010000000002");
    assertThat(ImsiList.read(list).stream().map(Digits::unpack))
        .containsExactlyInAnyOrder("001010000000001", "001010000000002");
    Files.writeString(list, "001010000000001\n1.01E+12\n");
    assertThatThrownBy(() -> ImsiList.read(list)).hasMessageContaining("list.csv:2");
  }

  @Test
  void aRestoreFromASingleFileCountsAsANoteDoes() throws Exception {
    piece(full(FIRST, 0), 1, true, 0);
    BackupFile backup = read(null);
    Instant now = NOON.plusSeconds(1);
    var ofFile =
        new RestoreRule.Restore(now, "id", RestoreRule.STEP, Surcharge.NONE.plus(RestoreRule.STEP));

    assertThat(
            RestoreRule.jump(
                backup.choice(), backup.surcharge(), now, List.of(ofFile), List.of(), ""))
        .isEqualTo(2 * RestoreRule.STEP);
  }
}
