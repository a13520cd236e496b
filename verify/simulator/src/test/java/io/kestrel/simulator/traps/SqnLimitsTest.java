package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.node.Tuning;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What stays safe at the limits of sequence numbers (docs/development/limits.md). */
class SqnLimitsTest {
  /** Three whole epochs and four slices, where a real lane has 15 and 512. */
  private static final Tuning SMALL_LANES =
      new Tuning(
          32,
          4,
          Tuning.DEFAULT.retainedEntries(),
          Tuning.DEFAULT.windowEntries(),
          Tuning.DEFAULT.minLogBytes(),
          Tuning.DEFAULT.maxLogBytes(),
          Tuning.DEFAULT.settleNanos(),
          Tuning.DEFAULT.suspendNanos());

  private static void assertSpoiledButAttaches(Card card, long held) {
    assertThat(card.accepts(held)).as("the held vector").isFalse();
    assertThat(card.resynchronise(A, 3)).hasSize(3).doesNotContain(held).allMatch(card::accepts);
  }

  @Test
  void aFifthOtherMmeCostsOneResynchronisation() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      long held = card.attach(A).getFirst();
      for (long mme = 10; mme < 15; mme++) {
        card.accepts(card.fetchAs(mme, A, 3).getLast());
      }
      assertSpoiledButAttaches(card, held);
      card.delete();
    });
  }

  @Test
  void soDoTwoLostDisksIfTheFirstIsLostInASplit() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      s.network.isolate(A);
      s.run(1000);
      long held = card.attach(A).getFirst();
      for (int loss = 0; loss < 2; loss++) {
        s.wipe(A);
        s.heal();
        s.run(3000);
      }
      card.accepts(card.fetchAs(10, A, 3).getLast());
      assertSpoiledButAttaches(card, held);
      card.delete();
    });
  }

  @Test
  void anIdleCardStaysInRangeFor960Reboots() {
    tell(s -> {
      long before = s.replica(A).epoch();
      s.reboot(C);
      s.run(3000);
      s.heal();
      long seqs = (s.replica(A).epoch() - before) * Tuning.DEFAULT.windowSeqs();
      assertThat(960 * seqs).isPositive().isLessThan(Sqn.DELTA);
    });
  }

  @Test
  void aLoneSiteThatRunsOutOfEpochsRefusesUntilALinkReturns() {
    tell(
        1,
        SMALL_LANES,
        s -> {
          Card card = new Card(s, 1).put(0);
          s.run(500);
          s.network.isolate(C);
          List<Long> given = new ArrayList<>();
          for (int restart = 1; restart <= 10; restart++) {
            s.restart(C);
            s.run(1000);
            given.addAll(card.fetch(C, 1));
            assertThat(given).as("after restart %d", restart).hasSize(Math.min(restart, 7));
          }
          s.heal();
          s.run(1000);
          given.addAll(card.fetch(C, 1));
          assertThat(given).hasSize(8).allMatch(card::accepts);
          card.delete();
        });
  }
}
