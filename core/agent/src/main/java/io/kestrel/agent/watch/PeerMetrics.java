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

  /** The cells of each command's successes, so that counting one needs no search. */
  private final long[] successes = new long[Command.values().length * Series.CELLS];

  PeerMetrics(String peer, Consumer<Series> created) {
    this.peer = peer;
    this.created = created;
  }

  /** Counts a finished transaction, whichever side began it. */
  public void record(Command command, Result result, long waitNanos) {
    record(command, result, waitNanos, 1);
  }

  /** Counts several that ended alike. */
  public void record(Command command, Result result, long waitNanos, int count) {
    boolean success = result.code() == Result.SUCCESS.code() && !result.experimental();
    int sum = command.ordinal() * Series.CELLS;
    if (success && successes[sum] != 0) {
      Series.add(successes, sum, waitNanos, count);
      return;
    }
    for (int i = 0; i < series.size(); i++) {
      Series one = series.get(i);
      if (one.counts(command, result)) {
        one.add(waitNanos, count);
        return;
      }
    }
    if (series.size() >= MAX_SERIES && !result.equals(OTHER)) {
      record(command, OTHER, waitNanos, count);
      return;
    }
    Series first =
        success
            ? new Series(peer, command, result, successes, sum)
            : new Series(peer, command, result, new long[Series.CELLS], 0);
    first.add(waitNanos, count);
    series.add(first);
    created.accept(first);
  }
}
