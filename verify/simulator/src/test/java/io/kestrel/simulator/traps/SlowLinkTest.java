package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Outcome;
import io.kestrel.testing.FailsOnlyWith;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The owner's links turn slow, too gradually ever to be silent. Delays are for each way. */
class SlowLinkTest {
  @ParameterizedTest
  @ValueSource(ints = {250, 450, 590, 650, 670, 720, 900, 3000})
  void aSiteWithSlowLinksIsNoWorseThanADeadOne(int millis) {
    tell(s -> {
      slowDown(s, List.of(B, C), millis);
      for (int round = 0; round < 10; round++) {
        assertQuickAt(s, List.of(B, C));
        s.succeed(s.first.fetch(ALICE, A, 1));
      }
      setDelay(s, List.of(B, C), 0);
      s.run(15_000);
      assertThat(s.replica(B).owner()).as("the owner afterwards").isEqualTo(A);
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {250, 650, 900})
  void oneSlowLinkIsGoneAround(int millis) {
    tell(s -> {
      long term = s.replica(B).term();
      slowDown(s, List.of(C), millis);
      for (int round = 0; round < 10; round++) {
        assertQuickAt(s, List.of(A, B, C));
      }
      assertThat(s.replica(B).term()).isEqualTo(term);
      setDelay(s, List.of(C), 0);
    });
  }

  /** A new term would take several slow round trips. */
  @ParameterizedTest
  @ValueSource(ints = {190, 220, 270, 450})
  void linksThatAllTurnSlowMoveNothing(int millis) {
    for (int steps : List.of(10, 20, 80)) {
      tell(s -> {
        long term = s.replica(B).term();
        for (int step = 1; step <= steps; step++) {
          setEveryDelay(s, millis * step / steps);
          s.run(100);
        }
        s.run(3000);
        s.succeed(s.first.register(ALICE, B));
        assertThat(s.replica(B).term()).isEqualTo(term);
        setEveryDelay(s, 0);
      });
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 170, 190, 220, 270, 350, 450, 550})
  void anOwnerIsReplacedWhileAllLinksAreSlow(int slowest) {
    tell(s -> {
      for (int millis = 10; millis <= slowest; millis += 10) {
        setEveryDelay(s, millis);
        s.run(100);
      }
      s.node(A).kill();
      s.run(10_000);
      assertThat(s.await(s.first.register(ALICE, B)).succeeded())
          .as("a ULR after the owner's death")
          .isTrue();
      setEveryDelay(s, 0);
    });
  }

  @Test
  void theOnlyLinkIsStillUsed() {
    tell(s -> {
      s.node(B).kill();
      long term = s.replica(C).term();
      slowDown(s, List.of(C), 300);
      for (int site : List.of(A, C)) {
        s.succeed(s.first.register(ALICE, site));
        s.succeed(s.first.fetch(ALICE, site, 1));
      }
      assertThat(s.replica(C).term()).isEqualTo(term);
      setDelay(s, List.of(C), 0);
    });
  }

  @Test
  @ExpectedToFail(
      value = "A link whose round trip is over 1.26 s counts as cut",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the slow site's ULR].*but was: REFUSED")
  void aSiteRegistersWhileItsRoundTripFitsInACall() {
    tell(s -> {
      slowDown(s, List.of(B, C), 670);
      Outcome outcome = s.await(s.first.register(ALICE, A)).outcome();
      setDelay(s, List.of(B, C), 0);
      assertThat(outcome).as("the slow site's ULR").isEqualTo(Outcome.SUCCESS);
    });
  }

  private static void assertQuickAt(Story s, List<Integer> sites) {
    for (int site : sites) {
      assertThat(s.millisOf(s.first.fetch(ALICE, site, 1))).as("an AIR").isLessThan(50);
      assertThat(s.millisOf(s.first.register(ALICE, site))).as("a ULR").isLessThan(200);
    }
    s.runUpTo(200);
  }

  private static void slowDown(Story s, List<Integer> towards, int millis) {
    for (int delay = 0; delay < millis; delay += 10) {
      setDelay(s, towards, delay + 10);
      s.run(50);
    }
    s.run(3000);
  }

  private static void setEveryDelay(Story s, int millis) {
    setDelay(s, List.of(B, C), millis);
    s.network.setQueue(B, C, millis * MS);
    s.network.setQueue(C, B, millis * MS);
  }

  private static void setDelay(Story s, List<Integer> towards, int millis) {
    for (int site : towards) {
      s.network.setQueue(A, site, millis * MS);
      s.network.setQueue(site, A, millis * MS);
    }
  }
}
