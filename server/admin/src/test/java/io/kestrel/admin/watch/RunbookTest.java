package io.kestrel.admin.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunbookTest {
  @Test
  void everyAlarmAndAlertHasAnEntry() throws IOException {
    Stream<String> alerts =
        Pattern.compile("alert: (?!HssAlarm)(\\w+)")
            .matcher(Files.readString(Path.of("../../docs/monitoring/alerts.yaml")))
            .results()
            .map(alert -> alert.group(1));
    assertThat(
            Files.readAllLines(Path.of("../../docs/runbook.md")).stream()
                .filter(line -> line.startsWith("### "))
                .map(line -> line.substring(4)))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(Arrays.stream(Alarms.Kind.values()).map(Enum::name), alerts).toList());
  }
}
