package io.kestrel.transport.link;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Logs each distinct problem once a minute at most, with a count. Threads may share one. */
public final class Complaints {
  private static final long QUIET_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int MAX_DISTINCT = 1000;

  private static final class Seen {
    long loggedNanos;
    long repeats;
  }

  private final Consumer<String> log;
  private final Map<String, Seen> seen = new HashMap<>();

  public Complaints(Consumer<String> log) {
    this.log = log;
  }

  synchronized void report(String problem, long nowNanos) {
    Seen before = seen.get(problem);
    if (before != null && nowNanos - before.loggedNanos < QUIET_NANOS) {
      before.repeats++;
      return;
    }
    if (before == null && seen.size() >= MAX_DISTINCT) {
      seen.values().removeIf(old -> nowNanos - old.loggedNanos >= QUIET_NANOS);
      if (seen.size() >= MAX_DISTINCT) {
        return;
      }
    }
    Seen fresh = new Seen();
    fresh.loggedNanos = nowNanos;
    seen.put(problem, fresh);
    long repeats = before == null ? 0 : before.repeats;
    log.accept(repeats > 0 ? problem + " (and " + repeats + " more times)" : problem);
  }

  /** The innermost message, which says what happened without the wrappers. */
  static String reason(Throwable failure) {
    Throwable cause = failure.getCause();
    String message = failure.getMessage();
    if (cause != null) {
      return reason(cause);
    }
    return message != null ? message : failure.getClass().getSimpleName();
  }
}
