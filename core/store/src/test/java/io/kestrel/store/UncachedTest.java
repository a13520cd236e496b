package io.kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.kestrel.codec.Level;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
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
      rig.folder.setSurging(true);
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
  void filesNeverShareABufferEvenAfterOneIsClosedTwice() throws IOException {
    try (Rig rig = new Rig(directory)) {
      rig.folder.setSurging(true);
      Folder.Output closed = rig.folder.createSnapshot("closed", () -> {});
      closed.append(Rig.bytes(99, 9000), 9000);
      closed.close();
      closed.close();
      // More than the process can have to spare.
      List<Folder.Output> files = new ArrayList<>();
      for (int i = 0; i < 32; i++) {
        files.add(rig.folder.createSnapshot("file" + i, () -> {}));
        files.get(i).append(Rig.bytes(i, 5000), 5000);
      }
      assertThatIOException().isThrownBy(() -> closed.append(new byte[100], 100));
      for (int i = 0; i < files.size(); i++) {
        files.get(i).sync();
        files.get(i).close();
        byte[] found = Files.readAllBytes(directory.resolve("file" + i));
        assertThat(found)
            .isEqualTo(Arrays.copyOf(Rig.bytes(i, 5000), Math.max(5000, found.length)));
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

  @Test
  void pagesOfAnyNumberReachTheirPlace() throws IOException {
    byte[] all = Rig.bytes(1, 3 << 20);
    try (Rig rig = new Rig(directory)) {
      rig.folder.create("file", 0).close();
      try (Folder.Editor file = rig.folder.editPages("file")) {
        file.write(8192, all, 8192, all.length - 8192);
        file.write(0, all, 0, 8192);
      }
      assertThat(directory.resolve("file")).hasBinaryContent(all);
    }
  }

  /** The JDK's leak stops while a thread's buffer happens to be aligned, so many threads write. */
  @Test
  void writingPagesLeaksNoMemory() throws Exception {
    byte[] pages = Rig.bytes(1, 1 << 20);
    try (Rig rig = new Rig(directory);
        var threads = Executors.newFixedThreadPool(64)) {
      rig.folder.create("file", 0).close();
      try (Folder.Editor file = rig.folder.editPages("file")) {
        Callable<Folder.Editor> writeTwice =
            () -> {
              file.write(0, pages, 0, pages.length);
              file.write(0, pages, 0, pages.length);
              return file;
            };
        long before = residentKibibytes();
        for (int i = 0; i < 64; i++) {
          threads.submit(writeTwice).get();
        }
        assertThat(residentKibibytes() - before).isLessThan(48 << 10);
      }
    }
  }

  private static long residentKibibytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("RssAnon:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
