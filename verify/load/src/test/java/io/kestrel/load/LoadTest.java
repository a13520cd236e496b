package io.kestrel.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.kestrel.api.Json;
import io.kestrel.check.Fault;
import io.kestrel.check.Promise;
import io.kestrel.check.Verdict;
import io.kestrel.diameter.Result;
import io.kestrel.load.ModelHss.Bug;
import io.kestrel.load.history.HistoryReader;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.peer.Make;
import io.kestrel.load.report.LoadReport;
import io.kestrel.load.workload.Rates;
import io.kestrel.load.workload.Returns;
import io.kestrel.load.workload.Setbacks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LoadTest {
  private static final int SUBSCRIBERS = 1000;
  private static final Rates RATES = new Rates(400, 200, 100);

  @TempDir Path folder;

  @Test
  void aCorrectHssPassesAndItsHistoryChecksAlike() throws Exception {
    LoadOptions options = options();
    options.adversaries = EnumSet.of(Adversary.RACES);
    options.history = folder.resolve("history");
    LoadReport report;
    try (var hss = new ModelHss(SUBSCRIBERS, Bug.NONE);
        Load load = Load.start(hss.target(), options)) {
      load.phase("first <phase>");
      load.mark(Fault.SPLIT, 0);
      load.setRates(RATES);
      Thread.sleep(2500);
      load.mark(Fault.HEALED, 0);
      report = load.finish();
    }

    assertThat(report.verdicts()).allMatch(verdict -> verdict.violations() == 0);
    assertThat(report.verdicts().stream().filter(v -> v.checks() > 0).map(Verdict::promise))
        .contains(
            Promise.UNIQUE_SQN,
            Promise.RESYNCHRONISATION,
            Promise.LATEST_REGISTRATION,
            Promise.REPLACED_IS_CANCELLED,
            Promise.AUTHENTICATES_IN_SPLIT);
    List<List<Verdict>> replayed =
        List.of(
            HistoryReader.check(options.history.resolve("load-0.history")),
            HistoryReader.check(options.history.resolve("load-10000.history")));
    assertThat(Verdict.merge(replayed)).isEqualTo(report.verdicts());
    assertThat(report.write(folder)).content().contains("<svg", "first &lt;phase>");
    assertThat(Json.MAPPER.readTree(folder.resolve("report.json").toFile()).at("/faults/0/fault"))
        .hasToString("\"SPLIT\"");

    byte[] bytes = Files.readAllBytes(options.history.resolve("load-0.history"));
    Path cut = Files.write(folder.resolve("cut"), Arrays.copyOf(bytes, bytes.length / 2));
    assertThatIOException()
        .isThrownBy(() -> HistoryReader.check(cut))
        .withMessageContaining("short");
    bytes[bytes.length - 6] ^= 1;
    Path bad = Files.write(folder.resolve("bad"), bytes);
    assertThatIOException()
        .isThrownBy(() -> HistoryReader.check(bad))
        .withMessageContaining("damaged");
  }

  @Test
  void racingPhonesAreCheckedAndReportedApart() throws Exception {
    LoadOptions options = options();
    options.racingPercent = 50;
    options.mix = true;
    try (var hss = new ModelHss(SUBSCRIBERS, Bug.NONE);
        Load load = Load.start(hss.target(), options)) {
      load.setRates(RATES);
      waitUntil(
          () -> load.seconds().stream().mapToLong(s -> s.served(Kind.RACING_ULR)).sum() > 100,
          Duration.ofSeconds(60));
      LoadReport report = load.finish();

      Map<Kind, LoadReport.Requests> requests = report.phases().getFirst().traffic().requests();
      assertThat(report.passed()).isTrue();
      assertThat(requests.get(Kind.RACING_ULR).results()).containsOnlyKeys("2001");
      assertThat(requests.get(Kind.RACING_ULR).all().count())
          .isBetween(100L, requests.get(Kind.ULR).all().count());
    }
  }

  @Test
  void aLoadWithOneHomeSendsOnlyThere() throws Exception {
    LoadOptions options = options();
    options.home = 2;
    try (var hss = new ModelHss(SUBSCRIBERS, Bug.NONE);
        Load load = Load.start(hss.target(), options)) {
      load.setRates(RATES);
      waitUntil(
          () -> load.seconds().stream().mapToLong(s -> s.served(Kind.SRR)).sum() > 20,
          Duration.ofSeconds(60));
      LoadReport report = load.finish();

      assertThat(report.passed()).isTrue();
      for (Kind kind : List.of(Kind.AIR, Kind.ULR, Kind.SRR)) {
        LoadReport.Requests requests = report.phases().getFirst().traffic().requests().get(kind);
        assertThat(requests.bySite().values().stream().map(site -> site.count()))
            .containsExactly(0L, requests.all().count(), 0L);
      }
    }
  }

  @Test
  void relaysCarryAllRequestsAndTheCancels() throws Exception {
    LoadOptions options = options();
    options.mmes = 120;
    options.relays = 8;
    options.defaultThreads = 6;
    options.threads = 2;
    try (var hss = new ModelHss(SUBSCRIBERS, Bug.NONE);
        Load load = Load.start(hss.target(), options)) {
      hss.cancelsByAnyRelay = true;
      load.setRates(new Rates(2000, 200, 200));
      waitUntil(
          () -> load.seconds().stream().mapToLong(s -> s.served(Kind.ULR)).sum() > 1300,
          Duration.ofSeconds(60));
      List<List<Long>> carried = load.relayed().requests();
      LoadReport report = load.finish();
      assertThat(report.passed()).isTrue();
      assertThat(report.phases().getFirst().traffic().counters().get("CLR")).isGreaterThan(100);
      assertThat(hss.peers).hasSize(3 * 8).allMatch(peer -> peer.startsWith("dra-"));
      assertThat(hss.withoutRouteRecord).hasValue(0);
      double heavy = carried.stream().mapToLong(site -> site.get(0) + site.get(1)).sum();
      assertThat(heavy / carried.stream().flatMap(List::stream).reduce(0L, Long::sum))
          .isBetween(0.4, 0.6);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void everyPlantedBugIsCaught(int relays) throws Exception {
    Map<Bug, Promise> expected =
        Map.of(
            Bug.REPEATED_SQN,
            Promise.UNIQUE_SQN,
            Bug.ONE_IND,
            Promise.HELD_VECTOR,
            Bug.WRONG_KASME,
            Promise.RIGHT_ANSWER,
            Bug.IGNORED_AUTS,
            Promise.RESYNCHRONISATION,
            Bug.STALE_QUERY,
            Promise.LATEST_REGISTRATION,
            Bug.BUSY_TAKES_EFFECT,
            Promise.BUSY_HAS_NO_EFFECT,
            Bug.CANCELS_THE_WINNER,
            Promise.REGISTERED_IS_NOT_CANCELLED,
            Bug.WRONG_NUMBER,
            Promise.RIGHT_ANSWER,
            Bug.ROAMER_IS_NOT_CAPPED,
            Promise.RIGHT_ANSWER,
            Bug.SRR_FAILS_INSIDE,
            Promise.RIGHT_ANSWER);
    try (var runs = Executors.newFixedThreadPool(4)) {
      Map<Bug, Future<List<Promise>>> found =
          expected.keySet().stream()
              .collect(
                  Collectors.toMap(bug -> bug, bug -> runs.submit(() -> brokenBy(bug, relays))));
      for (Bug bug : expected.keySet()) {
        assertThat(found.get(bug).get()).as(bug.name()).contains(expected.get(bug));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void requestsToASilentSiteAreRetransmittedThroughAnother(int relays) throws Exception {
    LoadOptions options = options();
    options.relays = relays;
    options.timeoutMillis = 1000;
    try (var hss = new ModelHss(SUBSCRIBERS, Bug.NONE);
        Load load = Load.start(hss.target(), options)) {
      hss.silentSite = 0;
      load.setRates(new Rates(100, 0, 0));
      waitUntil(() -> hss.retransmissions.get() > 10, Duration.ofSeconds(60));
      hss.silentSite = -1;
      LoadReport report = load.finish();

      LoadReport.Requests airs = report.phases().getFirst().traffic().requests().get(Kind.AIR);
      assertThat(report.passed()).isTrue();
      assertThat(airs.results()).containsKeys("timeout", "2001");
      assertThat(airs.bySite().get("s0").maxMillis()).isGreaterThanOrEqualTo(1000);
      assertThat(airs.all().failed()).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "STANDARD, 3004, 3, phones wait 10 s",
    "STANDARD, 5012, 1, phones wait 10 s",
    "STANDARD, e4181, 1, phones wait 10 s",
    "OPEN5GS, 3004, 1, phones wait 2 h",
    "OPEN5GS, 5012, 1, phones wait 10 s"
  })
  void theCodeOfARefusalDecidesWhatMmeAndPhoneDo(
      Make make, String code, int transmissions, String wait) throws Exception {
    LoadOptions options = options();
    options.make = make;
    options.busyCode = 5012;
    options.phonesRetry = true;
    try (var hss = new ModelHss(SUBSCRIBERS, Bug.NONE);
        Load load = Load.start(hss.target(), options)) {
      hss.busy = new Result(Integer.parseInt(code.replace("e", "")), code.startsWith("e"));
      hss.refusesAirs = true;
      load.reattach(20, Duration.ZERO);
      Thread.sleep(200);
      LoadReport report = load.finish();
      LoadReport.Group traffic = report.phases().getFirst().traffic();
      assertThat(report.passed()).isTrue();
      assertThat(traffic.requests().get(Kind.AIR).results())
          .isEqualTo(Map.of(code, 20L * transmissions));
      assertThat(
              report.phases().stream()
                  .mapToLong(phase -> phase.traffic().counters().getOrDefault(wait, 0L))
                  .sum())
          .isEqualTo(20);
    }
  }

  @ParameterizedTest
  @CsvSource({"3004, RIGHT_ANSWER", "5012, BUSY_HAS_NO_EFFECT"})
  void a5012IsWrongOrElseMustHaveNoEffect(int busyCode, Promise broken) throws Exception {
    LoadOptions options = options();
    options.busyCode = busyCode;
    try (var hss = new ModelHss(SUBSCRIBERS, Bug.BUSY_TAKES_EFFECT);
        Load load = Load.start(hss.target(), options)) {
      hss.busy = Result.UNABLE_TO_COMPLY;
      load.setRates(RATES);
      waitUntil(() -> load.violations() > 0, Duration.ofSeconds(30));
      waitUntil(() -> load.progress().contains(broken.name()), Duration.ofSeconds(30));
      assertThat(load.progress()).containsPattern("VIOLATIONS \\d+ \\[.*" + broken + " \\d+");
      assertThat(load.finish(Duration.ofSeconds(2)).verdicts())
          .anyMatch(verdict -> verdict.promise() == broken && verdict.violations() > 0);
    }
  }

  @Test
  void aComebackEndsWhenEveryPhoneHasAttachedOnce() throws Exception {
    LoadOptions options = options();
    options.threads = 2;
    try (var hss = new ModelHss(SUBSCRIBERS, Bug.NONE);
        Load load = Load.start(hss.target(), options)) {
      hss.refusesAirs = true;
      assertThat(load.comeBack(Duration.ofMillis(100))).isEqualTo(SUBSCRIBERS);
      waitUntil(() -> load.comeback().idleNanos() > 0, Duration.ofSeconds(60));
      assertThat(load.comeback().away()).isEqualTo(SUBSCRIBERS);
      hss.refusesAirs = false;
      load.skip(Duration.ofNanos(load.comeback().idleNanos()));
      waitUntil(() -> load.comeback().away() == 0, Duration.ofSeconds(60));
      assertThat(load.comeback().lastNanos()).isGreaterThan(Duration.ofSeconds(10).toNanos());
      Returns returns = load.returnsFrom(0);
      assertThat(returns.after(Setbacks.Cause.AIR_REFUSED)).isEqualTo(SUBSCRIBERS);
      assertThat(returns.waits(Setbacks.Timer.OF_10_S)).isEqualTo(SUBSCRIBERS);
      assertThat(load.returnsFrom(Duration.ofHours(1).toNanos()).phones()).isZero();
      LoadReport report = load.finish();
      assertThat(report.passed()).isTrue();
      assertThat(hss.registered()).isEqualTo(SUBSCRIBERS);
      assertThat(report.phases().getFirst().traffic().requests().get(Kind.ULR).all().count())
          .isEqualTo(SUBSCRIBERS);
    }
  }

  private static List<Promise> brokenBy(Bug bug, int relays) throws Exception {
    LoadOptions options = options();
    options.mix = bug == Bug.ROAMER_IS_NOT_CAPPED;
    options.relays = relays;
    options.adversaries = EnumSet.of(Adversary.RACES);
    try (var hss = new ModelHss(SUBSCRIBERS, bug);
        Load load = Load.start(hss.target(), options)) {
      load.setRates(RATES);
      Thread.sleep(1000);
      if (bug != Bug.CANCELS_THE_WINNER) {
        waitUntil(() -> load.violations() > 0, Duration.ofSeconds(30));
      }
      // A broken HSS may never send the cancels that it owes.
      return load.finish(Duration.ofSeconds(2)).verdicts().stream()
          .filter(verdict -> verdict.violations() > 0)
          .map(Verdict::promise)
          .toList();
    }
  }

  private static void waitUntil(BooleanSupplier condition, Duration limit)
      throws InterruptedException {
    for (long i = 0; i < limit.toMillis() / 20 && !condition.getAsBoolean(); i++) {
      Thread.sleep(20);
    }
  }

  private static LoadOptions options() {
    var options = new LoadOptions();
    options.mmes = 6;
    options.threads = 1;
    options.paceMicros = 2000;
    options.sweep = 200;
    options.timeoutMillis = 30_000;
    return options;
  }
}
