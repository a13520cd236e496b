package io.kestrel.lab.trial;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Finds the phases in which a process waited for a core for longer than it ran. */
final class Starvation {
  /** A process that is nearly idle waits long for its little work, and no one minds. */
  private static final double LEAST_WAITED_SHARE = 0.25;

  /** A shorter phase says little. */
  static final long LEAST_NANOS = 2_000_000_000;

  private record Times(long ranNanos, long waitedNanos) {}

  private final Path proc;
  private final Map<Path, Times> threads = new HashMap<>();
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

  /** The first two fields of each thread's schedstat (the kernel's sched-stats.rst). */
  private Times sinceLast(long pid) {
    long ran = 0;
    long waited = 0;
    for (Path thread : threadsOf(pid)) {
      try {
        String[] fields = Files.readString(thread.resolve("schedstat")).split(" ", -1);
        var now = new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
        Times before = threads.getOrDefault(thread, new Times(0, 0));
        threads.put(thread, now);
        ran += now.ranNanos() - before.ranNanos();
        waited += now.waitedNanos() - before.waitedNanos();
      } catch (IOException _) {
        // The thread has just ended.
      }
    }
    return new Times(ran, waited);
  }

  private List<Path> threadsOf(long pid) {
    File[] tasks = proc.resolve(pid + "/task").toFile().listFiles();
    return tasks == null ? List.of() : Stream.of(tasks).map(File::toPath).toList();
  }
}
