package io.kestrel.admin.watch;

import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.agent.watch.HttpMetrics;
import io.kestrel.agent.watch.Series;
import io.kestrel.api.Traffic;
import io.kestrel.diameter.Result;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The counts of this process's Diameter threads, added up for Prometheus and for the console. */
public final class AgentCounts implements MultiCollector {
  private static final double NANOS_PER_SECOND = 1e9;

  private final List<AgentMetrics> threads;

  public AgentCounts(List<AgentMetrics> threads) {
    this.threads = threads;
  }

  public Traffic traffic() {
    Map<String, Integer> connections = connections();
    Map<String, List<Series>> byPeer = seriesBy(Series::peer);
    connections.keySet().forEach(host -> byPeer.putIfAbsent(host, List.of()));
    return new Traffic(
        isOverloaded(),
        inFlight(),
        IntStream.range(0, Series.BUCKETS - 1)
            .mapToObj(bucket -> Series.boundNanos(bucket) / 1e6)
            .toList(),
        Stream.concat(commands(), operations()).toList(),
        byPeer.entrySet().stream()
            .map(each ->
                new Traffic.Peer(
                    each.getKey(),
                    connections.getOrDefault(each.getKey(), 0),
                    total(each.getValue()),
                    declined(each.getValue()),
                    failed(each.getValue())))
            .toList());
  }

  private Stream<Traffic.Procedure> commands() {
    return seriesBy(AgentCounts::command).entrySet().stream()
        .map(each ->
            procedure(
                each.getKey(),
                each.getValue(),
                declined(each.getValue()),
                failed(each.getValue())));
  }

  /** Those of the 5G core, where 403 and 404 are the answers about a subscriber. */
  private Stream<Traffic.Procedure> operations() {
    Map<String, List<Series>> failures = operationsWith("(?!2..|40[34]).*");
    Map<String, List<Series>> declined = operationsWith("40[34]");
    return operationsWith(".*").entrySet().stream()
        .map(each -> {
          long refused = total(declined.getOrDefault(each.getKey(), List.of()));
          long failed = total(failures.getOrDefault(each.getKey(), List.of()));
          return procedure("5G " + each.getKey(), each.getValue(), refused, failed);
        });
  }

  private Map<String, List<Series>> operationsWith(String statuses) {
    return httpBy(
        one -> one.inbound() && one.status().matches(statuses), HttpMetrics.Outcome::operation);
  }

  private static Traffic.Procedure procedure(
      String name, List<Series> all, long declined, long failed) {
    return new Traffic.Procedure(
        name, total(all), declined, failed, LongStream.of(buckets(all)).boxed().toList());
  }

  @Override
  public MetricSnapshots collect() {
    return MetricSnapshots.of(
        counter(
            "hss_requests",
            one ->
                Labels.of(
                    "peer",
                    one.peer(),
                    "command",
                    command(one),
                    "result",
                    Integer.toString(one.result().code())),
            Series::count),
        counter(
            "hss_peer_wait_seconds",
            one -> Labels.of("peer", one.peer(), "command", command(one)),
            one -> one.sumNanos() / NANOS_PER_SECOND),
        waits("hss_wait_seconds", "command", seriesBy(AgentCounts::command)),
        httpCounter("hss_udm_requests", true),
        httpCounter("hss_udm_sent", false),
        waits(
            "hss_udm_wait_seconds",
            "operation",
            httpBy(HttpMetrics.Outcome::inbound, HttpMetrics.Outcome::operation)),
        httpRefusals(),
        events(),
        gauge("hss_agent_overloaded", isOverloaded() ? 1 : 0),
        gauge("hss_agent_in_flight", inFlight()),
        gauge("hss_agent_peers", connections().size()));
  }

  private CounterSnapshot counter(
      String name, Function<Series, Labels> labels, ToDoubleFunction<Series> value) {
    var counter = CounterSnapshot.builder().name(name).help(MetricHelp.of(name + "_total"));
    seriesBy(labels)
        .forEach((key, series) ->
            counter.dataPoint(point(key, series.stream().mapToDouble(value).sum())));
    return counter.build();
  }

  private CounterSnapshot httpCounter(String name, boolean inbound) {
    var counter = CounterSnapshot.builder().name(name).help(MetricHelp.of(name + "_total"));
    httpBy(
            one -> one.inbound() == inbound,
            one -> Labels.of("operation", one.operation(), "status", one.status()))
        .forEach((labels, series) -> counter.dataPoint(point(labels, (double) total(series))));
    return counter.build();
  }

  private CounterSnapshot httpRefusals() {
    var counter =
        CounterSnapshot.builder()
            .name("hss_udm_refusals")
            .help(MetricHelp.of("udm_refusals_total"));
    threads.stream()
        .flatMap(thread -> thread.http().refusals().entrySet().stream())
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum))
        .forEach((reason, count) ->
            counter.dataPoint(point(Labels.of("reason", reason), count.doubleValue())));
    return counter.build();
  }

  private <K extends Comparable<K>> Map<K, List<Series>> httpBy(
      Predicate<HttpMetrics.Outcome> wanted, Function<HttpMetrics.Outcome, K> key) {
    return threads.stream()
        .flatMap(thread -> thread.http().outcomes().stream())
        .filter(wanted)
        .collect(
            Collectors.groupingBy(
                key,
                TreeMap::new,
                Collectors.mapping(HttpMetrics.Outcome::waits, Collectors.toList())));
  }

  private static HistogramSnapshot waits(
      String name, String label, Map<String, List<Series>> byLabel) {
    double[] bounds =
        IntStream.range(0, Series.BUCKETS)
            .mapToDouble(bucket ->
                bucket == Series.BUCKETS - 1
                    ? Double.POSITIVE_INFINITY
                    : Series.boundNanos(bucket) / NANOS_PER_SECOND)
            .toArray();
    var histogram = HistogramSnapshot.builder().name(name).help(MetricHelp.of(name));
    byLabel.forEach((value, series) ->
        histogram.dataPoint(
            HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .labels(Labels.of(label, value))
                .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, buckets(series)))
                .sum(series.stream().mapToLong(Series::sumNanos).sum() / NANOS_PER_SECOND)
                .build()));
    return histogram.build();
  }

  private CounterSnapshot events() {
    var counter =
        CounterSnapshot.builder()
            .name("hss_agent_events")
            .help(MetricHelp.of("agent_events_total"));
    for (AgentMetrics.Event event : AgentMetrics.Event.values()) {
      counter.dataPoint(
          point(
              Labels.of("event", event.name().toLowerCase(Locale.ROOT)),
              threads.stream().mapToDouble(thread -> thread.total(event)).sum()));
    }
    return counter.build();
  }

  private <K extends Comparable<K>> Map<K, List<Series>> seriesBy(Function<Series, K> key) {
    return threads.stream()
        .flatMap(thread -> thread.series().stream())
        .collect(Collectors.groupingBy(key, TreeMap::new, Collectors.toList()));
  }

  private Map<String, Integer> connections() {
    return threads.stream()
        .flatMap(thread -> thread.gauges().peers().stream())
        .collect(
            Collectors.toMap(peer -> peer.host().toLowerCase(Locale.ROOT), _ -> 1, Integer::sum));
  }

  private boolean isOverloaded() {
    return threads.stream().anyMatch(thread -> thread.gauges().overloaded());
  }

  private int inFlight() {
    return threads.stream().mapToInt(thread -> thread.gauges().inFlight()).sum();
  }

  private static CounterSnapshot.CounterDataPointSnapshot point(Labels labels, double value) {
    return CounterSnapshot.CounterDataPointSnapshot.builder().labels(labels).value(value).build();
  }

  private static GaugeSnapshot gauge(String name, int value) {
    return GaugeSnapshot.builder()
        .name(name)
        .help(MetricHelp.of(name))
        .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder().value(value).build())
        .build();
  }

  private static String command(Series series) {
    return series.command().name().toLowerCase(Locale.ROOT);
  }

  private static long[] buckets(List<Series> series) {
    return IntStream.range(0, Series.BUCKETS)
        .mapToLong(bucket -> series.stream().mapToLong(one -> one.count(bucket)).sum())
        .toArray();
  }

  private static long total(List<Series> series) {
    return series.stream().mapToLong(Series::count).sum();
  }

  private static long declined(List<Series> series) {
    return total(series, AgentCounts::tellsOfSubscriber);
  }

  private static long failed(List<Series> series) {
    return total(series, result -> !result.isSuccess() && !tellsOfSubscriber(result));
  }

  /** All of 3GPP's permanent results do (TS 29.272 7.4.3, TS 29.338 7.3). */
  private static boolean tellsOfSubscriber(Result result) {
    return result.experimental() && result.isPermanentFailure();
  }

  private static long total(List<Series> series, Predicate<Result> counted) {
    return series.stream().filter(one -> counted.test(one.result())).mapToLong(Series::count).sum();
  }
}
