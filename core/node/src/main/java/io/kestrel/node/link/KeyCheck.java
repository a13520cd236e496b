package io.kestrel.node.link;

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

  private final Neighbour asked;
  private Result answer = Result.AWAITED;

  KeyCheck(Neighbour asked) {
    this.asked = asked;
  }

  public Result result() {
    return answer == Result.AWAITED && !asked.contact.isGood() ? Result.OUT_OF_REACH : answer;
  }

  void onAnswer(boolean ended) {
    answer = ended ? Result.KEYS_ENDED : Result.KEYS_STAND;
  }
}
