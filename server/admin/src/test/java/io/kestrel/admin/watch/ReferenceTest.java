package io.kestrel.admin.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.kestrel.testing.ReferencePage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ReferenceTest {
  private static final Pattern ALARM_MATCHER = Pattern.compile("alarm(=~?|!~)\"([^\"]+)\"");

  @Test
  void theAlarmsPageIsCurrent() throws IOException {
    List<JsonNode> rules =
        new YAMLMapper()
            .readTree(Path.of("../../docs/monitoring/alerts.yaml").toFile())
            .findParents("alert");
    var page = new ReferencePage("alarms.md", "Alarms and alerts");
    page.paragraph(
        """
        The HSS raises these alarms, and `hss status` and the console show them at once. Prometheus reports each as `HssAlarm`, with the severity
        that [the alert rules](../monitoring/alerts.yaml) give it. Each name leads to its entry in the runbook.
        """);
    page.table("Alarm", "Severity", "First action");
    for (Alarms.Kind kind : Alarms.Kind.values()) {
      List<JsonNode> reporting = rules.stream().filter(rule -> reports(rule, kind)).toList();
      assertThat(reporting).as("the rules that report %s", kind).hasSize(1);
      page.row(link(kind.name()), severity(reporting.getFirst()), kind.at("SITE", "").action());
    }
    page.paragraph("Prometheus works out these alerts from the metrics.");
    page.table("Alert", "Severity", "Summary");
    for (JsonNode rule : rules) {
      String name = rule.path("alert").asText();
      if (!name.equals("HssAlarm")) {
        String summary = rule.at("/annotations/summary").asText();
        page.row(
            link(name), severity(rule), summary.replaceAll("\\{\\{ \\$labels.(\\w+) }}", "*$1*"));
      }
    }
    page.assertCurrent();
  }

  private static boolean reports(JsonNode rule, Alarms.Kind kind) {
    Matcher matcher = ALARM_MATCHER.matcher(rule.path("expr").asText());
    return matcher.find() && kind.name().matches(matcher.group(2)) != matcher.group(1).equals("!~");
  }

  private static String link(String name) {
    return "[%s](../runbook.md#%s)".formatted(name, name.toLowerCase(Locale.ROOT));
  }

  private static String severity(JsonNode rule) {
    String severity = rule.at("/labels/severity").asText();
    String wait = rule.path("for").asText();
    return wait.equals("0s") ? severity : severity + " after " + wait;
  }

  @Test
  void theMetricsPageIsCurrent() throws IOException {
    var page = new ReferencePage("metrics.md", "Metrics");
    page.paragraph(
        """
        Every agent serves these at `/metrics`, beside the `jvm_*` and `process_*` metrics of its own process.
        [Monitoring](../monitoring.md#prometheus) says how to combine agents. A name that ends in `_total` is a counter.
        """);
    page.paragraph("## The agent and the cluster");
    addMetrics(page, name -> !name.matches("hss_(route|shard)_.*"));
    page.paragraph("## Routes");
    page.paragraph("These have the label `route`, and those of a target also have `target`.");
    addMetrics(page, name -> name.startsWith("hss_route_"));
    page.paragraph("## Shards");
    page.paragraph(
        "These have the labels `site`, `node` and `shard`. All shards of a node report the same value for a figure of the whole node, so take that with `max`.");
    addMetrics(page, name -> name.startsWith("hss_shard_"));
    page.assertCurrent();
  }

  private static void addMetrics(ReferencePage page, Predicate<String> belongs) {
    page.table("Metric", "Meaning");
    MetricHelp.all().keySet().stream()
        .filter(belongs)
        .forEach(name -> page.row("`" + name + "`", MetricHelp.of(name)));
  }
}
