package io.kestrel.lab.trial;

import io.kestrel.config.Member;
import io.kestrel.lab.Lab;
import io.kestrel.lab.LabShape;
import io.kestrel.lab.process.ThreadStat;
import io.kestrel.load.Affinity;
import io.kestrel.load.Load;
import io.kestrel.load.Relayed;
import io.kestrel.load.measure.HostTime;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Where the time went in a phase, for each node and agent that ran through all of it. */
final class Account {
  private static final Path PROC = Path.of("/proc");

  private record Reading(
      long pid, List<Integer> cores, long nanos, HostTime host, Map<String, ThreadStat> threads) {}

  private final Lab lab;
  private final Load load;
  private final Map<Member, Reading> first;
  private final Map<Member, CoreTime> times = new LinkedHashMap<>();
  private final Relayed relayedBefore;
  private Relayed relayed;
  private final Scraper scraper;
  private final CompletableFuture<Counters> countersBefore;
  private CompletableFuture<Counters> countersAfter;

  /** Begins it. */
  Account(Lab lab, Load load, Scraper scraper) {
    this.scraper = scraper;
    countersBefore = scraper.beforePhase();
    countersAfter = countersBefore;
    this.lab = lab;
    this.load = load;
    relayedBefore = load.relayed();
    relayed = relayedBefore;

    first = readProcesses();
  }

  void end() {
    Map<Member, Reading> last = readProcesses();
    relayed = load.relayed();
    countersAfter = scraper.now();
    last.forEach((member, now) -> {
      Reading before = first.get(member);
      if (before != null && before.pid() == now.pid()) {
        long sharers = last.values().stream().filter(r -> r.cores().equals(now.cores())).count();
        times.put(
            member,
            new CoreTime(
                now.nanos() - before.nanos(),
                (double) now.cores().size() / sharers,
                now.host().stolenNanosSince(before.host()) / sharers,
                ThreadStat.between(before.threads(), now.threads())));
      }
    });
  }

  /** The requests are all that the lab served. */
  void print(String phase, long requests, PrintWriter out) {
    Counters counters = countersAfter.join().since(countersBefore.join());
    times.forEach((member, time) -> {
      String subject = phase + " " + member.name();
      out.printf(Locale.ROOT, "%s cores_percent of=%.1f", subject, time.cores());
      printEach(time.percents(), "%.1f", 1, out);
      out.print(subject + " waiting_for_core_percent");
      printEach(time.waitingPercents(), "%.1f", 1, out);
      DoubleSummaryStatistics shards = time.shardPercents();
      out.printf(
          Locale.ROOT,
          "%s shard_percent busiest=%.1f least_busy=%.1f%n",
          subject,
          shards.getMax(),
          shards.getMin());
      out.print(subject + " us_per_request");
      printEach(withSum(time.workNanos()), "%.2f", 1e-3 / Math.max(1, requests), out);
      if (member.isNode()) {
        out.printf(
            Locale.ROOT,
            "%s collections count=%.0f paused_ms=%.0f%n",
            subject,
            counters.ofNode("gc_pauses", member.siteName(), member.id()),
            counters.ofNode("gc_pause_millis", member.siteName(), member.id()));
      }
    });
    Map<String, Double> offPath = counters.offFlatPath();
    if (!offPath.isEmpty()) {
      out.print(phase + " off_flat_path_percent");
      printEach(withSum(offPath), "%.3f", 100.0 / Math.max(1, requests), out);
    }
    printRelays(phase, out);
  }

  private void printRelays(String phase, PrintWriter out) {
    for (int site = 0; site < relayed.requests().size(); site++) {
      List<Long> before = relayedBefore.requests().get(site);
      List<Long> now = relayed.requests().get(site);
      Map<String, Long> carried = new LinkedHashMap<>();
      for (int i = 0; i < now.size(); i++) {
        carried.put("r" + (i + 1), now.get(i) - before.get(i));
      }
      long all = carried.values().stream().reduce(0L, Long::sum);
      if (all > 0) {
        out.print(phase + " relays_at_" + LabShape.SITES.get(site) + "_percent");
        printEach(carried, "%.1f", 100.0 / all, out);
      }
    }
    if (!relayed.requests().isEmpty()) {
      out.printf(Locale.ROOT, "%s relays late_p99_ms=%.2f%n", phase, relayed.lateMillis());
    }
  }

  private static Map<String, Number> withSum(Map<String, ? extends Number> parts) {
    Map<String, Number> all = new LinkedHashMap<>();
    all.put("all", parts.values().stream().mapToDouble(Number::doubleValue).sum());
    all.putAll(parts);
    return all;
  }

  private static void printEach(
      Map<String, ? extends Number> values, String format, double factor, PrintWriter out) {
    values.forEach((name, value) ->
        out.printf(Locale.ROOT, " %s=" + format, name, factor * value.doubleValue()));
    out.println();
  }

  private Map<Member, Reading> readProcesses() {
    Map<Member, Reading> readings = new LinkedHashMap<>();
    for (Member member : lab.folder().cluster().members()) {
      lab.folder()
          .daemon(member.name())
          .stat()
          .ifPresent(stat -> {
            try {
              readings.put(member, read(stat.pid()));
            } catch (IOException _) {
              // It has just ended.
            }
          });
    }
    return readings;
  }

  private Reading read(long pid) throws IOException {
    List<Integer> cores = Affinity.of(pid);
    return new Reading(
        pid, cores, System.nanoTime(), HostTime.now(cores), ThreadStat.of(PROC, pid));
  }
}
