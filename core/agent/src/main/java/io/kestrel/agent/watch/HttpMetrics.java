package io.kestrel.agent.watch;

import io.kestrel.diameter.Command;
import io.kestrel.diameter.Result;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** One thread's counts of 5G requests. That thread writes them, and any thread may read them. */
public final class HttpMetrics {
  /** The requests of one operation that ended in one way. */
  public record Outcome(boolean inbound, String operation, String status, Series waits) {}

  private record Key(boolean inbound, String operation, int status) {}

  private final Map<Key, Series> waits = new HashMap<>();
  private final Map<String, Long> refusals = new ConcurrentHashMap<>();
  private final List<Outcome> outcomes = new CopyOnWriteArrayList<>();

  /** The status 0 stands for no answer, and 1 for a request of ours that was never sent. */
  public void add(boolean inbound, String operation, int status, long waitNanos) {
    var key = new Key(inbound, operation, status);
    Series series = waits.get(key);
    if (series == null) {
      series = new Series("", Command.UNKNOWN, Result.SUCCESS, new long[Series.CELLS]);
      waits.put(key, series);
      String label = status == 0 ? "none" : status == 1 ? "unsent" : Integer.toString(status);
      outcomes.add(new Outcome(inbound, operation, label, series));
    }
    series.add(waitNanos, 1);
  }

  /** Counts a stream or a connection that was turned away before any service saw it. */
  public void countRefusal(String reason) {
    refusals.merge(reason, 1L, Long::sum);
  }

  public Map<String, Long> refusals() {
    return Collections.unmodifiableMap(refusals);
  }

  public List<Outcome> outcomes() {
    return Collections.unmodifiableList(outcomes);
  }
}
