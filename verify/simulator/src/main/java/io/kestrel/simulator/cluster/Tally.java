package io.kestrel.simulator.cluster;

import io.kestrel.protocol.Counter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How often each path ran, summed over all runs of all processes. */
public final class Tally {
  private final Map<String, Long> counts = new TreeMap<>();

  public void add(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  public Map<String, Long> counts() {
    return Collections.unmodifiableMap(counts);
  }

  void addAll(List<Counter> counters) {
    counters.stream()
        .filter(counter -> counter.name().endsWith("_total"))
        .forEach(counter -> add(counter.name(), counter.value()));
  }
}
