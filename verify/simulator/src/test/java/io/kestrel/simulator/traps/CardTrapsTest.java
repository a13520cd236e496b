package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.node.Tuning;
import io.kestrel.simulator.cluster.NodeHost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ways to put a card out of step with the sites, or to leave it so. */
class CardTrapsTest {
  private static final long WINDOW = Tuning.DEFAULT.windowSeqs();
  private static final int RECOVERY_EPOCHS = Tuning.DEFAULT.ceilingEpochs() + 1;

  @Test
  void aRebootOnASlowDiskRaisesTheSeqsOnce() {
    tell(s -> {
      long before = s.replica(A).epoch();
      s.node(C).setSlow(2 * SECOND);
      s.reboot(C);
      s.run(40_000);
      s.heal();
      assertThat(s.replica(A).epoch() - before).isEqualTo(RECOVERY_EPOCHS);
    });
  }

  @Test
  void aMoveToASlowDiskRaisesTheSeqsOnce() {
    tell(s -> {
      long before = s.replica(A).epoch();
      s.cluster.markLeaving(s.node(C));
      NodeHost fresh = s.cluster.addNode(C);
      fresh.setSlow(2 * SECOND);
      fresh.start();
      s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
      s.run(60_000);
      s.heal();
      assertThat(s.replica(A).epoch() - before).isEqualTo(RECOVERY_EPOCHS);
    });
  }

  @Test
  void aCardThatIsAheadInsideItsWindowIsRefusedAtOneSiteOnly() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      List.of(A, B, C).forEach(card::attach);
      s.run(1000);
      card.attach(A);
      card.advance(1000);
      card.attach(A);
      s.run(500);
      assertThat(card.accepts(card.fetch(B, 1).getFirst())).isTrue();
      assertThat(card.accepts(card.fetch(C, 1).getFirst())).isTrue();
      card.delete();
    });
  }

  @Test
  void whatALoneSiteLearnsOfACardReachesTheOthersAfterTheSplit() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      List.of(A, B, C).forEach(card::attach);
      s.run(1000);
      card.attach(B);
      s.network.isolate(B);
      s.run(2000);
      card.advance(1000);
      card.attach(B);
      s.heal();
      s.run(1000);
      assertThat(card.accepts(card.fetch(C, 1).getFirst())).isTrue();
      card.delete();
    });
  }

  @Test
  void oneCardFarAheadAtALoneSiteSpendsNoOtherSubscribersSeqs() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      s.seqFrom(B);
      s.run(1000);
      long before = s.seqFrom(B);
      s.network.isolate(B);
      s.run(2000);
      card.advance(10 * WINDOW);
      card.attach(B);
      assertThat(s.seqFrom(B)).isEqualTo(before + 1);
      card.delete();
    });
  }

  @Test
  void noStepOfAWalkSpoilsAHeldVector() {
    tell(s -> {
      Card card = new Card(s, 1).put(3 * Sqn.DELTA);
      List<Long> held = card.attach(A);
      for (int step = 1; step < 8; step++) {
        List<Long> next = card.attach(step % 3);
        assertThat(held).allMatch(card::accepts);
        held = next;
      }
      assertThat(held).as("once the walk has ended").hasSize(2);
      card.delete();
    });
  }

  @Test
  void aNewCardIsServedUnderAnImsiWhoseSeqsAreSpent() {
    tell(s -> {
      new Card(s, 1).put(Sqn.MAX_SEQ);
      Card card = new Card(s, 2).put(0);
      for (int attach = 0; attach < 6; attach++) {
        assertThat(card.fetch(attach % 3, 1)).singleElement().matches(card::accepts);
      }
      card.advance(5 * Sqn.DELTA);
      card.attach(B);
      card.delete();
    });
  }
}
