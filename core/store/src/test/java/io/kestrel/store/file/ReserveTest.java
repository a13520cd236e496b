package io.kestrel.store.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReserveTest {
  private static final int PIECE_BYTES = 100;
  private static final long DISK_BYTES = 16 * Reserve.PIECES * PIECE_BYTES;

  @TempDir Path directory;
  private long freeBytes = DISK_BYTES;

  @Test
  void aWriteSpendsOnlyWhatItNeedsAndTheDiskIsFullUntilAllIsBack() throws IOException {
    Reserve reserve = open();
    assertThat(reserve.isFull()).isFalse();
    freeBytes = 0;
    assertThat(reserve.write(failing(2))).isEqualTo("written");
    assertThat(directory.toFile().list()).hasSize(Reserve.PIECES - 2);
    freeBytes = Reserve.PIECES * PIECE_BYTES;
    reserve.refill();
    assertThat(reserve.isFull()).isTrue();
    assertThat(open().isFull()).as("after a restart").isTrue();
    freeBytes += 2 * PIECE_BYTES;
    reserve.refill();
    assertThat(reserve.isFull()).isFalse();
    assertThat(directory.toFile().list()).hasSize(Reserve.PIECES);
  }

  @Test
  void withNoReserveLeftAWriteWaits() throws IOException {
    assertThat(open().write(failing(Reserve.PIECES + 2))).isEqualTo("written");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void anyOtherFailureIsNotRepeated() throws IOException {
    Reserve reserve = open();
    assertThatIOException()
        .isThrownBy(() -> reserve.write(() -> Files.size(directory.resolve("x"))));
    assertThat(reserve.isFull()).isFalse();
  }

  private Reserve open() throws IOException {
    return new Reserve(directory, DISK_BYTES, () -> freeBytes, _ -> {});
  }

  private static Room.Write<String> failing(int times) {
    var tries = new AtomicInteger();
    return () -> {
      if (tries.getAndIncrement() < times) {
        throw new IOException("No space left on device");
      }
      return "written";
    };
  }
}
