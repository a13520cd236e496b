package io.kestrel.admin.access;

import java.time.Duration;
import java.util.OptionalLong;

/** Counts the requests that had no valid token, and chooses the few that get a line. */
final class FailedLogins {
  static final int LINES_A_MINUTE = 20;
  private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();

  private long total;
  private long totalAtLastLine;
  private long minuteBeganNanos;
  private int lines;

  /** If this one gets a line, gives the number of those since the last line that got none. */
  synchronized OptionalLong add(long nowNanos) {
    if (total++ == 0 || nowNanos - minuteBeganNanos >= MINUTE_NANOS) {
      minuteBeganNanos = nowNanos;
      lines = 0;
    }
    if (lines == LINES_A_MINUTE) {
      return OptionalLong.empty();
    }
    lines++;
    long unlisted = total - totalAtLastLine - 1;
    totalAtLastLine = total;
    return OptionalLong.of(unlisted);
  }

  synchronized long total() {
    return total;
  }
}
