package io.kestrel.operator.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.backup.Span;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage that the operator accepts costs only what the damaged part held. */
class DamagedFolderTest extends WrittenFolder {
  private final List<String> faults = new ArrayList<>();
  private Span older;
  private Span newer;

  @BeforeEach
  void writeTwoSpans() throws IOException {
    older = full(FIRST, 0, row(1, 10, false));
    piece(older, 1, true, 0, row(2, 20, false));
    newer = full(FIRST, 2, row(1, 10, false), row(2, 20, false));
    piece(newer, 3, true, 0);
    markContinued(older);
  }

  @Test
  void thePiecesBehindABadOneStillGiveTheirBoundsAndLifts() throws IOException {
    int headBytes = 21;
    int trailerBytes = 16;
    long firstEnd = Files.size(changesOf(newer));
    piece(newer, 4, true, 1000, row(1, 500, true));
    byte[] sound = Files.readAllBytes(changesOf(newer));
    damage = faults::add;

    for (int at = headBytes; at < firstEnd - trailerBytes; at++) {
      byte[] flipped = sound.clone();
      flipped[at] ^= 1;
      Files.write(changesOf(newer), flipped);
      assertThat(rows(null)).containsExactly("1 at 1500", "2 at 1020");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "empty", "cut"})
  void anyOneFileMayBeLost(String how) throws IOException {
    damage = faults::add;
    for (Path file : List.of(older.backup(), changesOf(older), newer.backup(), changesOf(newer))) {
      byte[] sound = Files.readAllBytes(file);
      Files.write(file, Arrays.copyOf(sound, how.equals("cut") ? sound.length - 30 : 0));
      if (how.equals("missing")) {
        Files.delete(file);
      }
      faults.clear();

      assertThat(rows(null)).as("without " + file).containsExactly("1 at 10", "2 at 20");
      // The inside of a span that no restore needs is not read.
      if (!how.equals("cut") || file.toString().startsWith(newer.stem().toString())) {
        assertThat(faults).singleElement().asString().contains(file.toString());
      }
      Files.write(file, sound);
    }
  }

  @Test
  void theChangesOfALostFullBackupStillGiveTheirBounds() throws IOException {
    piece(newer, 4, true, 1000, row(1, 500, true));
    Files.delete(newer.backup());
    damage = faults::add;

    assertThat(rows(null)).containsExactly("1 at 1500", "2 at 1020");
  }

  @Test
  void aFollowerBeginsAnewBesideLostChanges() throws IOException {
    Files.delete(changesOf(newer));

    assertThat(archive.spans().getLast().savedCursor()).isEmpty();
    assertThatThrownBy(() -> rows(null)).hasMessage(changesOf(newer) + " is missing");
  }
}
