package io.kestrel.load.measure;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.collections.MutableLong;

/** All that was measured of the requests that were due in one phase. */
public final class Ledger {
  /** In place of a result: every phone was busy, so the request was not made. */
  public static final String NO_IDLE_PHONE = "no idle phone";

  private final int sites;
  private final Tally[][] tallies = new Tally[Kind.values().length][];
  private final List<Map<String, MutableLong>> results = new ArrayList<>();
  private final Map<String, MutableLong> counters = new HashMap<>();
  private final Tally lateness = new Tally();
  private final Tally unread = new Tally();

  public Ledger(int sites) {
    this.sites = sites;
    for (Kind kind : Kind.values()) {
      tallies[kind.ordinal()] = Stream.generate(Tally::new).limit(sites).toArray(Tally[]::new);
      results.add(new HashMap<>());
    }
  }

  /** The requests whose first transmission was for this site. */
  public Tally tally(Kind kind, int site) {
    return tallies[kind.ordinal()][site];
  }

  public Tally total(Kind kind) {
    var total = new Tally();
    for (int site = 0; site < sites; site++) {
      total.add(tally(kind, site));
    }
    return total;
  }

  /** How long after it was due the generator had written each request, at most. */
  public Tally lateness() {
    return lateness;
  }

  /** How long each answer lay in its socket, at most. */
  public Tally unread() {
    return unread;
  }

  /** Counts how one transmission ended. */
  public void result(Kind kind, String result) {
    add(resultsOf(kind), result, 1);
  }

  public void count(String counter) {
    add(counters, counter, 1);
  }

  public Map<String, Long> results(Kind kind) {
    return sorted(resultsOf(kind));
  }

  public Map<String, Long> counters() {
    return sorted(counters);
  }

  public void add(Ledger other) {
    for (Kind kind : Kind.values()) {
      for (int site = 0; site < sites; site++) {
        tally(kind, site).add(other.tally(kind, site));
      }
      other.results(kind).forEach((name, count) -> add(resultsOf(kind), name, count));
    }
    other.counters().forEach((name, count) -> add(counters, name, count));
    lateness.add(other.lateness);
    unread.add(other.unread);
  }

  private Map<String, MutableLong> resultsOf(Kind kind) {
    return results.get(kind.ordinal());
  }

  private static void add(Map<String, MutableLong> counts, String name, long count) {
    MutableLong sum = counts.get(name);
    if (sum == null) {
      counts.put(name, new MutableLong(count));
    } else {
      sum.value += count;
    }
  }

  private static Map<String, Long> sorted(Map<String, MutableLong> counts) {
    Map<String, Long> sorted = new TreeMap<>();
    counts.forEach((name, count) -> sorted.put(name, count.get()));
    return sorted;
  }
}
