package io.kestrel.lab.trial;

import io.kestrel.config.Member;
import io.kestrel.lab.Lab;
import io.kestrel.lab.process.ProcessStat;
import io.kestrel.load.Load;
import io.kestrel.load.report.LoadReport.Gauge;
import java.io.File;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Samples resident memory and data folders, for each second of a load. */
final class Footprint implements AutoCloseable {
  static final String NODES = "nodes_rss";
  static final String DISK = "disk";

  private final Lab lab;
  private final Load load;
  private final List<Member> members;
  private final Map<String, Map<String, List<Long>>> gauges = new LinkedHashMap<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  Footprint(Lab lab, Load load) {
    this.lab = lab;
    this.load = load;
    members = lab.folder().cluster().members();
    var _ = timer.scheduleWithFixedDelay(this::sample, 0, 1, TimeUnit.SECONDS);
  }

  List<Gauge> finish() {
    close();
    return gauges.entrySet().stream().map(g -> new Gauge(g.getKey(), g.getValue())).toList();
  }

  @Override
  public void close() {
    timer.close();
  }

  private void sample() {
    addSites(NODES, Member::isNode, this::residentBytes);
    addSites("agents_rss", member -> !member.isNode(), this::residentBytes);
    addSites(DISK, Member::isNode, member -> fileBytes(lab.folder().dataDir(member).toFile()));
    add("load_rss", "load", residentBytes(ProcessStat.of(ProcessHandle.current().pid())));
  }

  private void addSites(String gauge, Predicate<Member> counted, ToLongFunction<Member> bytes) {
    Map<String, Long> sums = new LinkedHashMap<>();
    members.stream()
        .filter(counted)
        .forEach(member -> sums.merge(member.siteName(), bytes.applyAsLong(member), Long::sum));
    sums.forEach((site, sum) -> add(gauge, site, sum));
  }

  private void add(String gauge, String line, long bytes) {
    List<Long> values =
        gauges
            .computeIfAbsent(gauge, _ -> new LinkedHashMap<>())
            .computeIfAbsent(line, _ -> new ArrayList<>());
    while (values.size() <= TimeUnit.NANOSECONDS.toSeconds(load.nowNanos())) {
      values.add(bytes >> 20);
    }
  }

  private long residentBytes(Member member) {
    return residentBytes(lab.folder().daemon(member.name()).stat());
  }

  private static long residentBytes(Optional<ProcessStat> process) {
    return process.map(ProcessStat::residentBytes).orElse(0L);
  }

  /** Unlike a walk of paths, this takes a file that has just been deleted as empty. */
  private static long fileBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(Footprint::fileBytes).sum();
  }
}
