package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.simulator.cluster.NodeHost;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
      s.run(1000);
      s.seqFrom(C);
      s.run(500);
      assertThat(s.replica(A).epoch() - before).isOne();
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
  void aLoneSiteAuthenticatesThroughSixtyRestartsAndRecoversAboveThem() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      s.run(500);
      s.network.isolate(C);
      List<Long> sqns = new ArrayList<>();
      for (int restart = 1; restart <= 60; restart++) {
        s.restart(C);
        s.run(1000);
        for (int air = restart % 10 == 0 ? 20 : 1; air > 0; air--) {
          List<Long> more = card.fetch(C, 5);
          assertThat(more).as("after restart %d", restart).hasSize(5);
          sqns.addAll(more);
        }
      }
      if (s.world.random().nextBoolean()) {
        s.wipe(C);
      }
      s.heal();
      s.run(1000);
      sqns.addAll(card.fetch(C, 5));
      s.restart(C);
      s.heal();
      sqns.addAll(card.fetch(C, 5));
      assertThat(sqns).map(Sqn::seq).isSorted().doesNotHaveDuplicates();
      assertThat(sqns).allMatch(card::accepts);
      card.delete();
    });
  }

  @Test
  void aBurstForOneCardIsServedInTheLastEpoch() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      s.run(500);
      s.network.isolate(C);
      for (int restart = 1; restart <= 17; restart++) {
        s.restart(C);
        s.run(1000);
        assertThat(card.fetchAtOnce(C, 200, 5)).as("after restart %d", restart).isEqualTo(200);
      }
      card.delete();
    });
  }

  @Test
  void aLoneSiteShowsHowNearItIsToTheCeiling() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      s.run(500);
      s.network.isolate(B);
      s.run(2000);
      card.advance(13 * WINDOW + WINDOW / 2);
      card.attach(B);
      ReplicaStatus lone = s.replica(B);
      assertThat(lone.ceiling() - lone.epoch()).isEqualTo(ReplicaStatus.RESTART_EPOCHS);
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

  @ParameterizedTest
  @CsvSource({"0, 250", "0, 450", "0, 1000", "1, 250", "1, 450", "1, 1000"})
  void aShortPauseOfItsNodeCostsNoStepOfAWalk(int site, int pauseMillis) {
    tell(s -> {
      Card card = new Card(s, 1).put(3 * Sqn.DELTA);
      s.run(500);
      s.node(site).pause();
      s.agent(site).pause();
      s.run(pauseMillis);
      s.node(site).resume();
      s.agent(site).resume();
      s.run(2);
      List<Long> step = card.resynchronise(site, 1);
      s.run(500);
      card.delete();
      assertThat(step).as("the step").isNotEmpty();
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
