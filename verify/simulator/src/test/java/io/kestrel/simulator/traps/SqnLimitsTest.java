package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Surcharge;
import io.kestrel.testing.FailsOnlyWith;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs of sequence numbers. */
class SqnLimitsTest {
  private static final long JUMP = 1 << 25;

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

  @Test
  @ExpectedToFail(
      value = "nothing records how far it went: journal/bugs/card-beyond-the-jump.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("the SQNs after the restore")
  void aCardThatWentBeyondTheJumpGetsNoSqnAgain() {
    List<Long> lost = new ArrayList<>();
    tell(s -> {
      Card card = new Card(s, 1).put(JUMP);
      lost.addAll(card.fetch(A, 3));
      card.delete();
    });
    tell(s -> {
      var restore = new Maintenance.RaiseSurcharge(0, Surcharge.NONE.plus(JUMP), false);
      s.succeed(s.operator.call(A, restore));
      Card card = new Card(s, 1).put(0);
      assertThat(card.fetch(A, 3))
          .as("the SQNs after the restore")
          .doesNotContainAnyElementsOf(lost);
      card.delete();
    });
  }

  /** A second telling has the same memory, disks and clock as the first, as an image has. */
  @Test
  @ExpectedToFail(
      value = "a copy that is alone cannot tell: journal/bugs/memory-image-repeats-sqns.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("the copy's SEQ")
  void aLoneMachineThatGoesOnTwiceFromOneImageRepeatsNoSqn() {
    List<Long> first = new ArrayList<>();
    tell(s -> first.add(seqOfALoneSite(s)));
    tell(s -> assertThat(seqOfALoneSite(s)).as("the copy's SEQ").isNotIn(first));
  }

  private static long seqOfALoneSite(Story s) {
    s.network.isolate(A);
    s.run(1000);
    return s.seqFrom(A);
  }

  @Test
  @ExpectedToFail(
      value = "there are more MMEs than INDs: journal/bugs/fifth-mme-spoils-a-held-vector.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("the held vector")
  void aHeldVectorOutlastsFiveOtherMmes() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      long held = card.attach(A).getFirst();
      for (long mme = 10; mme < 15; mme++) {
        card.accepts(card.fetchAs(mme, A, 3).getLast());
      }
      assertThat(card.accepts(held)).as("the held vector").isTrue();
      card.delete();
    });
  }

  @Test
  @ExpectedToFail(
      value = "both halves may be held: journal/bugs/fifth-mme-spoils-a-held-vector.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("the held vector")
  void aHeldVectorOutlastsTwoLostDisks() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      long held = card.attach(A).getFirst();
      for (int loss = 0; loss < 2; loss++) {
        s.wipe(A);
        s.run(3000);
        s.heal();
      }
      card.accepts(card.fetchAs(10, A, 3).getLast());
      assertThat(card.accepts(held)).as("the held vector").isTrue();
      card.delete();
    });
  }

  @Test
  @ExpectedToFail(
      value = "each recovery must pass the ceiling: journal/bugs/idle-card-falls-out-of-range.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("the SEQs of a thousand reboots")
  void aThousandRebootsLeaveAnIdleCardInRange() {
    tell(s -> {
      long before = s.replica(A).epoch();
      s.reboot(C);
      s.run(3000);
      s.heal();
      long seqs = (s.replica(A).epoch() - before) * Tuning.DEFAULT.windowSeqs();
      assertThat(1000 * seqs).as("the SEQs of a thousand reboots").isLessThan(Sqn.DELTA);
    });
  }

  @Test
  @ExpectedToFail(
      value = "no lane may pass the ceiling: journal/bugs/lone-site-runs-out-of-epochs.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("after restart 8")
  void aLoneSiteAuthenticatesAfterAnyNumberOfRestarts() {
    tell(
        1,
        SMALL_LANES,
        s -> {
          Card card = new Card(s, 1).put(0);
          s.run(500);
          s.network.isolate(C);
          for (int restart = 1; restart <= 8; restart++) {
            s.restart(C);
            s.run(1000);
            assertThat(card.fetch(C, 1)).as("after restart %d", restart).isNotEmpty();
          }
          card.delete();
        });
  }
}
