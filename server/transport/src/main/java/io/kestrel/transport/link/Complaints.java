package io.kestrel.transport.link;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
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
  private final Set<String> troubled = new HashSet<>();

  public Complaints(Consumer<String> log) {
    this.log = log;
  }

  /** Says that a peer is back, if its trouble was logged. */
  synchronized void withdraw(String peer) {
    if (troubled.remove(peer)) {
      log.accept("Linked with " + peer);
    }
  }

  synchronized void report(String peer, String problem, long nowNanos) {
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
    if (troubled.size() < MAX_DISTINCT) {
      troubled.add(peer);
    }
    long repeats = before == null ? 0 : before.repeats;
    log.accept(repeats > 0 ? problem + " (and " + repeats + " more times)" : problem);
  }

  /** The innermost message, which says what happened without the wrappers. */
  public static String reason(Throwable failure) {
    Throwable cause = failure.getCause();
    String message = failure.getMessage();
    if (cause != null) {
      return reason(cause);
    }
    return message != null ? message : failure.getClass().getSimpleName();
  }
}
