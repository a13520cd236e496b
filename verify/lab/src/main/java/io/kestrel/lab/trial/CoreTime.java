package io.kestrel.lab.trial;

import io.kestrel.lab.process.ThreadStat;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What one process did with its cores in a phase.
 *
 * @param cores processes that share cores count as having equal parts of them
 * @param stolenNanos from its part
 */
record CoreTime(long nanos, double cores, long stolenNanos, List<ThreadStat> threads) {
  /** A kind of thread, by how its names begin. */
  enum Job {
    /** They wait for no disk, so their time in the kernel goes to sockets, polls and wake-ups. */
    SHARDS("shard|agent"),
    DISK("log-|snapshot|spool|disk"),
    COLLECTOR("GC |VM Thread|ZWorker|ZDriver|G1 "),
    COMPILER("C[12] "),
    OTHER("");

    private final String start;

    Job(String start) {
      this.start = start;
    }

    static Job of(ThreadStat thread) {
      return Stream.of(values())
          .filter(job -> Pattern.compile(job.start).matcher(thread.name()).lookingAt())
          .findFirst()
          .orElseThrow();
    }
  }

  /** The time on its cores, by what it went to. */
  Map<String, Long> workNanos() {
    long networking = sum(Job.SHARDS, ThreadStat::kernelNanos);
    Map<String, Long> work = new LinkedHashMap<>();
    work.put("computing", sum(Job.SHARDS, ThreadStat::ranNanos) - networking);
    work.put("networking", networking);
    Stream.of(Job.values())
        .filter(job -> job != Job.SHARDS)
        .forEach(job -> work.put(BenchSummary.lowerCase(job), sum(job, ThreadStat::ranNanos)));
    return work;
  }

  /** The same, and the rest of its cores' time, as percentages that add up to 100. */
  Map<String, Double> percents() {
    Map<String, Double> percents = new LinkedHashMap<>();
    workNanos().forEach((use, used) -> percents.put(use, percentOfCores(used)));
    percents.put("stolen", percentOfCores(stolenNanos));
    percents.put("idle", Math.max(0, 100 - percents.values().stream().reduce(0.0, Double::sum)));
    return percents;
  }

  /** How long each kind of thread waited for a core, on the same scale. */
  Map<String, Double> waitingPercents() {
    Map<String, Double> percents = new LinkedHashMap<>();
    for (Job job : Job.values()) {
      percents.put(BenchSummary.lowerCase(job), percentOfCores(sum(job, ThreadStat::waitedNanos)));
    }
    return percents;
  }

  /** How much of the time each shard ran. */
  DoubleSummaryStatistics shardPercents() {
    return of(Job.SHARDS)
        .mapToDouble(shard -> 100.0 * shard.ranNanos() / nanos)
        .summaryStatistics();
  }

  private double percentOfCores(long usedNanos) {
    return 100.0 * usedNanos / (cores * nanos);
  }

  private long sum(Job job, ToLongFunction<ThreadStat> time) {
    return of(job).mapToLong(time).sum();
  }

  private Stream<ThreadStat> of(Job job) {
    return threads.stream().filter(thread -> Job.of(thread) == job);
  }
}
