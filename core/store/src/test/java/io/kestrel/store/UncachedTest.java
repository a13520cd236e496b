package io.kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Level;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files that pass the cache by read as all others do. */
class UncachedTest {
  @TempDir Path directory;

  @Test
  void eachSyncLeavesAllThatWasAppendedAndThenZeros() throws IOException {
    var random = new SplittableRandom(1);
    byte[] all = Rig.bytes(1, 6 << 20);
    try (Rig rig = new Rig(directory)) {
      rig.folder.passCacheBy(true);
      try (Folder.Output file = rig.folder.createSnapshot("file", () -> {})) {
        for (int end = 0; end < 4 << 20; ) {
          int length =
              List.of(0, 4096, -end & 4095, random.nextInt(1 << 20)).get(random.nextInt(4));
          file.append(Arrays.copyOfRange(all, end, end + length), length);
          end += length;
          file.sync();
          byte[] found = Files.readAllBytes(directory.resolve("file"));
          assertThat(found.length).isBetween(end, end + 4095);
          assertThat(found).isEqualTo(Arrays.copyOf(Arrays.copyOf(all, end), found.length));
        }
      }
    }
  }

  @Test
  void aLogAndASnapshotAreVouchedFor() throws IOException {
    byte[][] chunks = {Rig.bytes(1, 50), Rig.bytes(2, 700_000), {}};
    try (Rig rig = new Rig(directory, 1000)) {
      rig.store.raise(Level.V9);
      rig.store.setSurging(true);
      for (int i = 0; i < 10; i++) {
        rig.append(3);
        rig.store.drain();
      }
      rig.writeSnapshot(3, chunks);
      rig.append(2);
      rig.store.setSurging(false);
      assertThat(rig.open()).isEqualTo(new Opened(true, 32, List.of()));
      assertThat(rig.snapshots.get(3)).containsExactly(chunks);
      rig.batches.forEach((number, bytes) -> assertThat(bytes).isEqualTo(Rig.batchBytes(number)));
    }
  }
}
