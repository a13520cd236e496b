package io.kestrel.agent.watch;

import java.util.function.Consumer;

/** Log lines about peers, with a limit so that a storm of connections is not a storm of lines. */
public final class EventLog {
  private static final int LINES_PER_PERIOD = 20;
  private static final long PERIOD_NANOS = 10_000_000_000L;

  private final Consumer<String> lines;
  private long periodStartNanos;
  private long count;

  public EventLog(Consumer<String> lines) {
    this.lines = lines;
  }

  public void add(String line) {
    if (++count <= LINES_PER_PERIOD) {
      lines.accept(line);
    }
  }

  public void poll(long nowNanos) {
    if (count > 0 && nowNanos - periodStartNanos < PERIOD_NANOS) {
      return;
    }
    if (count > LINES_PER_PERIOD) {
      lines.accept(count - LINES_PER_PERIOD + " more peer events were not logged");
    }
    periodStartNanos = nowNanos;
    count = 0;
  }
}
