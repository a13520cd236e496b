package io.kestrel.store.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.store.Spill;
import io.kestrel.store.Witness.Slot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FilesTest {
  @Test
  void aFolderHasOneUserAtATime(@TempDir Path directory) throws IOException {
    try (DiskFolder _ = new DiskFolder(directory.resolve("a/b"))) {
      assertThatThrownBy(() -> new DiskFolder(directory.resolve("a/b")))
          .hasMessageContaining("in use by another node");
    }
    new DiskFolder(directory.resolve("a/b")).close();
  }

  @Test
  void theWitnessOutlivesItsUser() throws IOException {
    Path file = Files.createTempFile(Path.of("/dev/shm"), "kestrel", ".witness");
    try {
      new MappedWitness(file).set(Slot.NEXT_SNAPSHOTS, 7);
      MappedWitness again = new MappedWitness(file);
      assertThat(again.get(Slot.NEXT_SNAPSHOTS)).isEqualTo(7);
      assertThat(again.get(Slot.ID)).isZero();
    } finally {
      Files.delete(file);
    }
  }

  @Test
  void soDoesItsSpillUntilThatIsCleared() throws IOException {
    Path folder = Files.createTempDirectory(Path.of("/dev/shm"), "kestrel");
    Path file = folder.resolve("witness");
    Spill spill = new MappedWitness(file).spill();
    assertThat(spill.put(3, 100_000, 1, 2) && spill.put(3, 7, 3, 4) && spill.put(3, 100_000, 5, 0))
        .isTrue();
    Spill again = new MappedWitness(file).spill();
    List<Long> read = new ArrayList<>();
    again.forEach(3, (head, body) -> read.addAll(List.of(head, body)));
    spill.clear(3);
    again.clear(4);
    again.forEach(3, (head, _) -> read.add(head));
    assertThat(read).containsExactly(3L, 4L, 5L, 0L);
    Files.delete(file);
    Files.delete(folder);
    assertThat(spill.put(3, 0, 1, 1)).as("with nowhere to write").isFalse();
  }

  @Test
  void aWitnessWithoutNotesKeepsItsSlotsAndGainsThem() throws IOException {
    Path file = Files.createTempFile(Path.of("/dev/shm"), "kestrel", ".witness");
    try {
      var earlier = ByteBuffer.allocate(56).order(ByteOrder.nativeOrder());
      Files.write(file, earlier.putLong(0, 1).putLong(48, 7).array());
      new MappedWitness(file).setNote(0, 8);
      MappedWitness again = new MappedWitness(file);
      assertThat(again.get(Slot.SEGMENT)).isEqualTo(7);
      assertThat(again.note(0)).isEqualTo(8);
      assertThat(again.note(MappedWitness.NOTES - 1)).isZero();
    } finally {
      Files.delete(file);
    }
  }
}
