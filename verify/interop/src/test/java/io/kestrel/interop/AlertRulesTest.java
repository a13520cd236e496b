package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.PROMTOOL;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.Program;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Prometheus evaluates each shipped rule over a sound hour, and then through its trouble. */
@Needs(PROMTOOL)
class AlertRulesTest {
  private static final Path RULES = Path.of("../../docs/monitoring/alerts.yaml").toAbsolutePath();
  private static final int HOUR = 3600;
  private static final int DAY = 24 * HOUR;
  private static final int ABSENT = -1;
  private static final String SHED = "hss_agent_events_total{event='shed'}";
  private static final String AIR = "command='authentication_information'";

  /** A value for each second, counted from the start of the trouble. */
  private record Series(String name, IntUnaryOperator value) {}

  private record Story(String alert, String severity, int firesByMinute, List<Series> series) {
    Story(String alert, String severity, int firesByMinute, Series... series) {
      this(alert, severity, firesByMinute, List.of(series));
    }
  }

  private static final List<Story> STORIES =
      List.of(
          new Story("HssAlarm", "critical", 2, gauge("hss_alarms{alarm='DISK_FULL'}", 0, 1)),
          new Story("HssAlarm", "warning", 7, gauge("hss_alarms{alarm='RESTORING'}", 0, 1)),
          new Story(
              "HssAlarm", "warning", 24 * 60 + 2, gauge("hss_alarms{alarm='NOT_FINALIZED'}", 0, 1)),
          new Story("HssBackupOld", "critical", 3, counter("hss_shard_backup_age_seconds", 0, 1)),
          new Story("HssAgentDown", "critical", 3, gauge("up{job='hss'}", 1, 0)),
          agentDownBesideSiteTakenOut("b"),
          new Story("HssOverloaded", "critical", 4, counter(SHED, 0, 1)),
          new Story(
              "HssRequestsFailing",
              "critical",
              5,
              counter("hss_requests_total{result='2001'}", 1000, 980),
              counter("hss_requests_total{result='3004'}", 5, 20)),
          new Story(
              "HssUdmFailing",
              "critical",
              5,
              counter("hss_udm_requests_total{status='200'}", 1000, 980),
              counter("hss_udm_requests_total{status='none'}", 5, 20)),
          new Story(
              "HssNrfFailing",
              "warning",
              6,
              counter("hss_udm_sent_total{operation='nrf',status='204'}", 1, 0),
              counter("hss_udm_sent_total{operation='nrf',status='unsent'}", 0, 1)),
          new Story(
              "HssSlowAuthentication",
              "warning",
              8,
              counter("hss_wait_seconds_bucket{" + AIR + ",le='0.01'}", 100, 90),
              counter("hss_wait_seconds_bucket{" + AIR + ",le='0.1'}", 100, 100),
              counter("hss_wait_seconds_bucket{" + AIR + ",le='+Inf'}", 100, 100)),
          new Story(
              "HssNodeSlow",
              "warning",
              8,
              gauge("hss_shard_probation_step{site='a',node='2'}", 0, 1)),
          new Story(
              "HssResynchronisations",
              "warning",
              13,
              counter("hss_requests_total{" + AIR + "}", 1000, 1000),
              counter("hss_agent_events_total{event='resynchronisation'}", 5, 100)),
          new Story(
              "HssCardsWalkedUp", "warning", 2, gauge("hss_shard_cards_walked_up_total", 0, 1)),
          new Story(
              "HssVectorsUnavailable",
              "warning",
              7,
              counter("hss_shard_vectors_unavailable_total{site='a'}", 0, 1)),
          new Story(
              "HssOwnershipFlapping",
              "warning",
              23,
              new Series("hss_partitions_owned", at -> 85 + Math.max(0, at) / 60 % 2)),
          new Story("HssAuditLogLost", "warning", 2, gauge("hss_audit_entries_lost_total", 0, 1)),
          new Story("HssTokenExpiring", "warning", 24 * 60 + 2, gauge("hss_tokens_expiring", 0, 1)),
          new Story(
              "HssCertificateExpiring",
              "warning",
              12,
              new Series("hss_shard_certificate_expiry_seconds", _ -> HOUR + 30 * DAY)),
          new Story(
              "HssCertificateExpiring",
              "warning",
              12,
              new Series("hss_agent_certificate_expiry_seconds", _ -> HOUR + 30 * DAY)));

  @TempDir Path folder;

  /** Prometheus's default is 60 s. */
  @ParameterizedTest
  @ValueSource(ints = {15, 60})
  void eachAlertFiresInTroubleAndNotBefore(int scrapeSeconds) throws Exception {
    List<Object> tests = new ArrayList<>();
    for (Story story : STORIES) {
      tests.add(test(story, scrapeSeconds, 1));
    }
    var burst = new Story("HssOverloaded", "critical", 10, gauge(SHED, 0, 5000));
    tests.add(test(burst, scrapeSeconds, 0));
    tests.add(test(agentDownBesideSiteTakenOut("c"), scrapeSeconds, 0));
    var briefToken = new Series("hss_tokens_expiring", at -> at >= 0 && at < 8 * HOUR ? 1 : 0);
    tests.add(
        test(new Story("HssTokenExpiring", "warning", 25 * 60, briefToken), scrapeSeconds, 0));
    Path file = folder.resolve("tests.yaml");
    new ObjectMapper()
        .writeValue(file.toFile(), Map.of("rule_files", List.of("" + RULES), "tests", tests));
    assertThat(Program.run("promtool test rules", file)).contains("SUCCESS");
  }

  @Test
  void theRulesPassPrometheusOwnCheck() throws Exception {
    assertThat(Program.run("promtool check rules --lint-fatal", RULES)).contains("SUCCESS");
  }

  @Test
  void everyRuleHasAStory() throws Exception {
    Stream<String> lines = Files.readAllLines(RULES).stream();
    assertThat(STORIES)
        .map(Story::alert)
        .containsSubsequence(
            lines
                .filter(line -> line.contains("- alert: "))
                .map(line -> line.split(": ", 2)[1])
                .toList());
  }

  /** An agent of site c stops, and with it its series. */
  private static Story agentDownBesideSiteTakenOut(String site) {
    return new Story(
        "HssAgentDown",
        "critical",
        30,
        gauge("up{job='hss',instance='c1'}", 1, 0),
        gauge("hss_agent_site{instance='c1',site_name='c'}", 1, ABSENT),
        gauge("hss_site_taken_out{instance='a1',site_name='" + site + "'}", 0, 1));
  }

  private static Object test(Story story, int scrapeSeconds, int firing) {
    String alerts =
        "ALERTS{alertstate='firing',alertname='%s',severity='%s'}"
            .formatted(story.alert(), story.severity());
    return Map.of(
        "name",
        story.alert(),
        // A real scrape never falls on the very edge of a window, where it would count twice.
        "interval",
        scrapeSeconds + "s1ms",
        "input_series",
        story.series().stream()
            .map(each -> scraped(each, scrapeSeconds, story.firesByMinute()))
            .toList(),
        "promql_expr_test",
        List.of(everFired(alerts, 59, 0), everFired(alerts, 60 + story.firesByMinute(), firing)));
  }

  private static Object everFired(String alerts, int minute, int count) {
    return Map.of(
        "expr",
        "count(count_over_time(" + alerts + "[2d])) or vector(0)",
        "eval_time",
        minute + "m",
        "exp_samples",
        List.of(Map.of("labels", "{}", "value", count)));
  }

  private static Object scraped(Series series, int scrapeSeconds, int minutes) {
    String values =
        IntStream.iterate(-HOUR, at -> at <= 60 * minutes, at -> at + scrapeSeconds)
            .map(series.value())
            .mapToObj(value -> value == ABSENT ? "stale" : "" + value)
            .collect(joining(" "));
    return Map.of("series", series.name(), "values", values);
  }

  private static Series gauge(String name, int sound, int troubled) {
    return new Series(name, at -> at < 0 ? sound : troubled);
  }

  private static Series counter(String name, int soundRate, int troubledRate) {
    return new Series(
        name, at -> soundRate * (HOUR + Math.min(at, 0)) + troubledRate * Math.max(at, 0));
  }
}
