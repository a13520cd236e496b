package io.kestrel.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.api.ChangeLines;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeedOutputTest {
  private static final String LINE =
      ChangeLines.startOf("item") + ",\"name\":\"" + "x".repeat(20_000) + "\"}\n";

  @TempDir Path work;

  @Test
  void aFullDiskLeavesNoPartOfALineInAFileThatCannotBeOpenedAgain() throws IOException {
    Path path = Files.writeString(work.resolve("out"), LINE);
    try (var full =
        new FileOutputStream(path.toFile(), true) {
          @Override
          public void write(byte[] bytes) throws IOException {
            write(bytes, 0, bytes.length / 2);
            throw new IOException("No space left on device");
          }
        }) {
      FeedOutput output = FeedOutput.into(full, work.resolve("closed"));
      assertThatThrownBy(() -> output.print(LINE.getBytes(UTF_8))).hasMessageContaining("No space");
    }
    assertThat(Files.readString(path)).isEqualTo(LINE);
  }

  @Test
  void thePartOfALineThatAKillLeftIsCutOff() throws IOException {
    for (String whole : List.of("", LINE)) {
      for (int length : List.of(0, 1, 9, 8192, LINE.length() - 1)) {
        assertThat(appendedTo(whole + LINE.substring(0, length))).isEqualTo(whole + LINE);
      }
    }
  }

  @Test
  void whatOthersHaveWrittenStays() throws IOException {
    assertThat(appendedTo(LINE + "12:00 ")).isEqualTo(LINE + "12:00 " + LINE);
  }

  private String appendedTo(String text) throws IOException {
    Path path = Files.writeString(work.resolve("out"), text);
    try (var file = new FileOutputStream(path.toFile(), true)) {
      FeedOutput.into(file, path).print(LINE.getBytes(UTF_8));
    }
    return Files.readString(path);
  }
}
