package io.kestrel.store.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreeingTest {
  private static final int BYTES = (int) (3 * Freeing.STEP_BYTES);

  @TempDir Path dir;
  private Path large;

  @BeforeEach
  void writeALargeFile() throws IOException {
    large = Files.write(dir.resolve("large"), new byte[BYTES]);
  }

  @Test
  void aDeletedFileIsCutDownToItsStart() throws IOException {
    try (var folder = new DiskFolder(dir);
        var reader = FileChannel.open(large)) {
      folder.delete("large");
      assertThat(large).doesNotExist();
      assertThat(reader.size()).isBetween(Freeing.STEP_BYTES, 2 * Freeing.STEP_BYTES);
    }
  }

  @Test
  void cutsFallOnTheBordersOfTheCachesPieces() throws IOException {
    Files.write(large, new byte[BYTES + 1000]);
    try (var folder = new DiskFolder(dir);
        var reader = FileChannel.open(large)) {
      folder.delete("large");
      assertThat(reader.size() % (2 << 20)).isZero();
    }
  }

  @Test
  void aReplacedFileIsCutDownAndItsSuccessorIsNot() throws IOException {
    Files.write(dir.resolve("next"), new byte[BYTES]);
    try (var folder = new DiskFolder(dir);
        var reader = FileChannel.open(large)) {
      folder.rename("next", "large");
      assertThat(large).hasSize(BYTES);
      assertThat(reader.size()).isBetween(Freeing.STEP_BYTES, 2 * Freeing.STEP_BYTES);
    }
  }

  @Test
  void inASurgeTheNameGoesAtOnceAndTheBytesLater() throws IOException {
    assertThat(bytesLeftAfterASurge(true)).isEqualTo(Freeing.GENTLE_STEP_BYTES);
  }

  @Test
  void whatIsLeftGoesInLargeStepsOnceTheRoomIsNeeded() throws IOException {
    assertThat(bytesLeftAfterASurge(false)).isBetween(Freeing.STEP_BYTES, 2 * Freeing.STEP_BYTES);
  }

  @Test
  void theCallerFreesAFileIfTooManyWait() throws IOException {
    Executor behind =
        _ -> {
          throw new RejectedExecutionException();
        };
    try (var reader = FileChannel.open(large)) {
      new Freeing(dir, () -> true, behind).remove("large", () -> Files.delete(large));
      assertThat(reader.size()).isBetween(Freeing.STEP_BYTES, 2 * Freeing.STEP_BYTES);
    }
  }

  @Test
  void aSurgingFolderHasAThreadForThat() throws IOException, InterruptedException {
    try (var folder = new DiskFolder(dir);
        var reader = FileChannel.open(large)) {
      folder.setSurging(true);
      folder.delete("large");
      for (int i = 0; i < 6000 && reader.size() > Freeing.GENTLE_STEP_BYTES; i++) {
        Thread.sleep(10);
      }
      assertThat(reader.size()).isEqualTo(Freeing.GENTLE_STEP_BYTES);
    }
  }

  private long bytesLeftAfterASurge(boolean lasting) throws IOException {
    var gentle = new AtomicBoolean(true);
    var jobs = new ArrayDeque<Runnable>();
    try (var reader = FileChannel.open(large)) {
      new Freeing(dir, gentle::get, jobs::add).remove("large", () -> Files.delete(large));
      assertThat(large).doesNotExist();
      assertThat(reader.size()).isEqualTo(BYTES);
      gentle.set(lasting);
      jobs.remove().run();
      return reader.size();
    }
  }

  @Test
  void aFileWithASecondNameStaysWhole() throws IOException {
    try (var folder = new DiskFolder(dir)) {
      folder.link("large", "aside");
      folder.delete("large");
      assertThat(dir.resolve("aside")).hasSize(BYTES);
    }
  }

  @Test
  void aFileStaysWholeIfItsReplacementFails() throws IOException {
    try (var folder = new DiskFolder(dir)) {
      assertThatIOException().isThrownBy(() -> folder.rename("absent", "large"));
      assertThat(large).hasSize(BYTES);
    }
  }
}
