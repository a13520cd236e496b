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
              as070(clean),
              as070(clean).strip(),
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
    Files.writeString(file, as070(write(List.of(BACKUP))).replace(" 0 0\n", ""));
    assertThat(new Ledger(file).lines()).containsExactly(BACKUP);
  }

  @Test
  void aTornLineIsRefusedEvenAfterABackup() throws IOException {
    Restore restore = line("a", JUMP, JUMP, 20 * JUMP);
    for (List<Restore> lines :
        List.of(
            List.of(BACKUP, restore), List.of(BACKUP, restore, line("a", 0, JUMP, 20 * JUMP)))) {
      assertEveryCutIsRefused(write(lines).strip(), "");
      assertEveryCutIsRefused(as070(write(lines)).strip(), "");
    }
  }

  @Test
  void soIsOneToWhichAnEditorHasAddedABreak() throws IOException {
    assertEveryCutIsRefused(write(List.of(BACKUP, line("a", JUMP, JUMP, 20 * JUMP))).strip(), "\n");
  }

  @Test
  void soIsSuchALineOf070UntilTheOperatorDecides() throws IOException {
    String whole = as070(write(List.of(BACKUP, line("a", JUMP, JUMP, 20 * JUMP)))).strip();
    for (int end = whole.lastIndexOf('\n') + 2; end < whole.length(); end++) {
      var cut = new Ledger(Files.writeString(file, whole.substring(0, end) + "\n"));
      assertThatThrownBy(
              () -> {
                throw new IOException(cut.doubtAboutRestores().orElseThrow());
              })
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void aRestoreOf070WithItsEndNeedsNoDecision() throws IOException {
    String whole =
        as070(
            write(
                List.of(BACKUP, line("a", JUMP, JUMP, 20 * JUMP), line("a", 0, JUMP, 20 * JUMP))));
    assertThat(new Ledger(Files.writeString(file, whole)).doubtAboutRestores()).isEmpty();
  }

  @Test
  void soIsAnyChangedCharacter() throws IOException {
    String whole = write(List.of(BACKUP, line("a", JUMP, JUMP, 20 * JUMP), NEXT));
    for (int at = whole.indexOf('\n') + 1; at < whole.length(); at++) {
      for (String other : List.of("", whole.charAt(at) == '1' ? "2" : "1")) {
        String changed = whole.substring(0, at) + other + whole.substring(at + 1);
        if (!changed.equals(whole.strip())) {
          assertThatThrownBy(new Ledger(Files.writeString(file, changed))::lines, changed)
              .isInstanceOf(IOException.class);
        }
      }
    }
  }

  /** Release 0.7.0 parses the first six words, and passes over any more. */
  @Test
  void aRollbackCanStillReadTheLedger() throws IOException {
    List<String> lines = write(List.of(line("a", 3, 5, 7))).lines().toList();
    assertThat(lines.getFirst())
        .isEqualTo(
            Files.readAllLines(
                    Path.of("../../verify/system-tests/src/test/fixtures/0.7.0/restores.ledger"))
                .getFirst());
    List<String> words = List.of(lines.getLast().split(" ", -1));
    assertThat(Instant.parse(words.getFirst())).isEqualTo(Instant.EPOCH);
    assertThat(words.subList(1, 6)).containsExactly("a", "3", KEY, "5", "7");
  }

  @Test
  void aRestoreFromBefore070NeedsTheOperatorsWordAndALaterOneDoesNot() throws IOException {
    write(List.of(BACKUP, line("a", JUMP, JUMP, JUMP), NEXT));
    assertThat(new Ledger(file).doubtAboutRestores()).isEmpty();
    write(List.of(BACKUP, line("a", JUMP, 0, 0), NEXT, line("b", JUMP, JUMP, JUMP)));
    assertThat(new Ledger(file).doubtAboutRestores().orElseThrow())
        .contains("give " + JUMP + " plus");
  }

  private void assertEveryCutIsRefused(String whole, String ending) throws IOException {
    int lines = (int) whole.lines().count();
    for (int end = whole.lastIndexOf('\n') + 2; end < whole.length(); end++) {
      var ledger = new Ledger(Files.writeString(file, whole.substring(0, end) + ending));
      assertThatThrownBy(ledger::lines).hasMessageContaining(":" + lines + ": ");
      ledger.append(NEXT, KEY);
      assertThatThrownBy(ledger::lines).hasMessageContaining(":" + lines + ": ");
      assertThat(Files.readAllLines(file)).hasSize(lines + 1);
    }
  }

  private static String as070(String ledger) {
    return ledger.replaceAll("(?m)\\+00:00(.*) \\w+$", "Z$1");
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
