package io.kestrel.load.measure;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;

/** Adds up what several threads finished in each second. Any thread may use it. */
public final class Timeline {
  /** The requests that ended in one second of the run. */
  public record Second(int second, Map<Kind, Tally.Summary> ended) {
    public long served(Kind kind) {
      Tally.Summary summary = ended.get(kind);
      return summary == null ? 0 : summary.count() - summary.failed();
    }
  }

  private record Part(int second, Tally[] tallies) {}

  private final int threads;
  private final Queue<Part> handedIn = new ConcurrentLinkedQueue<>();
  private final Map<Integer, List<Tally[]>> partial = new HashMap<>();
  private final List<Second> seconds = new ArrayList<>();

  public Timeline(int threads) {
    this.threads = threads;
  }

  /** Takes one thread's tallies, by kind. Each thread gives every second once, in order. */
  void add(int second, Tally[] tallies) {
    handedIn.add(new Part(second, tallies));
    // Adding up takes long enough to show in the caller's waits.
    ForkJoinPool.commonPool().execute(this::addUp);
  }

  private synchronized void addUp() {
    for (Part part = handedIn.poll(); part != null; part = handedIn.poll()) {
      addUp(part.second(), part.tallies());
    }
  }

  private void addUp(int second, Tally[] tallies) {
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
    addUp();
    return List.copyOf(seconds);
  }

  public synchronized Optional<Second> last() {
    return seconds.isEmpty() ? Optional.empty() : Optional.of(seconds.getLast());
  }
}
