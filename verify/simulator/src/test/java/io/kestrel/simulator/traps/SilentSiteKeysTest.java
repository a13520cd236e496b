package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;

import org.junit.jupiter.api.Test;

/** A change of keys that a silent site lacks holds up only its own subscriber's writes. */
class SilentSiteKeysTest {
  private static final int OTHER = 0;

  @Test
  void anotherSubscriberIsWrittenWithItsStoredKeys() {
    tell(s -> besideUnconfirmedKeys(s, () -> s.succeed(s.operator.load(OTHER, A, 0))));
  }

  @Test
  void anotherSubscriberWhoseDeletionEverySiteHasIsAddedAgain() {
    tell(s -> {
      s.succeed(s.operator.delete(OTHER, A));
      besideUnconfirmedKeys(s, () -> s.succeed(s.operator.create(OTHER, A)));
    });
  }

  private static void besideUnconfirmedKeys(Story s, Runnable write) {
    new Card(s, 1).put(0);
    s.run(500);
    s.network.isolate(C);
    s.run(1000);
    Card card = new Card(s, 2).putUnconfirmed(0);
    write.run();
    card.delete();
  }
}
