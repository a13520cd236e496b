package io.kestrel.agent.watch;

import io.kestrel.diameter.Command;
import io.kestrel.diameter.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The series of one peer. */
public final class PeerMetrics {
  /** A peer chooses the results of our requests; beyond this many they count as code 0. */
  private static final int MAX_SERIES = 64;

  private static final Result OTHER = Result.base(0);

  private final String peer;
  private final Consumer<Series> created;
  private final List<Series> series = new ArrayList<>();

  PeerMetrics(String peer, Consumer<Series> created) {
    this.peer = peer;
    this.created = created;
  }

  /** Counts a finished transaction, whichever side began it. */
  public void record(Command command, Result result, long waitNanos) {
    for (int i = 0; i < series.size(); i++) {
      Series one = series.get(i);
      if (one.counts(command, result)) {
        one.add(waitNanos);
        return;
      }
    }
    if (series.size() >= MAX_SERIES && !result.equals(OTHER)) {
      record(command, OTHER, waitNanos);
      return;
    }
    Series first = new Series(peer, command, result);
    first.add(waitNanos);
    series.add(first);
    created.accept(first);
  }
}
