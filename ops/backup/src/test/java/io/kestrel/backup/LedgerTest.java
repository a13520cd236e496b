package io.kestrel.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.backup.RestoreRule.Restore;
import io.kestrel.protocol.Surcharge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A ledger as editors save it, and as a torn write or copy leaves it. */
class LedgerTest {
  private static final String KEY = "0badc0de";
  private static final long JUMP = RestoreRule.STEP;
  private static final Restore BACKUP = line("a", 0, 0, 0);
  private static final Restore NEXT = line("b", 0, 0, 0);

  private Path file = Path.of("");

  @BeforeEach
  void nameTheFile(@TempDir Path folder) {
    file = folder.resolve("restores.ledger");
  }

  @Test
  void anEditorsHabitsChangeNothing() throws IOException {
    for (List<Restore> lines :
        List.of(
            List.of(BACKUP),
            List.of(BACKUP, line("a", JUMP, JUMP, JUMP)),
            List.of(BACKUP, line("a", JUMP, JUMP, 3 * JUMP), line("a", 0, JUMP, 3 * JUMP)))) {
      String clean = write(lines);
      for (String saved :
          List.of(
              clean.strip(),
              clean.replace("\n", "\r\n"),
              "\ufeff" + clean.replace("\n", "\r\n").strip(),
              "\n" + clean.replace("\n", " \n\n") + " ")) {
        var ledger = new Ledger(Files.writeString(file, saved));
        assertThat(ledger.lines()).isEqualTo(lines);
        ledger.append(NEXT, KEY);
        assertThat(ledger.lines()).startsWith(lines.toArray(Restore[]::new)).endsWith(NEXT);
      }
    }
  }

  @Test
  void joinedCopiesAreRefusedUntilEachLineStandsOnce() throws IOException {
    Restore restore = line("a", JUMP, JUMP, JUMP);
    String first = write(List.of(BACKUP, restore));
    String second = write(List.of(BACKUP, NEXT));
    var ledger = new Ledger(Files.writeString(file, first + second));
    assertThatThrownBy(ledger::lines).hasMessageContaining(":4: ");
    Files.writeString(file, first + second.substring(second.indexOf('\n') + 1));
    assertThatThrownBy(ledger::lines).hasMessageContaining(":4: ");
    Files.writeString(file, first + second.lines().toList().getLast() + "\n");
    assertThat(ledger.lines()).containsExactly(BACKUP, restore, NEXT);
  }

  @Test
  void soIsABackupsLineBelowItsRestore() throws IOException {
    write(List.of(line("a", JUMP, JUMP, JUMP), BACKUP, NEXT));
    assertThatThrownBy(new Ledger(file)::lines).hasMessageContaining(":3: ");
  }

  @Test
  void twoRestoresThatBeganInOneSecondCountOnce() throws IOException {
    Restore restore = line("a", JUMP, JUMP, JUMP);
    write(List.of(BACKUP, restore, restore));
    assertThat(new Ledger(file).lines()).containsExactly(BACKUP, restore);
  }

  @Test
  void aBlankFileIsAnEmptyLedger() throws IOException {
    var ledger = new Ledger(Files.writeString(file, "\ufeff\r\n"));
    ledger.append(NEXT, KEY);
    assertThat(ledger.lines()).containsExactly(NEXT);
  }

  @Test
  void anEarlierReleasesBackupNeedsNoLineBreak() throws IOException {
    Files.writeString(file, write(List.of(BACKUP)).replace(" 0 0\n", ""));
    assertThat(new Ledger(file).lines()).containsExactly(BACKUP);
  }

  @Test
  void aTornLineIsRefusedEvenAfterABackup() throws IOException {
    Restore restore = line("a", JUMP, JUMP, 20 * JUMP);
    for (List<Restore> lines :
        List.of(
            List.of(BACKUP, restore), List.of(BACKUP, restore, line("a", 0, JUMP, 20 * JUMP)))) {
      String whole = write(lines).strip();
      for (int end = whole.lastIndexOf('\n') + 2; end < whole.length(); end++) {
        var ledger = new Ledger(Files.writeString(file, whole.substring(0, end)));
        String place = ":" + (lines.size() + 1) + ": ";
        assertThatThrownBy(ledger::lines).hasMessageContaining(place);
        ledger.append(NEXT, KEY);
        assertThatThrownBy(ledger::lines).hasMessageContaining(place);
        assertThat(Files.readAllLines(file)).hasSize(lines.size() + 2);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/ledger-without-a-last-line-break.md",
      withExceptions = AssertionError.class)
  void soIsOneToWhichAnEditorHasAddedABreak() throws IOException {
    String whole = write(List.of(BACKUP, line("a", JUMP, JUMP, 20 * JUMP))).strip();
    Files.writeString(file, whole.substring(0, whole.length() - 1) + "\n");
    assertThatThrownBy(new Ledger(file)::lines);
  }

  private String write(List<Restore> lines) throws IOException {
    Files.deleteIfExists(file);
    for (Restore line : lines) {
      new Ledger(file).append(line, KEY);
    }
    return Files.readString(file);
  }

  private static Restore line(String id, long jump, long seqs, long totalSeqs) {
    return new Restore(Instant.EPOCH, id, jump, new Surcharge(seqs, totalSeqs), KEY);
  }
}
