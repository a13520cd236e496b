package io.kestrel.client;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Turn;

/**
 * A few seconds in which no {@link SimSwap} begins, so that a slow {@link Round} finds no step. It
 * only helps a backup to end: whether a round is whole does not rest on it.
 */
public final class SwapBreak {
  /** A reader that keeps asking holds no swap up for longer. */
  private static final long MOST_WAIT_NANOS = 15_000_000_000L;

  private SwapBreak() {}

  /** The break ends by itself. */
  public static void askFor(Arrival now) {
    var wish =
        new Provision.Announce(
            Provision.Announce.SWAP_BREAK, true, Turn.of(now.nanos, 0, Turn.PERSISTS, now.stamp()));
    for (int site = 0; site < Endpoint.SITES && now.client.level().atLeast(Level.V8); site++) {
      now.client.callSite(site, wish, _ -> {});
    }
  }

  static void await(Arrival swap, Runnable begin) {
    NodeClient client = swap.client;
    if (swap.ageNanos() > MOST_WAIT_NANOS) {
      begin.run();
      return;
    }
    client.call(
        new Provision.Announce(Provision.Announce.SWAP_BREAK, true, Turn.NONE),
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
