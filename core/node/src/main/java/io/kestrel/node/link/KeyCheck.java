package io.kestrel.node.link;

import java.util.function.BooleanSupplier;

/**
 * A question to a site that has later keys but gives no vectors, as while it recovers: has it seen
 * the end of one subscriber's keys? Leaving it every AIR would stop all the others' too.
 */
public final class KeyCheck {
  /** What is known so far. */
  public enum Result {
    AWAITED,
    KEYS_STAND,
    KEYS_ENDED,
    OUT_OF_REACH
  }

  /** For a SIM of which we have been told unasked. */
  public static final KeyCheck ENDED = new KeyCheck(() -> true, Result.KEYS_ENDED);

  private final BooleanSupplier inReach;
  private Result answer;

  KeyCheck(BooleanSupplier inReach, Result answer) {
    this.inReach = inReach;
    this.answer = answer;
  }

  public Result result() {
    return answer == Result.AWAITED && !inReach.getAsBoolean() ? Result.OUT_OF_REACH : answer;
  }

  void onAnswer(boolean ended) {
    answer = ended ? Result.KEYS_ENDED : Result.KEYS_STAND;
  }
}
