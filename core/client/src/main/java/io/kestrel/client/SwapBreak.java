package io.kestrel.client;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;

/**
 * A few seconds in which no {@link SimSwap} begins, so that a slow {@link Round} finds no step. It
 * only helps a backup to end: whether a round is whole does not rest on it.
 */
public final class SwapBreak {
  private static final long KEY = Digits.keyOf("a break in swaps");

  /** A reader that keeps asking holds no swap up for longer. */
  private static final long MOST_WAIT_NANOS = 15_000_000_000L;

  private SwapBreak() {}

  /** The break ends by itself, as its announcement lapses. */
  public static void askFor(Arrival now) {
    Announcement.ofClaim(now, KEY).begin();
  }

  static void await(Arrival swap, Runnable begin) {
    NodeClient client = swap.client;
    if (!client.level().atLeast(Level.V8) || swap.ageNanos() > MOST_WAIT_NANOS) {
      begin.run();
      return;
    }
    client.call(
        new Provision.Announce(KEY, true, new Arrival(client, client.nowNanos()).turn(0)),
        client.nowNanos(),
        answer -> {
          if (Refusal.CONFLICT.matches(answer)) {
            client.afterSwapPause(() -> await(swap, begin));
          } else {
            begin.run();
          }
        });
  }
}
