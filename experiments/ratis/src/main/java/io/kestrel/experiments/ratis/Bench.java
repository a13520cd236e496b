package io.kestrel.experiments.ratis;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.client.RaftClient;
import org.apache.ratis.retry.RetryPolicies;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Starts three servers 30 ms apart, and offers them ULRs and SRRs from every site. */
@Command(name = "run", showDefaultValues = true)
public final class Bench implements Callable<Integer> {
  private static final int SUBSCRIBERS = 1_000_000;
  private static final double SRRS_PER_ULR = 0.4;
  private static final int WARM_UP_STEPS = 5;

  @Option(names = "--dir", required = true, description = "An empty folder for the servers.")
  Path folder = Path.of("");

  @Option(names = "--groups", description = "Raft groups, whose leaders are spread evenly.")
  int groups = 1;

  @Option(names = "--batch-ms", description = "Send the requests of so long as one. 0: each alone.")
  int batchMillis;

  @Option(names = "--lease", description = "Leaders answer reads alone, trusting their clocks.")
  boolean lease;

  @Option(names = "--kill", description = "Kill site 0 at the end, under the last rate.")
  boolean kill;

  @Option(names = "--warm-up", description = "Seconds in which to climb to the first rate.")
  int warmUpSeconds = 40;

  @Option(names = "--duration", description = "Seconds at each rate.")
  int seconds = 10;

  @Parameters(arity = "1..*", description = "ULRs a second; two SRRs go with every five.")
  List<Integer> rates = List.of();

  private final List<Process> servers = new ArrayList<>();
  private final List<List<Caller>> callersBySite = new ArrayList<>();

  public static void main(String[] args) {
    System.exit(new CommandLine(new Bench()).execute(args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    start();
    for (int step = 1; step <= WARM_UP_STEPS; step++) {
      offer(rates.getFirst() * step / WARM_UP_STEPS, warmUpSeconds / WARM_UP_STEPS, callersBySite);
    }
    for (int rate : rates) {
      measure(rate);
    }
    if (kill) {
      measureTakeover(rates.getLast());
    }
    for (Process server : servers) {
      server.destroyForcibly().waitFor();
    }
    return 0;
  }

  private void start() throws IOException {
    for (int site = 0; site < Layout.SITES; site++) {
      DelayProxy.listen(Layout.delayedPort(site), Layout.port(site));
      servers.add(Server.spawn(folder, site, groups, lease));
      callersBySite.add(new ArrayList<>());
    }
    for (int group = 0; group < groups; group++) {
      try (var admin =
          RaftClient.newBuilder()
              .setRaftGroup(Layout.group(group, Layout.ELSEWHERE))
              .setProperties(Tuning.properties())
              .setRetryPolicy(RetryPolicies.retryForeverWithSleep(Tuning.millis(100)))
              .build()) {
        admin.admin().transferLeadership(Layout.peer(group % Layout.SITES), 10_000);
      }
      var acknowledged = new AtomicLongArray(SUBSCRIBERS / groups);
      for (int site = 0; site < Layout.SITES; site++) {
        callersBySite.get(site).add(new Caller(site, group, acknowledged));
      }
    }
  }

  private void measure(int rate) throws InterruptedException {
    long serversBefore = serverCpuNanos();
    long ownBefore = cpuNanos(ProcessHandle.current());
    Tally tally = offer(rate, seconds, callersBySite);
    System.out.printf(
        "%d cpu_us_per_request servers=%.1f clients_and_delay=%.1f%n",
        rate,
        (serverCpuNanos() - serversBefore) / 1e3 / tally.offered(),
        (cpuNanos(ProcessHandle.current()) - ownBefore) / 1e3 / tally.offered());
    Thread.sleep(1000);
    tally.print(String.valueOf(rate));
  }

  private void measureTakeover(int rate) throws InterruptedException {
    List<List<Caller>> survivors = callersBySite.subList(1, Layout.SITES);
    long killedNanos = System.nanoTime();
    servers.getFirst().destroyForcibly();
    Tally tally = offer(rate, 5, survivors);
    Thread.sleep(1000);
    tally.print("kill");
    long foundNanos =
        survivors.stream()
            .flatMap(List::stream)
            .mapToLong(Caller::leaderFoundNanos)
            .max()
            .orElseThrow();
    System.out.printf(
        "kill resumed_s=%.2f%n",
        foundNanos < killedNanos ? Double.NaN : (foundNanos - killedNanos) / 1e9);
  }

  private Tally offer(int rate, int seconds, List<List<Caller>> sites) {
    var tally = new Tally();
    try (var threads = Executors.newCachedThreadPool()) {
      for (List<Caller> site : sites) {
        threads.execute(() -> pace(site, (double) rate / sites.size() / groups, seconds, tally));
      }
    }
    return tally;
  }

  private void pace(List<Caller> callers, double rateEach, int seconds, Tally tally) {
    long now = System.nanoTime();
    boolean batched = batchMillis > 0;
    List<Arrivals> streams = new ArrayList<>();
    for (Caller caller : callers) {
      streams.add(new Arrivals(rateEach, batched, now, due -> caller.update(due, tally)));
      streams.add(
          new Arrivals(rateEach * SRRS_PER_ULR, batched, now, due -> caller.query(due, tally)));
    }
    for (long end = now + seconds * 1_000_000_000L; now < end; ) {
      LockSupport.parkNanos(batched ? batchMillis * 1_000_000L : 500_000);
      now = Math.min(System.nanoTime(), end);
      for (Arrivals stream : streams) {
        tally.offer(stream.sendDue(now));
      }
    }
  }

  private long serverCpuNanos() {
    return servers.stream().mapToLong(server -> cpuNanos(server.toHandle())).sum();
  }

  private static long cpuNanos(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toNanos();
  }
}
