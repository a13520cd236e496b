package io.kestrel.lab.trial;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The counters that an account needs, from the agents' /metrics, by their names and labels. */
record Counters(Map<String, Double> values) {
  private static final Pattern OFF_FLAT_PATH =
      Pattern.compile("(?:^hss_shard_|event=\")(\\w+)_off_flat_path");
  private static final String OF_SHARD = "hss_shard_";

  static final Counters NONE = new Counters(Map.of());

  /** Every agent shows its site's shards, and its own events. */
  void add(String agent, String metrics) {
    metrics
        .lines()
        .filter(line -> line.startsWith(OF_SHARD) || line.startsWith("hss_agent_events"))
        .forEach(line -> {
          int space = line.lastIndexOf(' ');
          values.merge(
              line.substring(0, space) + (line.startsWith(OF_SHARD) ? "" : agent),
              Double.parseDouble(line.substring(space + 1)),
              Math::max);
        });
  }

  /** Of those that both have. One that is lower than before has begun again. */
  Counters since(Counters earlier) {
    Map<String, Double> gains = new HashMap<>();
    values.forEach((series, now) -> {
      Double before = earlier.values.get(series);
      if (before != null) {
        gains.put(series, now < before ? now : now - before);
      }
    });
    return new Counters(gains);
  }

  /** The sums of those whose names end in _off_flat_path, by the rest of the name. */
  Map<String, Double> offFlatPath() {
    Map<String, Double> sums = new TreeMap<>();
    values.forEach((series, value) -> {
      Matcher name = OFF_FLAT_PATH.matcher(series);
      if (name.find()) {
        sums.merge(name.group(1), value, Double::sum);
      }
    });
    return sums;
  }

  /** One that all shards of a node report alike. */
  double ofNode(String counter, String site, int node) {
    return values.entrySet().stream()
        .filter(series -> series.getKey().startsWith(OF_SHARD + counter))
        .filter(series ->
            Stream.of("site=\"" + site + "\"", "node=\"" + node + "\"")
                .allMatch(series.getKey()::contains))
        .mapToDouble(Map.Entry::getValue)
        .max()
        .orElse(0);
  }
}
