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
 * Checks a record that a number has led to. The number passes to the new SIM of an {@link OpenSwap}
 * while writes still land on the old one, where an earlier look-up may have seen them.
 */
public final class ServiceCheck {
  private ServiceCheck() {}

  /**
   * The answer is {@link Answer.Done} if the service that was read is the present one, CONFLICT if
   * the look-up must be made again, or a transient refusal.
   */
  public static void confirm(NodeClient client, Subscriber read, Consumer<Answer> done) {
    if (read.reservedFor() == Digits.NONE) {
      done.accept(Answer.DONE);
      return;
    }
    var swap = new OpenSwap(client, read.reservedFor(), read.imsi());
    Consumer<Answer> compare =
        present -> {
          if (present instanceof Answer.Found(SubscriberState now)
              && read.hasServiceOf(now.subscriber().becoming(SimStatus.ACTIVE, Digits.NONE))) {
            done.accept(Answer.DONE);
          } else {
            client.after(
                client.timings().roundTripNanos(), () -> done.accept(Refusal.CONFLICT.answer()));
          }
        };
    get(
        client,
        read.reservedFor(),
        done,
        old -> {
          if (old instanceof Answer.Found(SubscriberState state)
              && swap.hasReached(SimStatus.SWAPPING, state)) {
            compare.accept(old);
          } else {
            // The swap has ended, perhaps after another copy.
            get(client, read.imsi(), done, compare);
          }
        });
  }

  private static void get(
      NodeClient client, long imsi, Consumer<Answer> failed, Consumer<Answer> got) {
    client.call(
        new Provision.Get(imsi, true),
        client.nowNanos(),
        answer -> (answer instanceof Answer.Refused ? failed : got).accept(answer));
  }
}
