package io.kestrel.lab.trial;

import static java.util.Objects.requireNonNull;

import io.kestrel.lab.LabShape;
import io.kestrel.lab.trial.Usage.User;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.measure.Tally;
import io.kestrel.load.report.LoadReport;
import io.kestrel.load.report.Shortfall;
import io.kestrel.load.workload.Rates;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** Measures phases, and prints their stable lines of {@code phase subject name=value ...}. */
final class BenchSummary {
  private static final double MIB = 1 << 20;

  private final Map<String, Usage> usage = new HashMap<>();
  private final Map<String, Account> accounts = new HashMap<>();
  private final Map<String, Integer> imsPhones = new HashMap<>();
  private final double lateMillis;
  private int subscribers;

  BenchSummary() {
    this(Shortfall.WAITS_MILLIS);
  }

  /** A generator that is later than this spoils a phase. */
  BenchSummary(double lateMillis) {
    this.lateMillis = lateMillis;
  }

  /** What happens in a phase. */
  interface Scene {
    void play() throws InterruptedException;
  }

  void measure(Trial trial, String phase, Duration time) throws InterruptedException {
    measure(trial, phase, () -> trial.watch(time));
  }

  void measure(Trial trial, String phase, Rates rates, Duration time) throws InterruptedException {
    measure(
        trial,
        phase,
        () -> {
          trial.load().setRates(rates);
          trial.watch(time);
        });
  }

  /** Plays a phase, and notes what the processes used in it. */
  void measure(Trial trial, String phase, Scene scene) throws InterruptedException {
    subscribers = trial.lab().folder().shape().subscribers();
    var account = new Account(trial.lab(), trial.load(), trial.scraper);
    var used = new Usage(trial.lab());
    trial.phase(phase);
    scene.play();
    used.sample();
    account.end();
    imsPhones.put(phase, trial.load().registeredInIms());
    usage.put(phase, used);
    accounts.put(phase, account);
  }

  void print(LoadReport report, PrintWriter out) {
    out.println();
    for (LoadReport.Phase phase : report.phases()) {
      Usage used = usage.get(phase.name());
      if (used != null) {
        var figures = new Figures(phase);
        Trial.REQUESTS.forEach(kind -> printWaits(figures, kind, out));
        if (figures.of(Kind.RACING_ULR).count() > 0) {
          printWaits(figures, Kind.RACING_ULR, out);
        }
        printIms(figures, out);
        out.printf(
            Locale.ROOT,
            "%s attach on_time_percent=%.3f within_ms=%.0f%n",
            phase.name(),
            figures.onTimePercent(),
            report.targetMillis());
        printUse(phase.name() + " cpu_s", used::cpuSeconds, out);
        printUse(
            phase.name() + " cpu_us_per_request",
            user -> 1e6 * used.cpuSeconds(user) / figures.served(),
            out);
        requireNonNull(accounts.get(phase.name())).print(phase.name(), figures.served(), out);
        printUse(phase.name() + " largest_rss_mib", user -> used.largestBytes(user) >> 20, out);
        report.gauges().forEach(gauge -> printGauge(phase, gauge, out));
        out.printf(
            Locale.ROOT,
            "%s late_p99_ms load_writes=%.2f load_reads=%.2f wan_writes=%.2f%n",
            phase.name(),
            phase.traffic().lateness().p99Millis(),
            phase.traffic().unread().p99Millis(),
            used.wanLateMillis());
        Optional<String> shortfall = Shortfall.of(phase, lateMillis);
        out.printf(
            Locale.ROOT,
            "%s generator offered=%s stolen_percent=%.1f%n",
            phase.name(),
            shortfall.isEmpty() ? "yes" : "no",
            phase.stolenPercent());
        shortfall.ifPresent(why -> out.println(phase.name() + ": " + why));
      }
    }
    if (Figures.named(report, Outage.HANDOVER).isPresent()) {
      Figures.resumedSeconds(report)
          .ifPresent(seconds -> out.printf(Locale.ROOT, "handover resumed_s=%.2f%n", seconds));
    }
  }

  private void printIms(Figures figures, PrintWriter out) {
    List<Kind> kinds =
        Figures.OF_IMS.stream().filter(kind -> figures.ofIms(kind).count() > 0).toList();
    kinds.forEach(kind -> out.println(waits(figures, lowerCase(kind), figures.ofIms(kind))));
    int phones = imsPhones.getOrDefault(figures.name(), 0);
    if (phones > 0) {
      out.printf(
          Locale.ROOT,
          "%s ims per_s=%.0f registered_phones=%d%n",
          figures.name(),
          kinds.stream().map(figures::ofIms).mapToDouble(figures::servedPerSecond).sum(),
          phones);
    }
  }

  /** The start of a line about some requests of a phase. */
  static String waits(Figures phase, String subject, Tally.Summary requests) {
    return String.format(
        Locale.ROOT,
        "%s %s per_s=%.0f failed=%d p50_ms=%.1f p99_ms=%.1f p999_ms=%.1f",
        phase.name(),
        subject,
        phase.servedPerSecond(requests),
        requests.failed(),
        requests.p50Millis(),
        requests.p99Millis(),
        requests.p999Millis());
  }

  static String lowerCase(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  static void printWaits(Figures figures, Kind kind, PrintWriter out) {
    out.print(waits(figures, lowerCase(kind), figures.of(kind)));
    for (String site : LabShape.SITES) {
      out.printf(Locale.ROOT, " %s_p99_ms=%.1f", site, figures.at(site, kind).p99Millis());
    }
    out.println();
  }

  private static void printUse(String subject, ToDoubleFunction<User> amount, PrintWriter out) {
    out.print(subject);
    for (User user : User.values()) {
      out.printf(Locale.ROOT, " %s=%.1f", lowerCase(user), amount.applyAsDouble(user));
    }
    out.println();
  }

  /** The peaks of the first and the last quarter, since a folder's size is a sawtooth. */
  private void printGauge(LoadReport.Phase phase, LoadReport.Gauge gauge, PrintWriter out) {
    long most = peak(phase, gauge, 0, 1);
    out.printf(
        Locale.ROOT,
        "%s %s_mib first=%d last=%d most=%d",
        phase.name(),
        gauge.name(),
        peak(phase, gauge, 0, 0.25),
        peak(phase, gauge, 0.75, 1),
        most);
    if (List.of(Footprint.NODES, Footprint.DISK).contains(gauge.name())) {
      out.printf(Locale.ROOT, " bytes_per_subscriber=%.0f", most * MIB / subscribers);
    }
    out.println();
  }

  /** Of any site, between two shares of the phase. */
  private static long peak(LoadReport.Phase phase, LoadReport.Gauge gauge, double from, double to) {
    int first = (int) (phase.startSeconds() + from * phase.seconds());
    int last = (int) (phase.startSeconds() + to * phase.seconds());
    return gauge.mebibytes().values().stream()
        .flatMap(line -> line.stream().limit(last + 1L).skip(first))
        .reduce(0L, Math::max);
  }
}
