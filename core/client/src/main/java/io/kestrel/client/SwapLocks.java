package io.kestrel.client;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.util.function.Consumer;

/**
 * One request's wait for the swaps that hold its SIMs. It goes by the records, so it also meets a
 * {@link FormerSwap}, whose SIMs no partition locks, and ends that itself.
 */
final class SwapLocks {
  private static final long REST_NANOS = 100_000_000;

  /** Enough for a swap whose agent has died. */
  private static final int MOST_RESTS = 80;

  /** Its own caller may still be at work. */
  private static final int RESTS_BETWEEN_TRIES = 20;

  private final NodeClient client;
  private int rests;

  SwapLocks(NodeClient client) {
    this.client = client;
  }

  /**
   * If a swap holds this SIM, the request reads {@code again} after a rest, or fails as SWAPPED.
   */
  void ifFree(Subscriber sim, Runnable free, Runnable again, Consumer<Answer> failed) {
    if (sim.reservedFor() != Digits.NONE) {
      rest(sim.reservedFor(), sim.imsi(), again, failed);
    } else if (sim.status() != SimStatus.SWAPPING) {
      free.run();
    } else {
      client.call(
          Provision.Get.beforeWrite(sim.successor()),
          client.nowNanos(),
          answer -> {
            if (answer instanceof Answer.Refused) {
              failed.accept(answer);
            } else if (answer instanceof Answer.Found(SubscriberState next)
                && next.subscriber().reservedFor() == sim.imsi()) {
              rest(sim.imsi(), sim.successor(), again, failed);
            } else {
              free.run();
            }
          });
    }
  }

  private void rest(long oldImsi, long newImsi, Runnable again, Consumer<Answer> failed) {
    if (++rests > MOST_RESTS) {
      failed.accept(Refusal.SWAPPED.answer());
    } else if (FormerSwap.mayBeOpen(client) && rests % RESTS_BETWEEN_TRIES == 0) {
      new FormerSwap(client, oldImsi, newImsi, again).end();
    } else {
      client.after(REST_NANOS, again);
    }
  }
}
