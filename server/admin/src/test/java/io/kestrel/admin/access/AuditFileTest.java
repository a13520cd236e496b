package io.kestrel.admin.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A pipe that nobody reads stands for a hung disk, once it is full. */
class AuditFileTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void noLineIsLostWhileTheDiskHangs(@TempDir Path folder) throws Exception {
    Path log = folder.resolve("audit.log");
    if (new ProcessBuilder("mkfifo", log.toString()).start().waitFor() != 0) {
      throw new IOException("mkfifo failed");
    }
    byte[] line = ("x".repeat(199) + "\n").getBytes(UTF_8);
    try (var _ = new RandomAccessFile(log.toFile(), "rw");
        var file = new AuditFile(log)) {
      for (int i = 0; i < 60_000; i++) {
        file.append(line);
      }
      assertThat(file.lost()).as("the lines that are lost").isZero();
      assertThat(file.tryAppend(line)).as("a new change is announced").isFalse();
    }
  }
}
