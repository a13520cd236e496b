package io.kestrel.load.measure;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Adds up what several threads finished in each second. Any thread may use it. */
public final class Timeline {
  /** The requests that ended in one second of the run. */
  public record Second(int second, Map<Kind, Tally.Summary> ended) {}

  private final int threads;
  private final Map<Integer, List<Tally[]>> partial = new HashMap<>();
  private final List<Second> seconds = new ArrayList<>();

  public Timeline(int threads) {
    this.threads = threads;
  }

  /** Takes one thread's tallies, by kind. Each thread gives every second once, in order. */
  synchronized void add(int second, Tally[] tallies) {
    List<Tally[]> parts = partial.computeIfAbsent(second, _ -> new ArrayList<>());
    parts.add(tallies);
    if (parts.size() == threads) {
      partial.remove(second);
      Map<Kind, Tally.Summary> ended = new EnumMap<>(Kind.class);
      for (Kind kind : Kind.values()) {
        Tally sum =
            parts.stream().map(part -> part[kind.ordinal()]).reduce(Tally::add).orElseThrow();
        Tally.Summary summary = sum.summary();
        if (summary.count() > 0) {
          ended.put(kind, summary);
        }
      }
      seconds.add(new Second(second, ended));
    }
  }

  public synchronized List<Second> seconds() {
    return List.copyOf(seconds);
  }

  public synchronized Optional<Second> last() {
    return seconds.isEmpty() ? Optional.empty() : Optional.of(seconds.getLast());
  }
}
