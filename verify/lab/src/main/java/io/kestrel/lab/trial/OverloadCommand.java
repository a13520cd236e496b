package io.kestrel.lab.trial;

import io.kestrel.api.ClusterStatus;
import io.kestrel.lab.Lab;
import io.kestrel.lab.LabException;
import io.kestrel.load.Adversary;
import io.kestrel.load.LoadOptions;
import io.kestrel.load.Target;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.measure.Tally;
import io.kestrel.load.report.LoadReport;
import io.kestrel.load.report.Shortfall;
import io.kestrel.load.workload.Rates;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hss lab overload}. */
@Command(
    name = "overload",
    sortOptions = false,
    description = {
      "Find site a's capacity, offer it three times that with retries, and time its recovery.",
      "A new lab has one shard and one agent thread at each site. Exits 1 on a violation."
    })
public final class OverloadCommand implements Callable<Integer> {
  private static final Duration CALM = Duration.ofSeconds(10);
  private static final double STEADY_SHARE = 0.9;

  /**
   * One overload and the calm after it, whose phases' names end in the suffix. A lab's speed
   * changes with its compiler and its host, so the capacity is measured on both sides.
   */
  private record Round(String suffix, String lostQuorums, Capacity before, Capacity after) {}

  @Mixin RateOptions load = new RateOptions();

  @Option(names = "--factor", paramLabel = "X", description = "Times the capacity (default: 3).")
  double factor = 3;

  @Option(
      names = "--then",
      split = ",",
      paramLabel = "X",
      description = "Further factors, each with a calm after it.")
  List<BigDecimal> furtherFactors = List.of();

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "Of the overload (default: 20s).")
  Duration duration = Duration.ofSeconds(20);

  @Option(
      names = "--kill-after",
      paramLabel = "0",
      description = "Kill site a before the warm-up, and overload the other two.")
  @Nullable Duration killAfter;

  @Option(
      names = "--capacity",
      paramLabel = "N",
      description = "Requests a second, from an earlier run (default: search for it).")
  @Nullable Double knownCapacity;

  // A phone whose refusal is held back can make no other request for 2 s.
  @Mixin TrialOptions options = new TrialOptions(5_000_000);
  @Mixin LoadOptions traffic = new LoadOptions();

  private final BenchSummary summary = new BenchSummary(Shortfall.RATES_MILLIS);
  private final List<Round> rounds = new ArrayList<>();

  public OverloadCommand() {
    // With its retries, the load sends about eight times what the site serves.
    traffic.defaultThreads = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);
  }

  @Override
  public Integer call() throws Exception {
    Rates first = load.rates();
    if (!isFactor(factor)
        || !furtherFactors.stream().allMatch(further -> isFactor(further.doubleValue()))
        || duration.toSeconds() < 2
        || first.ulr() * first.air() == 0) {
      throw new LabException(
          "give AIRs and ULRs, factors from 1 to 20, and a --duration of 2s or more");
    }
    if (killAfter != null && !killAfter.isZero()) {
      throw new LabException("--kill-after can only be 0 here");
    }
    if (knownCapacity != null && !(knownCapacity >= 1 && knownCapacity <= 5e6)) {
      throw new LabException("--capacity must be 1 to 5 million");
    }
    options.shape.defaultToOneThread();
    options.siteAStaysDead = killAfter != null;
    traffic.adversaries.add(Adversary.LIGHT_MMES);
    return Trial.run(options, traffic, this::target, trial -> play(trial, first), this::print);
  }

  private static boolean isFactor(double factor) {
    return factor >= 1 && factor <= 20;
  }

  /** An MME retries at another site, so a site that is overloaded alone stands for all three. */
  private Target target(Lab lab) throws IOException {
    Target all = Target.ofLab(lab.folder().root());
    Target.Site a = all.sites().getFirst();
    return options.siteAStaysDead
        ? all
        : all.through(
            all.sites().stream().map(site -> new Target.Site(site.name(), a.agents())).toList());
  }

  private void play(Trial trial, Rates first) throws IOException, InterruptedException {
    if (options.siteAStaysDead) {
      trial.killSite("kill", false, false);
    }
    trial.warmUp(first, load.warmUp);
    Capacity capacity =
        knownCapacity == null
            ? Capacity.find(trial, "search", first)
            : Capacity.of(knownCapacity, first);
    capacity.rehearse(trial, first);
    capacity.rest(trial, "first rest", first);
    summary.measure(trial, "before", CALM);
    capacity = playRound(trial, "", measureAgain(trial, "capacity", capacity), factor);
    for (BigDecimal further : furtherFactors) {
      capacity = playRound(trial, "-x" + further, capacity, further.doubleValue());
    }
  }

  /** Returns the capacity after it. */
  private Capacity playRound(Trial trial, String suffix, Capacity capacity, double times)
      throws InterruptedException {
    Rates full = capacity.in(load.rates());
    OptionalLong before = lostQuorums(trial.lab());
    summary.measure(trial, "overload" + suffix, full.times(times), duration);
    summary.measure(trial, "after" + suffix, full.times(0.5), CALM);
    OptionalLong after = lostQuorums(trial.lab());
    boolean known = before.isPresent() && after.isPresent();
    String lost = known ? "" + (after.getAsLong() - before.getAsLong()) : "unknown";
    Capacity next = measureAgain(trial, "capacity after" + suffix, capacity);
    rounds.add(new Round(suffix, lost, capacity, next));
    return next;
  }

  private Capacity measureAgain(Trial trial, String phase, Capacity last)
      throws InterruptedException {
    if (knownCapacity != null) {
      return last;
    }
    Capacity found = Capacity.find(trial, phase, last.in(load.rates()));
    found.rest(trial, "rest from " + phase, load.rates());
    return found;
  }

  /** Empty unless every shard of the living sites has answered. */
  private OptionalLong lostQuorums(Lab lab) {
    List<ClusterStatus.Site> living =
        lab.status().stream()
            .flatMap(status -> status.sites().stream().skip(options.siteAStaysDead ? 1 : 0))
            .toList();
    List<ClusterStatus.Shard> shards =
        living.stream().flatMap(site -> site.shards().stream()).toList();
    return shards.isEmpty()
            || !living.stream().allMatch(ClusterStatus.Site::answers)
            || !shards.stream().allMatch(ClusterStatus.Shard::reachable)
        ? OptionalLong.empty()
        : OptionalLong.of(shards.stream().mapToLong(s -> s.counter("quorum_lost_total")).sum());
  }

  private void print(LoadReport report, PrintWriter out) {
    report.print(out);
    summary.print(report, out);
    rounds.forEach(round -> print(report, round, out));
  }

  private void print(LoadReport report, Round round, PrintWriter out) {
    Figures overload = Figures.named(report, "overload" + round.suffix()).orElseThrow();
    Figures after = Figures.named(report, "after" + round.suffix()).orElseThrow();
    LongSummaryStatistics attaches = overload.servedEachSecond(report, List.of(Kind.ATTACH));
    Capacity capacity = round.before().max(round.after());
    out.printf(
        Locale.ROOT,
        "%s capacity_per_s requests=%.0f attaches=%.0f requests_before=%.0f requests_after=%.0f%n",
        overload.name(),
        capacity.requests(),
        capacity.attaches(),
        round.before().requests(),
        round.after().requests());
    out.printf(
        Locale.ROOT,
        "%s useful_percent requests=%.1f attaches=%.1f offered_times=%.1f worst_second=%.1f%n",
        overload.name(),
        100 * overload.servedEachSecond(report, Trial.REQUESTS).getAverage() / capacity.requests(),
        100 * attaches.getAverage() / capacity.attaches(),
        overload.of(Kind.ATTACH).count() / overload.phase().seconds() / capacity.attaches(),
        100 * attaches.getMin() / capacity.attaches());
    double served = overload.servedEachSecond(report, Trial.REQUESTS).getAverage();
    double least = Math.min(round.before().requests(), round.after().requests());
    if (served > capacity.requests() || least < STEADY_SHARE * capacity.requests()) {
      out.println(overload.name() + ": the lab's speed changed, so these shares are rough");
    }
    printAttaches(overload, "heavy_mmes", overload.of(Kind.ATTACH), out);
    printAttaches(overload, "light_mmes", overload.of(Adversary.LIGHT_MMES, Kind.ATTACH), out);
    out.printf("%s quorums lost=%s%n", overload.name(), round.lostQuorums());
    out.printf(Locale.ROOT, "%s normal_s=%.2f%n", after.name(), after.phase().settledSeconds());
  }

  private static void printAttaches(
      Figures phase, String subject, Tally.Summary attaches, PrintWriter out) {
    out.printf(
        Locale.ROOT,
        "%s attached_percent=%.1f on_time_percent=%.1f%n",
        BenchSummary.waits(phase, subject, attaches),
        100.0 * (attaches.count() - attaches.failed()) / Math.max(1, attaches.count()),
        100 * attaches.onTimeShare());
  }
}
