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
  private final long[][] successes = new long[Command.values().length][];

  PeerMetrics(String peer, Consumer<Series> created) {
    this.peer = peer;
    this.created = created;
  }

  /** Counts a finished transaction, whichever side began it. */
  public void record(Command command, Result result, long waitNanos) {
    record(command, result, waitNanos, 1);
  }

  /** For {@link #addsSuccess}. A caller that keeps them spares each answer two cache misses. */
  public long[] successesOf(Command command) {
    if (successes[command.ordinal()] == null) {
      successes[command.ordinal()] = new long[Series.CELLS];
    }
    return successes[command.ordinal()];
  }

  /** Returns false, with nothing counted, for a failure or while the series is yet to be listed. */
  public static boolean addsSuccess(long[] cells, Result result, long waitNanos, int count) {
    if (result.code() != Result.SUCCESS.code() || result.experimental() || cells[0] == 0) {
      return false;
    }
    Series.add(cells, waitNanos, count);
    return true;
  }

  /** Counts several that ended alike. */
  public void record(Command command, Result result, long waitNanos, int count) {
    if (addsSuccess(successesOf(command), result, waitNanos, count)) {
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
        new Series(
            peer,
            command,
            result,
            result.equals(Result.SUCCESS) ? successesOf(command) : new long[Series.CELLS]);
    first.add(waitNanos, count);
    series.add(first);
    created.accept(first);
  }
}
