package io.kestrel.admin.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pipe that nobody reads stands for a hung disk, once it is full. */
class AuditFileTest {
  @ParameterizedTest
  @ValueSource(strings = {"plain", "logs (old)", "${a} {b}, c"})
  void itKeepsTheLatestLinesInOrderInPrivateFiles(String name, @TempDir Path work)
      throws IOException {
    Path folder = Files.createDirectory(work.resolve(name));
    var place = new AuditPlace(folder.resolve("audit.log"), 50, 2);
    for (int start = 1000; start < 1105; start += 35) {
      try (var file = new AuditFile(place)) {
        for (int line = start; line < start + 35; line++) {
          assertThat(file.tryAppend((line + "\n").getBytes(UTF_8))).isTrue();
        }
      }
    }
    List<String> kept = new ArrayList<>();
    for (String each : List.of("audit.log.2", "audit.log.1", "audit.log")) {
      kept.addAll(Files.readAllLines(folder.resolve(each)));
      assertThat(Files.getPosixFilePermissions(folder.resolve(each))).hasSize(2);
    }
    assertThat(kept).isEqualTo(IntStream.range(1080, 1105).mapToObj(Integer::toString).toList());
    assertThat(folder.toFile().list()).hasSize(3);
  }

  @Test
  void aFileThatHasBeenKeptForADayIsNotLost(@TempDir Path folder) throws IOException {
    Path log = Files.writeString(folder.resolve("audit.log"), "full\n");
    Files.setLastModifiedTime(
        Files.writeString(folder.resolve("audit.log.1"), "old\n"),
        FileTime.from(Instant.now().minus(Duration.ofHours(25))));
    try (var file = new AuditFile(new AuditPlace(log, 1, 1))) {
      file.append("new\n".getBytes(UTF_8));
      assertThat(folder.resolve("audit.log.1")).hasContent("full");
      assertThat(file.lost()).isZero();
    }
  }

  /** A folder stands for it, since root can read any file. */
  @Test
  void anOldestFileThatCannotBeReadStopsNoRotation(@TempDir Path folder) throws IOException {
    Path log = Files.writeString(folder.resolve("audit.log"), "full\n");
    Path oldest = Files.createDirectory(folder.resolve("audit.log.1"));
    try (var file = new AuditFile(new AuditPlace(log, 1, 1))) {
      file.append("new\n".getBytes(UTF_8));
      assertThat(log).hasContent("new");
      assertThat(oldest).hasContent("full");
      assertThat(file.lost()).isOne();
    }
  }

  @Test
  void noLineIsPushedOutUncounted(@TempDir Path folder) throws IOException {
    try (var file = new AuditFile(new AuditPlace(folder.resolve("audit.log"), 50, 1))) {
      for (int line = 1000; line < 1100; line++) {
        file.append((line + "\n").getBytes(UTF_8));
      }
      long kept = 0;
      for (String name : folder.toFile().list()) {
        kept += Files.readAllLines(folder.resolve(name)).size();
      }
      assertThat(kept + file.lost()).isEqualTo(100);
    }
  }

  @Test
  void aLogThatIsTakenAwayOrReplacedLosesNoLaterLine(@TempDir Path folder) throws IOException {
    Path log = folder.resolve("audit.log");
    try (var file = new AuditFile(new AuditPlace(log, 1000, 1))) {
      file.append("first\n".getBytes(UTF_8));
      Files.delete(log);
      file.append("second\n".getBytes(UTF_8));
      assertThat(log).hasContent("second");

      Files.delete(log);
      Files.createFile(log);
      file.append("third\n".getBytes(UTF_8));
      assertThat(log).hasContent("third");
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void noLineIsLostWhileTheDiskHangs(@TempDir Path folder) throws Exception {
    Path log = folder.resolve("audit.log");
    if (new ProcessBuilder("mkfifo", log.toString()).start().waitFor() != 0) {
      throw new IOException("mkfifo failed");
    }
    byte[] line = ("x".repeat(199) + "\n").getBytes(UTF_8);
    try (var _ = new RandomAccessFile(log.toFile(), "rw");
        var file = new AuditFile(new AuditPlace(log, 1 << 30, 1))) {
      for (int i = 0; i < 60_000; i++) {
        file.append(line);
      }
      assertThat(file.lost()).as("the lines that are lost").isZero();
      assertThat(file.tryAppend(line)).as("a new change is announced").isFalse();
    }
  }
}
