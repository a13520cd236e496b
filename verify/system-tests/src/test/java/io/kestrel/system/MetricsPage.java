package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Holds what an agent serves at /metrics against the manual. */
final class MetricsPage {
  private static final Path DOCS = Path.of("../../docs");

  private MetricsPage() {}

  /** {@code start} is a pattern for what follows {@code hss_} in the names that are compared. */
  static void assertMatchesTheManual(String page, String start) throws IOException {
    String name = "(hss_" + start + "\\w+)";
    // The reference is made from the help texts, so a metric that it lacks has none.
    assertThat(firstGroups("(?m)^# HELP " + name, page))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(
            firstGroups("(?m)^\\| `" + name + "`", read("reference/metrics.md")));
    assertThat(page)
        .contains(
            firstGroups(name, read("monitoring/alerts.yaml") + read("monitoring/grafana.json")));
  }

  private static String read(String file) throws IOException {
    return Files.readString(DOCS.resolve(file));
  }

  private static List<String> firstGroups(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(each -> each.group(1)).toList();
  }
}
