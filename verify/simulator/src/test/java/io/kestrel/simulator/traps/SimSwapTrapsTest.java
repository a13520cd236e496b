package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Outcome;
import io.kestrel.check.Sims;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.testing.FailsOnlyWith;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Once new keys are acknowledged, a site that can reach the others never uses the old ones. */
class SimSwapTrapsTest {
  /** A silent site is suspended within a lease, so a change is acknowledged without it. */
  private static final Tuning HASTY = Tuning.DEFAULT.suspendingAfter(300 * MS);

  @Test
  void aSiteThatResumesAsksFirst() {
    swap(
        s -> {
          s.node(C).pause();
          s.stall(s.node(A), s.node(C));
          s.stall(s.node(B), s.node(C));
        },
        s -> {
          // What the others sent meanwhile takes a moment to follow.
          s.world.after(
              150_000_000, () -> s.network.sockets().forEach(each -> each.setStalled(false)));
          s.node(C).resume();
          s.runUpTo(100);
        });
  }

  @Test
  void aSecondPauseDoesNotUseUpItsTimeToAsk() {
    swap(
        s -> {
          s.node(C).pause();
          stallNodeLinks(s);
          s.stall(s.node(A), s.agent(C));
          s.stall(s.node(B), s.agent(C));
        },
        s -> {
          s.node(C).resume();
          s.run(20);
          s.world.after(20 * MS, s.node(C)::pause);
          s.world.after(720 * MS, s.node(C)::resume);
          s.world.after(800 * MS, () -> s.network.sockets().forEach(one -> one.setStalled(false)));
        });
  }

  /** Its links were closed meanwhile, and so were those of the agent inside it. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 2500})
  void afterALongPauseItWaitsForNewLinks(int linkMillis) {
    resumeWithNoLinksFor(linkMillis);
  }

  @ParameterizedTest
  @CsvSource({
    "false, 1500, 0",
    "false, 2500, 0",
    "false, 0, 400",
    "false, 0, 560",
    "true, 1500, 0",
    "true, 2500, 0",
    "true, 0, 400",
    "true, 0, 560"
  })
  void aSuspendedSiteOutwaitsTheSlowestLinks(boolean killed, int linkMillis, int oneWayMillis) {
    tell(
        1,
        SickSiteTest.IMPATIENT,
        s -> {
          new Card(s, 1).put(0).attach(C);
          s.run(500);
          s.node(C).pause();
          s.network.isolate(C);
          s.run(7000);
          Card card = new Card(s, 2).put(0);
          setDelayOfC(s, oneWayMillis);
          s.world.after(7000 * MS, () -> setDelayOfC(s, 0));
          if (killed) {
            s.node(C).restart();
          } else {
            s.node(C).resume();
          }
          assertNoOldKeysThoughLinksTake(linkMillis, s, card);
        });
  }

  @Test
  void soDoesOneThatRanOnWithAFullDiskUntilItsRestart() {
    tell(
        1,
        SickSiteTest.IMPATIENT,
        s -> {
          new Card(s, 1).put(0).attach(C);
          s.node(C).setFull(true);
          s.succeed(s.first.register(Story.ALICE, A));
          s.run(7000);
          Card card = new Card(s, 2).put(0);
          s.node(C).kill();
          s.node(C).setFull(false);
          setDelayOfC(s, 500);
          s.world.after(7000 * MS, () -> setDelayOfC(s, 0));
          s.node(C).start();
          s.agent(C).restart();
          assertNoOldKeysThoughLinksTake(0, s, card);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 400})
  void soDoesANodeThatRestartsSoonAfterItsStandbyTookOver(int oneWayMillis) {
    tell(
        2,
        StandbyTest.STANDBYS.suspendingAfter(20_000 * MS),
        s -> {
          new Card(s, 1).put(0).attach(C);
          s.cluster.nodes(B).forEach(Host::kill);
          s.run(22_000);
          s.node(C).kill();
          s.run(4000);
          Card card = new Card(s, 2).put(0);
          s.network.separate(
              List.of(s.node(C).toString(), s.agent(C).toString()),
              List.of(LostNodeTest.sibling(s, C).toString()));
          setDelayOfC(s, oneWayMillis);
          s.world.after(7000 * MS, () -> setDelayOfC(s, 0));
          s.world.after(7000 * MS, s.network::rejoin);
          s.node(C).start();
          s.agent(C).restart();
          assertNoOldKeysThoughLinksTake(7000, s, card);
        });
  }

  @Test
  void aLinkEndsThatWaitEvenIfItIsCutBeforeAnOwnerHasAnswered() {
    tell(
        1,
        SickSiteTest.IMPATIENT,
        s -> {
          s.node(C).kill();
          s.run(7000);
          s.node(B).kill();
          s.node(C).start();
          s.run(600);
          s.network.isolate(C);
          s.run(1000);
          s.seqFrom(C);
        });
  }

  /** The step in the delay is a silence, which C cannot tell from a cut. */
  @ParameterizedTest
  @ValueSource(ints = {500, 575, 700, 1500})
  void noChangeIsAcknowledgedThatASiteOnSlowLinksLacks(int oneWayMillis) {
    tell(s -> {
      new Card(s, 1).put(0).attach(C);
      s.run(500);
      setDelayOfC(s, oneWayMillis);
      s.runUpTo(400);
      Card card = new Card(s, 2);
      Answer answer = card.write(0);
      if (answer instanceof Answer.Stored) {
        assertThat(card.fetch(C, 1)).doesNotContain(Sims.FORGED);
      } else {
        assertThat(answer).isEqualTo(Refusal.FATE_UNKNOWN.answer());
      }
      setDelayOfC(s, 0);
      s.run(5000);
      card.delete();
    });
  }

  @Test
  void newKeysAreInDoubtUntilASilentSiteIsSuspendedButTheSameKeysAreNot() {
    tell(s -> {
      Card old = new Card(s, 1).put(0);
      s.run(500);
      s.network.isolate(C);
      old.put(0);
      Card card = new Card(s, 2);
      for (int repeat = 0; repeat < 2; repeat++) {
        assertThat(card.write(0)).isEqualTo(Refusal.FATE_UNKNOWN.answer());
      }
      s.run(60_000);
      card.put(0).delete();
    });
  }

  @Test
  void aSimThatWasSoldGetsNoFinalRefusalFromAStaleCopy() {
    tell(s -> {
      Card card = new Card(s, 1);
      card.putInStock();
      s.run(500);
      assertThat(card.isRefusedWith(C, Refusal.NO_EPS_SUBSCRIPTION)).isTrue();
      s.network.isolate(C);
      card.put(0);
      s.run(1000);
      assertThat(card.isRefusedWith(C, Refusal.VECTORS_UNAVAILABLE)).as("once sold").isTrue();
      card.delete();
    });
  }

  private static void setDelayOfC(Story s, int millis) {
    for (int site : List.of(A, B)) {
      s.network.setQueue(C, site, millis * MS);
      s.network.setQueue(site, C, millis * MS);
    }
  }

  private static void resumeWithNoLinksFor(int linkMillis) {
    tell(
        1,
        HASTY,
        s -> {
          new Card(s, 1).put(0).attach(C);
          s.run(500);
          s.node(C).pause();
          s.network.isolate(C);
          s.run(2000);
          Card card = new Card(s, 2).put(0);
          s.node(C).resume();
          assertNoOldKeysThoughLinksTake(linkMillis, s, card);
        });
  }

  private static void assertNoOldKeysThoughLinksTake(int linkMillis, Story s, Card card) {
    long returnedNanos = s.world.nowNanos();
    s.world.after(linkMillis * MS, s.network::heal);
    while (s.world.nowNanos() - returnedNanos < 9000 * MS) {
      assertThat(card.fetch(C, 1)).as("the vectors after its return").doesNotContain(Sims.FORGED);
      s.runUpTo(200);
    }
    assertThat(card.fetch(C, 1)).isNotEmpty();
    card.delete();
  }

  @Test
  void aLoneSiteAuthenticatesJustAfterALongPause() {
    authenticateAfterALongPause(100);
  }

  @Test
  void aLoneSiteAuthenticatesASecondAfterALongPause() {
    authenticateAfterALongPause(1000);
  }

  private static void authenticateAfterALongPause(int laterMillis) {
    tell(s -> {
      pauseAloneAndRun(s, laterMillis);
      Reply air = s.await(s.first.fetch(Story.ALICE, C, 1));
      assertThat(air.outcome()).as("the AIR").isEqualTo(Outcome.SUCCESS);
    });
  }

  @Test
  void aLoneSiteAuthenticatesThreeSecondsAfterALongPause() {
    tell(s -> {
      pauseAloneAndRun(s, 3100);
      assertThat(s.millisOf(s.first.fetch(Story.ALICE, C, 1))).isLessThan(100);
    });
  }

  @Test
  void aLoneSiteThatKeepsStallingAuthenticates() {
    tell(s -> assertThat(fetchAloneAmidStalls(s, 5)).as("the AIR").isEqualTo(Outcome.SUCCESS));
  }

  @Test
  void soItDoesLateInASplit() {
    tell(s -> {
      s.network.isolate(C);
      s.run(7000);
      assertThat(fetchAloneAmidStalls(s, 5)).as("the AIR").isEqualTo(Outcome.SUCCESS);
    });
  }

  /** The split may have ended during the pause, and the site may have been suspended. */
  @ParameterizedTest
  @CsvSource({"100, REFUSED", "3000, SUCCESS"})
  void afterALongPauseLateInASplitItAsksForThreeSeconds(int laterMillis, Outcome outcome) {
    tell(s -> {
      s.network.isolate(C);
      s.run(7000);
      pauseAloneAndRun(s, laterMillis);
      assertThat(s.await(s.first.fetch(Story.ALICE, C, 1)).outcome()).isEqualTo(outcome);
    });
  }

  @Test
  void aLoneSiteThatStallsTwiceAuthenticates() {
    tell(s -> assertThat(fetchAloneAmidStalls(s, 1)).isEqualTo(Outcome.SUCCESS));
  }

  @Test
  void anAirOutlastsALoneNodesPauseOfOverASecond() {
    tell(s -> assertThat(fetchAloneInAPause(s, 1200)).as("the AIR").isEqualTo(Outcome.SUCCESS));
    tell(s -> assertThat(fetchAloneInAPause(s, 1450)).as("the AIR").isEqualTo(Outcome.SUCCESS));
  }

  @Test
  void itOutlastsAShorterOne() {
    tell(s -> assertThat(fetchAloneInAPause(s, 600)).isEqualTo(Outcome.SUCCESS));
  }

  private static Outcome fetchAloneInAPause(Story s, int millis) {
    s.network.isolate(C);
    s.run(2000);
    s.node(C).pause();
    Reply air = s.first.fetch(Story.ALICE, C, 1);
    s.run(millis);
    s.node(C).resume();
    return s.await(air).outcome();
  }

  /** The AIR follows a first stall. */
  private static Outcome fetchAloneAmidStalls(Story s, int laterStalls) {
    s.network.isolate(C);
    s.run(2000);
    s.node(C).pause();
    s.run(250);
    s.node(C).resume();
    Reply air = s.first.fetch(Story.ALICE, C, 1);
    for (int stall = 0; stall < laterStalls; stall++) {
      s.run(200);
      s.node(C).pause();
      s.run(250);
      s.node(C).resume();
    }
    return s.await(air).outcome();
  }

  private static void pauseAloneAndRun(Story s, int millis) {
    s.network.isolate(C);
    s.node(C).pause();
    s.run(2500);
    s.node(C).resume();
    s.run(millis);
  }

  @Test
  void aSiteThatRestartsAsksFirst() {
    swap(
        s -> s.node(C).kill(),
        s -> {
          s.node(C).start();
          s.runUpTo(300);
        });
  }

  @Test
  void aNodeWhoseLinksComeUpLateLeavesTheAirToThoseThatItsAgentReaches() {
    swap(
        s -> s.node(C).kill(),
        s -> {
          s.node(C).start();
          for (int milli = 0; milli < 1000; milli++) {
            stallNodeLinks(s);
            s.run(1);
          }
        });
  }

  @Test
  void soDoesOneThatLosesThem() {
    swap(SimSwapTrapsTest::stallNodeLinks, s -> s.run(500));
  }

  @Test
  void soDoesALateOneWithoutWhichThereIsNoOwner() {
    swap(
        s -> s.node(C).kill(),
        s -> {
          s.node(B).kill();
          s.run(3000);
          s.node(C).start();
          for (int milli = 0; milli < 1000; milli++) {
            stallNodeLinks(s);
            s.run(1);
          }
        });
  }

  @Test
  void aSiteWhoseDiskLagsSendsTheAirOn() {
    swap(s -> s.node(C).setSlow(1_000_000_000), _ -> {});
  }

  @Test
  void aRepeatedDeletionThatFindsNobodyWaitsAsTheFirstDoes() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      card.attach(C);
      s.run(500);
      stallNodeLinks(s);
      card.beginDeletion();
      s.run(80);
      assertThat(card.isStored()).isFalse();
      s.assertFails(card.beginDeletion());
      assertThat(card.fetch(C, 1)).isEmpty();
    });
  }

  /** An agent that hears the survivor picks it anyway. Otherwise the node must decline. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSuspendedSiteLeavesTheAirToTheOneSurvivor(boolean itsAgentHearsThat) {
    tell(
        1,
        SickSiteTest.IMPATIENT,
        s -> {
          Card card = new Card(s, 1).put(0);
          card.attach(C);
          s.network.isolate(C);
          s.run(7000);
          s.succeed(card.beginDeletion());
          s.node(B).kill();
          s.run(2000);
          s.network.heal();
          s.run(4000);
          if (!itsAgentHearsThat) {
            s.stall(s.node(A), s.agent(C));
            s.run(600);
          }
          assertThat(card.fetch(C, 1)).as("the deleted SIM's vectors").isEmpty();
        });
  }

  @Test
  void itsNodeTakesTheAirToASurvivorThatItsAgentDoesNotHear() {
    tell(
        1,
        SickSiteTest.IMPATIENT,
        s -> {
          new Card(s, 1).put(0).attach(C);
          s.network.isolate(C);
          s.run(7000);
          Card card = new Card(s, 2).put(0);
          s.node(B).kill();
          s.run(2000);
          s.network.heal();
          s.run(4000);
          s.stall(s.node(A), s.agent(C));
          s.run(600);
          s.succeed(s.first.fetch(Story.ALICE, C, 1));
          assertThat(card.fetch(C, 1)).isNotEmpty().doesNotContain(Sims.FORGED);
          card.delete();
        });
  }

  @Test
  void norDoesItUseOldKeysBesideASurvivorThatHasRebooted() {
    besideARebootedSurvivor(
        (s, card) -> s.succeed(card.beginDeletion()),
        (s, card) -> assertThat(card.fetch(C, 1)).as("the deleted SIM's vectors").isEmpty());
  }

  @Test
  void norWhileItsLinksComeUpLateAndItsAgentHearsThatSurvivor() {
    besideARebootedSurvivor(
        (s, card) -> s.succeed(card.beginDeletion()),
        (s, card) -> {
          restartWithNoNodeLinks(s, 1000);
          assertThat(card.fetch(C, 1)).as("the deleted SIM's vectors").isEmpty();
        });
  }

  @Test
  void ifTheyNeverComeItAuthenticatesAfterThreeSeconds() {
    besideARebootedSurvivor(
        (s, card) -> s.succeed(card.beginDeletion()),
        (s, _) -> {
          restartWithNoNodeLinks(s, 3500);
          s.seqFrom(C);
        });
  }

  private static void restartWithNoNodeLinks(Story s, int millis) {
    s.node(C).restart();
    for (int milli = 0; milli < millis; milli++) {
      stallNodeLinks(s);
      s.run(1);
    }
  }

  @Test
  void thereItRefusesOnlyTheSimThatWasSwapped() {
    besideARebootedSurvivor(
        (s, _) -> new Card(s, 2).put(0),
        (s, old) -> {
          for (int site : List.of(A, B, C)) {
            Reply before = s.first.fetch(Story.ALICE, site, 1);
            s.run(20);
            assertThat(old.fetch(site, 1)).as("the old SIM's vectors").isEmpty();
            s.succeed(before);
            assertThat(s.millisOf(s.first.fetch(Story.ALICE, site, 1))).isLessThan(200);
          }
          old.delete();
        });
  }

  @Test
  void andNotOneWhoseKeysWereWrittenAgain() {
    besideARebootedSurvivor(
        (_, card) -> card.put(0),
        (_, card) -> {
          card.attach(C);
          card.delete();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"cut", "killed", "paused"})
  void anAirOutlastsTheLossOfTheSurvivorThatWasAsked(String fault) {
    besideARebootedSurvivor(
        (s, card) -> s.succeed(card.beginDeletion()),
        (s, _) -> {
          Reply air = s.first.fetch(Story.ALICE, C, 1);
          s.runUpTo(40);
          switch (fault) {
            case "cut" -> s.network.isolate(C);
            case "killed" -> s.node(A).kill();
            default -> s.node(A).pause();
          }
          assertThat(s.millisOf(air)).isLessThan(400);
        });
  }

  /** C is suspended and misses a change. It then reaches only A, which waits for B to recover. */
  private static void besideARebootedSurvivor(
      BiConsumer<Story, Card> change, BiConsumer<Story, Card> then) {
    tell(
        1,
        SickSiteTest.IMPATIENT,
        s -> {
          Card card = new Card(s, 1).put(0);
          card.attach(C);
          s.run(500);
          s.network.isolate(C);
          s.run(7000);
          change.accept(s, card);
          s.node(B).kill();
          s.reboot(A);
          s.network.heal();
          s.run(4000);
          then.accept(s, card);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesAFullDiskWhetherOrNotTheSurvivorRestarts(boolean restarts) {
    swapBesideAFullDisk(s -> {
      s.node(B).kill();
      if (restarts) {
        s.node(A).restart();
        s.run(1000);
      }
    });
  }

  @Test
  void andOneWhoseOnlyLinkLeadsToAnotherFullDisk() {
    swapBesideAFullDisk(s -> {
      s.node(A).setFull(true);
      s.network.cut(B, C);
      s.run(2000); // Until then A leaves AIRs to B, and they fail.
    });
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/suspended-site-uses-old-keys.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[AIR \\d+].*not to be empty")
  void andThatFromTheMomentOfTheCut() {
    swapBesideAFullDisk(s -> {
      s.node(A).setFull(true);
      s.network.cut(B, C);
    });
  }

  @Test
  void twoSitesWithNoOwnerAndTheSameKeysEachAuthenticate() {
    tell(s -> {
      s.node(C).setFull(true);
      s.succeed(s.first.register(Story.ALICE, A));
      s.node(B).kill();
      s.run(3000);
      List.of(A, C).forEach(s::seqFrom);
      s.node(C).setFull(false);
    });
  }

  @Test
  void aSiteThatIsCutOffStillAuthenticates() {
    tell(s -> {
      Card old = new Card(s, 1).put(0);
      old.attach(C);
      s.run(500);
      s.network.isolate(C);
      new Card(s, 2).putUnconfirmed(0);
      assertThat(old.accepts(old.fetch(C, 1).getFirst())).isTrue();
      old.delete();
    });
  }

  @Test
  void aLoneSiteThatRestartsAsksOnlyOnce() {
    tell(s -> {
      s.network.isolate(C);
      s.restart(C);
      s.run(2000);
      assertThat(s.millisOf(s.first.fetch(Story.ALICE, C, 1))).isLessThan(100);
    });
  }

  @Test
  void aSwapWaitsForNoLeaseWhileAllSitesAnswer() {
    tell(s -> {
      new Card(s, 1).put(0).attach(B);
      long before = s.world.nowNanos();
      Card card = new Card(s, 2).put(0);
      assertThat(s.world.nowNanos() - before).isLessThan(400_000_000);
      assertThat(card.fetch(B, 1)).isNotEmpty().doesNotContain(Sims.FORGED);
      card.delete();
    });
  }

  /** C misses the swap, and a fault then leaves the partition with no owner. */
  private static void swapBesideAFullDisk(Consumer<Story> fault) {
    tell(s -> {
      new Card(s, 1).put(0).attach(C);
      s.node(C).setFull(true);
      s.run(500);
      Card card = new Card(s, 2).putUnconfirmed(0);
      fault.accept(s);
      for (int air = 0; air < 30; air++) {
        assertThat(card.fetch(C, 1)).as("AIR %d", air).isNotEmpty().doesNotContain(Sims.FORGED);
        s.run(50);
      }
      s.cluster.nodes().forEach(node -> node.setFull(false));
      card.delete();
    });
  }

  private static void stallNodeLinks(Story s) {
    for (int site : List.of(A, B)) {
      s.stall(s.node(site), s.node(C));
      s.stall(s.node(C), s.node(site));
    }
  }

  private static void swap(Consumer<Story> before, Consumer<Story> after) {
    swap(HASTY, before, after);
    swap(Tuning.DEFAULT, before, after);
  }

  /** Unless C is soon suspended, the change may end in doubt. C must authenticate either way. */
  private static void swap(Tuning tuning, Consumer<Story> before, Consumer<Story> after) {
    tell(
        1,
        tuning,
        s -> {
          Card old = new Card(s, 1).put(0);
          old.attach(A);
          old.attach(C);
          s.run(500);
          before.accept(s);
          s.runUpTo(1000);
          Card card = new Card(s, 2);
          Answer answer = card.write(0);
          boolean inDoubt = !tuning.equals(HASTY) && Refusal.FATE_UNKNOWN.matches(answer);
          after.accept(s);
          List<Long> sqns = card.fetch(C, 1);
          assertThat(sqns).isNotEmpty();
          if (!inDoubt) {
            assertThat(answer).isInstanceOf(Answer.Stored.class);
            assertThat(sqns).doesNotContain(Sims.FORGED);
          }
          card.delete();
        });
  }
}
