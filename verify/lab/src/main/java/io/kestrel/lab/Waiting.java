package io.kestrel.lab;

import java.io.IOException;
import java.time.Duration;

/** Polls for something that another process brings about. */
public final class Waiting {
  private static final Duration POLL = Duration.ofMillis(50);

  /** What is waited for. It throws if waiting has become pointless. */
  public interface Condition {
    boolean holds() throws IOException;
  }

  private Waiting() {}

  /** Whether the condition came to hold in time. */
  public static boolean within(Duration limit, Condition condition)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.holds()) {
      long waitedNanos = System.nanoTime() - startNanos;
      if (waitedNanos > limit.toNanos()) {
        return false;
      }
      // Quick at first, then gentle, since a poll can cost the servers some work.
      Thread.sleep(POLL.plusNanos(Math.min(waitedNanos / 50, POLL.toNanos() * 10)));
    }
    return true;
  }

  public static void until(String what, Duration limit, Condition condition)
      throws IOException, InterruptedException {
    if (!within(limit, condition)) {
      throw new LabException(
          "waited " + limit.toSeconds() + " s for " + what + "; see the lab's status and logs");
    }
  }
}
