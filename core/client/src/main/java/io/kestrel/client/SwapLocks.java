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
 * One request's wait for the swaps that hold its SIMs. It goes by the records, so it also waits for
 * a swap of release 0.8.1, whose SIMs no partition locks.
 */
final class SwapLocks {
  private static final long REST_NANOS = 100_000_000;

  /** Enough for a swap whose agent has died. */
  private static final int MOST_RESTS = 80;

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
      rest(again, failed);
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
              rest(again, failed);
            } else {
              free.run();
            }
          });
    }
  }

  private void rest(Runnable again, Consumer<Answer> failed) {
    if (++rests > MOST_RESTS) {
      failed.accept(Refusal.SWAPPED.answer());
    } else {
      client.after(REST_NANOS, again);
    }
  }
}
