package io.kestrel.admin.watch;

import static io.kestrel.codec.Endpoint.Role.AGENT;
import static io.kestrel.codec.Endpoint.Role.NODE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.admin.access.AuditLog;
import io.kestrel.admin.access.AuditPlace;
import io.kestrel.api.ClusterStatus;
import io.kestrel.api.ClusterStatus.Alarm;
import io.kestrel.api.ClusterStatus.SiteLink;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.Release;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Counter;
import io.kestrel.protocol.Likeness;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.protocol.Running;
import io.kestrel.protocol.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SurveyTest {
  private static final Endpoint A = new Endpoint(NODE, 0, 1, 0);
  private static final Endpoint B = new Endpoint(NODE, 1, 1, 0);
  private static final Endpoint C = new Endpoint(NODE, 2, 1, 0);

  @Test
  void anUpgradedNodeIsNotCalledOldOnTheWordOfAnOldOne() {
    var asTheOldSeeIt = new Release(Release.CURRENT.version(), Level.V7);
    var upgraded =
        new Answer.Status(
            List.of(), List.of(), List.of(B), Level.V7, List.of(new Running(A, Release.CURRENT)));
    var old =
        new Answer.Status(
            List.of(),
            List.of(),
            List.of(A),
            Level.V7,
            List.of(new Running(A, asTheOldSeeIt), new Running(B, Release.of("0.8.0", 7))));
    assertThat(seenFromA(Map.of(A, upgraded, B, old)).releases().behind(Level.V8))
        .isEqualTo("b-node1 (0.8.0)");
    assertThat(seenFromA(Map.of(B, old)).releases().behind(Level.V8))
        .as("with no report from an upgraded node")
        .isEqualTo("b-node1 (0.8.0)");
  }

  @Test
  void aSiteThatOnlyTheThirdHearsIsBehindACutLink() {
    Survey survey = seenFromA(List.of(A, C));
    assertThat(survey.isAlive(2)).isTrue();
    assertThat(survey.status().alarms().toString())
        .contains("LINK_DOWN")
        .doesNotContain("SITE_UNREACHABLE");
  }

  @Test
  void aSiteThatNobodyHearsIsUnreachable() {
    Survey survey = seenFromA(List.of(A));
    assertThat(survey.isAlive(2)).isFalse();
    assertThat(survey.status().alarms().toString())
        .contains("SITE_UNREACHABLE")
        .doesNotContain("LINK_DOWN");
  }

  @Test
  void aDrainedSiteThatIsStoppedIsOnlyAReminder() {
    var status = seenFromA(Map.of(A, drained(2, List.of(B)), B, drained(2, List.of(A)))).status();
    assertThat(status.alarms()).extracting(Alarm::name).containsExactly("SITE_DRAINED");
    assertThat(StatusMetrics.of(status, OptionalLong.empty()))
        .contains(
            "hss_agent_site{site_name=\"a\"} 1",
            "hss_site_taken_out{site_name=\"b\"} 0",
            "hss_site_taken_out{site_name=\"c\"} 1");
  }

  @Test
  void aDrainExcusesNeitherAnotherSiteNorTwoSilentOnes() {
    var another = seenFromA(Map.of(A, drained(1, List.of(B)), B, drained(1, List.of(A)))).status();
    var two = seenFromA(Map.of(A, drained(2, List.of()))).status();
    for (var status : List.of(another, two)) {
      assertThat(status.alarms())
          .anyMatch(alarm -> alarm.name().equals("SITE_UNREACHABLE") && alarm.site().equals("c"));
      assertThat(StatusMetrics.of(status, OptionalLong.empty()))
          .doesNotContainPattern("(?m)^hss_site_taken_out.* 1");
    }
  }

  private static Answer.Status drained(int site, List<Endpoint> heard) {
    var replica =
        new ReplicaStatus(
            0,
            Readiness.SERVING,
            0,
            1,
            1,
            0,
            0,
            0,
            0,
            16,
            1 << site,
            0,
            0,
            0,
            Level.LATEST,
            List.of(),
            Likeness.UNKNOWN);
    return new Answer.Status(List.of(replica), List.of(), heard, Level.LATEST, List.of());
  }

  @Test
  void aSiteThatIsAloneSaysNothingOfTheLinkBetweenTheOthers() {
    Survey survey = seenFromA(Map.of(A, hearing(List.of())));
    assertThat(survey.status().links())
        .containsExactly(new SiteLink("a", "b", false), new SiteLink("a", "c", false));
  }

  @Test
  void metricsKeepNothingThatIsNoLongerReported(@TempDir Path folder) throws IOException {
    String link = "hss_link_up{from=\"b\",to=\"c\"}";
    String counter = "hss_shard_vectors_total{node=\"1\",shard=\"0\",site=\"a\"}";
    var report = new Answer.Status(List.of(), List.of(new Counter("vectors_total", 7)), List.of(B));
    try (var audit = new AuditLog(new AuditPlace(folder.resolve("audit.log"), 1 << 30, 1));
        var metrics = new Metrics(new AgentCounts(List.of()), audit)) {
      assertThat(
              metrics.scrape(
                  seenFromA(Map.of(A, report, B, hearing(List.of(A, C)))).status(),
                  OptionalLong.empty()))
          .contains(link + " 1", counter + " 7");
      assertThat(metrics.scrape(seenFromA(Map.of()).status(), OptionalLong.empty()))
          .doesNotContain(link, counter);
    }
  }

  @Test
  void aSiteThatDoesNotAnswerHasNoFiguresInTheMetrics() {
    assertThat(
            StatusMetrics.of(
                seenFromA(Map.of(A, hearing(List.of()))).status(), OptionalLong.empty()))
        .contains("hss_partitions_owned{site=\"a\"} 0", "hss_notices_owed{site=\"a\"} 0")
        .doesNotContain("{site=\"b\"}");
    assertThat(StatusMetrics.of(seenFromA(Map.of()).status(), OptionalLong.empty()))
        .doesNotContain("hss_subscribers");
  }

  @Test
  void aSiteWhoseNodesHearNoAgentOfItsOwnRaisesAnAlarm() {
    Survey survey = seenFromA(Map.of(A, withAgentLinks(2), B, withAgentLinks(0)));
    assertThat(survey.status().alarms())
        .filteredOn(alarm -> alarm.name().equals("NO_AGENT"))
        .singleElement()
        .satisfies(alarm -> assertThat(alarm.site()).isEqualTo("b"));
  }

  @Test
  void aRefusedNoticeRaisesOneAlarmThoughEverySiteSeesIt() {
    var refused =
        new Answer.Status(List.of(), List.of(new Counter("notices_refused_lately", 1)), List.of());
    assertThat(seenFromA(Map.of(A, refused, B, refused)).status().alarms())
        .extracting(Alarm::name)
        .containsOnlyOnce("NOTICES_REFUSED");
    assertThat(seenFromA(List.of(A)).status().alarms())
        .extracting(Alarm::name)
        .doesNotContain("NOTICES_REFUSED");
  }

  private static Answer.Status withAgentLinks(int count) {
    return new Answer.Status(List.of(), List.of(new Counter("site_agent_links", count)), List.of());
  }

  @Test
  void aBlockedRecoveryNamesTheSilentNodeAndTheCommand() {
    Survey survey = seenFromA(Map.of(A, awaiting(1 << 2, List.of(B)), B, awaiting(0, List.of(A))));
    assertThat(blocked(survey))
        .singleElement()
        .asString()
        .contains("1 partitions wait for c-node1", "hss site waive c --confirm c", "may lose")
        .contains("ends the cluster's own tokens");
  }

  @Test
  void noAlarmAdvisesAWaiverDuringARestart() {
    Survey survey =
        seenFromA(Map.of(A, awaiting(1 << 2, List.of(B), 29), B, awaiting(0, List.of(A), 29)));
    assertThat(blocked(survey)).singleElement().asString().contains("wait for c-node1");
    assertThat(survey.status().alarms().toString()).doesNotContain("waive");
  }

  @Test
  void aRecoveryThatWaitsForAFullDiskNamesItsNodeAndNoWaiver() {
    var full =
        new Answer.Status(
            awaiting(0, List.of()).replicas(), List.of(new Counter("disk_full", 1)), List.of(A, B));
    Survey survey =
        seenFromA(
            Map.of(A, awaiting(1 << 2, List.of(B, C)), B, awaiting(0, List.of(A, C)), C, full));
    assertThat(blocked(survey))
        .singleElement()
        .asString()
        .contains("1 partitions wait for c-node1", "disk")
        .doesNotContain("waive");
  }

  @Test
  void anUpgradeShowsEachProcessAndIsAnAlarmUntilItIsFinalized() {
    var upgraded =
        new Answer.Status(
            List.of(),
            List.of(),
            List.of(B),
            Level.V6,
            List.of(
                new Running(A, Release.CURRENT),
                new Running(new Endpoint(AGENT, 0, 1, 2), Release.CURRENT),
                new Running(new Endpoint(AGENT, 2, 1, 0), Release.OLDEST)));
    var old = new Answer.Status(List.of(), List.of(), List.of(A), Level.V6, List.of());
    ClusterStatus status = seenFromA(Map.of(A, upgraded, B, old)).status();
    assertThat(status.processes())
        .extracting(process -> process.name() + " " + process.version())
        .containsExactly(
            "a-node1 " + Release.CURRENT.version(),
            "b-node1 0.7.0",
            "c-agent1 0.7.0",
            "c-node1 null");
    assertThat(status.alarms())
        .filteredOn(alarm -> alarm.name().equals("NOT_FINALIZED"))
        .singleElement()
        .asString()
        .contains("level 6", "still to upgrade: b-node1 (0.7.0), c-agent1 (0.7.0),");
    assertThat(StatusMetrics.of(status, OptionalLong.empty()))
        .contains(
            "hss_feature_level 6", "hss_process_version{process=\"b-node1\",version=\"0.7.0\"} 1");
    assertThat(seenFromA(List.of(A)).status().alarms().toString()).doesNotContain("NOT_FINALIZED");
  }

  @Test
  void aLostDiskThatNothingVouchesForAsksForItsOwnSitesWaiver() {
    Survey survey = seenFromA(Map.of(A, awaiting(1, List.of(B)), B, awaiting(1, List.of(A))));
    assertThat(blocked(survey))
        .singleElement()
        .asString()
        .contains("1 partitions have lost their disk", "hss site waive a --confirm a", "may lose");
  }

  @Test
  void aSiteThatIsAloneIsNotToldToWaive() {
    assertThat(blocked(seenFromA(Map.of(A, awaiting(0b110, List.of())))))
        .singleElement()
        .asString()
        .contains("b-node1, c-node1")
        .doesNotContain("waive");
  }

  @Test
  void aRecoveryIsNotBlockedByANodeThatTheThirdSiteHears() {
    assertThat(
            blocked(
                seenFromA(Map.of(A, awaiting(1 << 2, List.of(B)), B, awaiting(0, List.of(A, C))))))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "replicas_standing_in, STANDING_IN",
    "replicas_without_room, NO_ROOM",
    "probation_step, NODE_SLOW",
    "sick, NODE_SICK",
    "site_far, SITE_FAR",
    "drained, NODE_DRAINED"
  })
  void aNodeThatIsOutOfTheUsualPlacementIsNamed(String counter, String alarm) {
    var report = new Answer.Status(List.of(), List.of(new Counter(counter, 3)), List.of());

    assertThat(details(seenFromA(Map.of(A, report)), alarm))
        .singleElement()
        .asString()
        .startsWith("nodes [a-node1]");
    assertThat(details(seenFromA(List.of(A)), alarm)).isEmpty();
  }

  @Test
  void aSiteThatCannotCatchUpIsNamed() {
    var report =
        new Answer.Status(List.of(), List.of(new Counter("outrun_sites", 1 << 1)), List.of());
    var quiet = new Answer.Status(List.of(), List.of(), List.of());

    assertThat(details(seenFromA(Map.of(A, report, B, quiet, C, quiet)), "REPLICATION_LAG"))
        .singleElement()
        .asString()
        .contains("cannot catch up");
    assertThat(details(seenFromA(List.of(A, B, C)), "REPLICATION_LAG")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1, then waive site c",
    "4, 2, its nodes [b-node2] are silent too",
    "4, 1, over a minute"
  })
  void aNodeThatIsLostBesideADeadSiteHasAnAlarmThatSaysWhatToDo(
      int suspended, int nodesAtB, String advice) {
    List<Topology.Node> nodes = new ArrayList<>();
    for (int site = 0; site < 3; site++) {
      for (int id = 1; id <= (site == 1 ? nodesAtB : 2); id++) {
        nodes.add(new Topology.Node(site, id, 1, false));
      }
    }
    var alone =
        new ReplicaStatus(
            0,
            Readiness.ISOLATED,
            -1,
            1,
            1,
            0,
            0,
            0,
            0,
            16,
            0,
            0,
            suspended,
            0,
            Level.LATEST,
            List.of(),
            Likeness.UNKNOWN);
    var reports =
        Map.of(A, hearing(List.of(B)), B, new Answer.Status(List.of(alone), List.of(), List.of(A)));
    var survey =
        new Survey(
            List.of("a", "b", "c"),
            List.of(),
            0,
            new Topology(1, nodes),
            reports,
            new Survey.Own(false, false));

    assertThat(details(survey, "REBUILD_WAITING"))
        .singleElement()
        .asString()
        .contains("1 partitions of nodes [a-node2]", advice);
  }

  @Test
  void aPartitionIsAwayFromHomeUntilItsHomeHostsIt() {
    var topology =
        new Topology(
            1,
            List.of(
                new Topology.Node(0, 1, 1, true),
                new Topology.Node(0, 2, 1, false),
                new Topology.Node(1, 1, 1, false),
                new Topology.Node(2, 1, 1, false)));
    Endpoint home = topology.placement(0).getFirst();
    Answer.Status hosting = awaiting(0, List.of());

    assertThat(Stream.of(A, home))
        .map(shard ->
            new Survey(
                    List.of("a", "b", "c"),
                    List.of(),
                    0,
                    topology,
                    Map.of(shard, hosting, B, hosting),
                    new Survey.Own(false, false))
                .status().sites().stream().map(ClusterStatus.Site::awayFromHome).toList())
        .containsExactly(List.of(1, 0, 0), List.of(0, 0, 0));
  }

  private static List<String> blocked(Survey survey) {
    return details(survey, "RECOVERY_BLOCKED");
  }

  private static List<String> details(Survey survey, String name) {
    return survey.status().alarms().stream()
        .filter(alarm -> alarm.name().equals(name))
        .map(Alarm::detail)
        .toList();
  }

  private static Answer.Status awaiting(int sites, List<Endpoint> heard) {
    return awaiting(sites, heard, 60);
  }

  private static Answer.Status awaiting(int sites, List<Endpoint> heard, int seconds) {
    var replica =
        new ReplicaStatus(
            0,
            Readiness.RECOVERING,
            -1,
            1,
            1,
            0,
            0,
            0,
            0,
            16,
            0,
            sites,
            0,
            0,
            Level.LATEST,
            List.of(),
            Likeness.UNKNOWN);
    return new Answer.Status(
        List.of(replica), List.of(new Counter("ownerless_seconds", seconds)), heard);
  }

  private static Survey seenFromA(List<Endpoint> heardByB) {
    return seenFromA(Map.of(A, hearing(List.of(B)), B, hearing(heardByB)));
  }

  private static Survey seenFromA(Map<Endpoint, Answer.Status> reports) {
    var topology =
        new Topology(
            1, IntStream.range(0, 3).mapToObj(at -> new Topology.Node(at, 1, 1, false)).toList());
    return new Survey(
        List.of("a", "b", "c"),
        List.of("c-agent1"),
        0,
        topology,
        reports,
        new Survey.Own(false, false));
  }

  private static Answer.Status hearing(List<Endpoint> shards) {
    return new Answer.Status(List.of(), List.of(), shards);
  }
}
