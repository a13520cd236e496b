package io.kestrel.experiments.rocksdb;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Loads one kind of table, then times reads and read-modify-writes, with a thread per shard. */
public final class Bench {
  private static final int SHARDS = 4;
  private static final long FIRST_IMSI = 1_010_000_000_000L;
  private static final long SCATTERING_PRIME = 2_147_483_647;

  private record Workload(String name, boolean skewed, boolean writes, Duration time) {}

  private interface Job {
    void run(int shard, Table table) throws Exception;
  }

  private static final List<Workload> WORKLOADS =
      List.of(
          new Workload("warm-up", false, false, Duration.ofSeconds(2)),
          new Workload("random-read", false, false, Duration.ofSeconds(3)),
          new Workload("skewed-read", true, false, Duration.ofSeconds(3)),
          new Workload("random-update", false, true, Duration.ofSeconds(8)),
          new Workload("skewed-update", true, true, Duration.ofSeconds(5)));

  private final List<Table> tables = new ArrayList<>();
  private final Path folder;
  private final int rowsPerShard;

  private Bench(Path folder, int rows) {
    this.folder = folder;
    rowsPerShard = rows / SHARDS;
  }

  public static void main(String[] args) throws Exception {
    if (args.length < 2) {
      System.err.println("usage: Bench NEW_FOLDER ROWS [MIB_FOR_ROCKSDB]");
      System.exit(2);
    }
    var bench = new Bench(Files.createDirectory(Path.of(args[0])), Integer.parseInt(args[1]));
    if (args.length == 2) {
      for (int shard = 0; shard < SHARDS; shard++) {
        bench.tables.add(new KestrelTable(bench.newFolder(shard)));
      }
    } else {
      var cache = RocksTable.cacheWithin(Long.parseLong(args[2]) << 20, SHARDS);
      for (int shard = 0; shard < SHARDS; shard++) {
        bench.tables.add(new RocksTable(bench.newFolder(shard), cache));
      }
    }
    bench.run();
  }

  private void run() throws Exception {
    prepare("load", (shard, table) -> table.load(firstImsi(shard), rowsPerShard));
    prepare("settle", (_, table) -> table.settle());
    for (Workload workload : WORKLOADS) {
      measure(workload);
    }
    prepare("close", (_, table) -> table.close());
  }

  private void prepare(String name, Job job) throws Exception {
    long startNanos = System.nanoTime();
    onEachShard(job);
    System.out.printf(
        "%s seconds=%.1f peak_rss_mib=%d disk_mib=%d%n",
        name, (System.nanoTime() - startNanos) / 1e9, peakResidentBytes() >> 20, diskBytes() >> 20);
  }

  private void measure(Workload workload) throws Exception {
    var all = new Histogram(3);
    long cpuBefore = cpuNanos();
    onEachShard((shard, table) -> {
      Histogram times = drive(workload, shard, table);
      synchronized (all) {
        all.add(times);
      }
    });
    System.out.printf(
        "%s per_s=%d cpu_us=%.2f p50_us=%.2f p99_us=%.2f p999_us=%.2f max_ms=%.1f%n",
        workload.name(),
        all.getTotalCount() / workload.time().toSeconds(),
        (cpuNanos() - cpuBefore) / 1e3 / all.getTotalCount(),
        all.getValueAtPercentile(50) / 1e3,
        all.getValueAtPercentile(99) / 1e3,
        all.getValueAtPercentile(99.9) / 1e3,
        all.getMaxValue() / 1e6);
  }

  private Histogram drive(Workload workload, int shard, Table table) throws Exception {
    var random = new SplittableRandom(workload.name().hashCode() + shard);
    var times = new Histogram(3);
    byte[] value = new byte[Values.BYTES];
    long now = System.nanoTime();
    for (long end = now + workload.time().toNanos(); now < end; ) {
      // Skewed: nine operations in ten go to 0.1% of the subscribers, scattered over the table.
      boolean hot = workload.skewed() && random.nextInt(10) > 0;
      long rank = random.nextInt(hot ? rowsPerShard / 1000 : rowsPerShard);
      long imsi = firstImsi(shard) + rank * SCATTERING_PRIME % rowsPerShard;
      if (workload.writes()) {
        table.update(imsi, value);
      } else {
        table.read(imsi, value);
      }
      Values.check(imsi, value);
      long before = now;
      now = System.nanoTime();
      times.recordValue(now - before);
    }
    return times;
  }

  private void onEachShard(Job job) throws Exception {
    List<Callable<Integer>> calls =
        IntStream.range(0, SHARDS)
            .<Callable<Integer>>mapToObj(shard ->
                () -> {
                  job.run(shard, tables.get(shard));
                  return shard;
                })
            .toList();
    try (var threads = Executors.newFixedThreadPool(SHARDS)) {
      for (var result : threads.invokeAll(calls)) {
        result.get();
      }
    }
  }

  private Path newFolder(int shard) throws IOException {
    return Files.createDirectory(folder.resolve("shard-" + shard));
  }

  private long firstImsi(int shard) {
    return FIRST_IMSI + (long) shard * rowsPerShard;
  }

  private long diskBytes() throws IOException {
    try (var files = Files.walk(folder)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long peakResidentBytes() throws IOException {
    String status = Files.readString(Path.of("/proc/self/status"));
    return Long.parseLong(status.replaceAll("(?s).*VmHWM:\\s*(\\d+).*", "$1")) << 10;
  }
}
