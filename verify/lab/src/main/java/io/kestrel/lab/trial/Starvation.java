package io.kestrel.lab.trial;

import io.kestrel.lab.process.ThreadStat;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Finds the phases in which a process waited for a core for longer than it ran. */
final class Starvation {
  /** A process that is nearly idle waits long for its little work, and no one minds. */
  private static final double LEAST_WAITED_SHARE = 0.25;

  /** A shorter phase says little. */
  static final long LEAST_NANOS = 2_000_000_000;

  private record Times(long ranNanos, long waitedNanos) {}

  private final Path proc;
  private final Map<Long, Map<String, ThreadStat>> threads = new HashMap<>();
  private final List<String> findings = new ArrayList<>();
  private String phase = "";
  private long startNanos;

  Starvation(Path proc) {
    this.proc = proc;
  }

  /** Ends the last phase, and judges these processes, given by name and id, in it. */
  void beginPhase(String name, Map<String, Long> processes, long nowNanos) {
    String starved = null;
    double worst = 1;
    for (Map.Entry<String, Long> process : processes.entrySet()) {
      Times times = sinceLast(process.getValue());
      double ratio = (double) times.waitedNanos() / Math.max(1, times.ranNanos());
      if (ratio > worst && times.waitedNanos() > LEAST_WAITED_SHARE * (nowNanos - startNanos)) {
        worst = ratio;
        starved = process.getKey();
      }
    }
    if (starved != null && !phase.isEmpty() && nowNanos - startNanos >= LEAST_NANOS) {
      findings.add(
          String.format(
              Locale.ROOT,
              "in '%s', %s waited for a core %.1f times as long as it ran",
              phase,
              starved,
              worst));
    }
    phase = name;
    startNanos = nowNanos;
  }

  /** The worst process of each such phase. */
  List<String> findings() {
    return findings;
  }

  private Times sinceLast(long pid) {
    Map<String, ThreadStat> now = ThreadStat.of(proc, pid);
    List<ThreadStat> used = ThreadStat.between(threads.getOrDefault(pid, Map.of()), now);
    threads.put(pid, now);
    return new Times(
        used.stream().mapToLong(ThreadStat::ranNanos).sum(),
        used.stream().mapToLong(ThreadStat::waitedNanos).sum());
  }
}
