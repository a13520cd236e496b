package io.kestrel.client;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Iccid;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberFilter;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finishes the swaps that were decided in a partition. It gives up at any refusal, since the owner
 * asks again for as long as one is open.
 */
final class AbandonedSwaps {
  private static final SubscriberFilter SWAPPING =
      new SubscriberFilter(
          "",
          List.of(),
          List.of(SimStatus.SWAPPING),
          0,
          Digits.NONE,
          Digits.NONE,
          Iccid.NONE,
          List.of());

  private final NodeClient client;
  private final BitSet searched = new BitSet();

  AbandonedSwaps(NodeClient client) {
    this.client = client;
  }

  void finishIn(int partition) {
    if (!searched.get(partition) && client.level().atLeast(Level.V7)) {
      search(partition, 0);
    }
  }

  private void search(int partition, int row) {
    searched.set(partition, row >= 0);
    if (row < 0) {
      return;
    }
    var search = new Provision.Search(partition, row, Provision.Scan.MAX_ROWS, true, SWAPPING);
    client.call(
        search,
        client.nowNanos(),
        answer -> {
          if (answer instanceof Answer.Matches matches) {
            matches.subscribers().forEach(each -> finish(each.subscriber()));
            search(partition, matches.nextRow());
          } else {
            searched.clear(partition);
          }
        });
  }

  /** One without a reservation may be half of what a restore or an import is still writing. */
  private void finish(Subscriber old) {
    var swap = new OpenSwap(client, old.imsi(), old.successor());
    Consumer<Answer> giveUp = _ -> {};
    swap.read(
        giveUp,
        sims -> {
          if (swap.isReserved(sims.next())) {
            swap.settle(giveUp, () -> {});
          }
        });
  }
}
