package io.kestrel.load.workload;

import io.kestrel.load.procedure.Exchange;
import io.kestrel.load.procedure.VectorRequest;

/**
 * What has kept one phone from attaching, in an int that starts as 0.
 *
 * <pre>
 * bits 0-2  the failures that count towards its next five
 *      3-5  the last one's Cause, from 1
 *      6-   how often it has waited for each Timer, in 8 bits each
 * </pre>
 */
public final class Setbacks {
  private static final int FIELD = 0b111;
  private static final int CAUSE_SHIFT = 3;
  private static final int WAITS_SHIFT = 6;
  private static final int MOST_WAITS = 0xff;

  /** Why an attach failed. */
  public enum Cause {
    NONE,
    AIR_REFUSED,
    AIR_UNANSWERED,
    ULR_REFUSED,
    ULR_UNANSWERED;

    static Cause of(Exchange failed) {
      if (failed instanceof VectorRequest) {
        return failed.wasUnanswered() ? AIR_UNANSWERED : AIR_REFUSED;
      }
      return failed.wasUnanswered() ? ULR_UNANSWERED : ULR_REFUSED;
    }
  }

  /** What a phone then waits for (TS 24.301 5.5.1.2.6). */
  public enum Timer {
    /** T3411. */
    OF_10_S(10, "phones wait 10 s"),
    /** T3402. */
    OF_12_MIN(12 * 60, "phones wait 12 min"),
    /** After cause #42, twice the hour between a phone's searches for a network (5.5.1.2.5). */
    OF_2_H(2 * 60 * 60, "phones wait 2 h");

    public final int seconds;

    /** The name under which a report counts such waits. */
    public final String counter;

    Timer(int seconds, String counter) {
      this.seconds = seconds;
      this.counter = counter;
    }
  }

  private Setbacks() {}

  static int inARow(int setbacks) {
    return setbacks & FIELD;
  }

  /** The ordinal of the last cause. */
  static int cause(int setbacks) {
    return setbacks >>> CAUSE_SHIFT & FIELD;
  }

  static int waits(int setbacks, int timer) {
    return setbacks >>> WAITS_SHIFT + Byte.SIZE * timer & MOST_WAITS;
  }

  static int with(int setbacks, int inARow, Cause cause, Timer timer) {
    int wait = waits(setbacks, timer.ordinal()) < MOST_WAITS ? 1 : 0;
    int waits = (setbacks >>> WAITS_SHIFT) + (wait << Byte.SIZE * timer.ordinal());
    return waits << WAITS_SHIFT | cause.ordinal() << CAUSE_SHIFT | inARow;
  }
}
