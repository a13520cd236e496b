package io.kestrel.simulator.traps;

import static io.kestrel.simulator.cluster.Bugs.EVERYWHERE;
import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.TestSubscribers;
import io.kestrel.codec.Level;
import io.kestrel.codec.Release;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.EntryFault;
import io.kestrel.protocol.EntryFault.Stage;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Readiness;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.state.entry.Command;
import io.kestrel.state.table.ShardTables.Spot;
import io.kestrel.testing.FailsOnlyWith;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An entry makes the code throw. No process ends, and its subscriber alone is refused. */
class PoisonTest {
  private static final int BOB = ALICE + 1;
  private static final List<Integer> SITES = List.of(A, B, C);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsSubscriberIsSetAsideAndItsEntryTakesEffectOnceTheFaultIsGone(boolean halfway) {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      Runnable cure = poison(s, ALICE, EVERYWHERE, halfway);
      s.assertFails(s.second.register(ALICE, B));
      awaitSetAside(s, SITES);
      assertOnlyAliceIsRefused(s, SITES);
      assertThat(s.node(B).evidence())
          .singleElement()
          .asString()
          .contains("ULR for " + TestSubscribers.imsi(ALICE), "PlayedBug", "its bytes");

      s.assertFails(s.operator.call(A, resumption(s, false)));
      awaitSetAside(s, SITES);
      assertOnlyAliceIsRefused(s, SITES);

      cure.run();
      s.succeed(s.operator.call(C, resumption(s, false)));
      s.assertRegisteredAt(s.second);
    });
  }

  @Test
  void itsEntryCanBeDiscardedWhileTheFaultLasts() {
    tell(s -> {
      Runnable cure = poison(s, ALICE, EVERYWHERE, true);
      s.assertFails(s.second.register(ALICE, B));
      awaitSetAside(s, SITES);
      s.succeed(s.operator.call(A, resumption(s, true)));
      s.run(100);
      assertThat(s.succeed(s.query(C)).value()).as("the registered MME").isNegative();
      cure.run();
    });
  }

  /** Bob's cancel gets the number that Alice's would have had. */
  @Test
  void aFaultyEntrySendsNoCancelAndTheNextCancelsAnswerCounts() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.succeed(s.second.register(BOB, A));
      Runnable cure = poison(s, ALICE, EVERYWHERE, true);
      s.second.register(ALICE, B);
      awaitSetAside(s, SITES);
      assertThat(s.first.belief(ALICE).serves()).isTrue();
      s.stallTo(s.second, A);
      s.succeed(s.first.register(BOB, B));
      s.run(500);
      assertThat(s.replica(A).noticesOwed()).as("Bob's cancel").isOne();
      s.heal();
      s.run(500);
      assertThat(s.replica(A).noticesOwed()).isZero();
      s.succeed(s.operator.call(A, resumption(s, true)));
      cure.run();
      s.assertServedOnlyBy(s.first);
    });
  }

  /** An entry throws if it ends Alice's hold, and names nobody. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theEndOfAHoldSpendsOneVerdictAtMost(boolean isSetAside) {
    Story.tellOnce(
        1,
        QUICK,
        s -> {
          s.succeed(s.first.register(ALICE, A));
          s.run(75_000);
          s.succeed(s.clients.centre().reportAbsent(ALICE, B));
          Runnable cure = poison(s, ALICE, EVERYWHERE, false);
          if (isSetAside) {
            s.assertFails(s.first.register(ALICE, A));
          }
          List<Runnable> inHolds = SITES.stream().map(site -> poisonAlerts(s, site)).toList();
          s.run(110_000);
          assertThat(s.replica(A).faults())
              .extracting(EntryFault::kind)
              .containsExactly(isSetAside ? "ULR" : "Settle");
          s.succeed(s.first.register(ALICE - 1, A));
          inHolds.forEach(Runnable::run);
          resume(s, cure);
          s.run(90_000);
          assertThat(s.clients.centre().awaited()).isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoSitesDecideBesideADeadOneWhichLaterTakesTheirState(boolean suspended) {
    tell(s -> {
      s.node(C).kill();
      s.run(suspended ? 7000 : 1000);
      Runnable cure = poison(s, ALICE, 1 << A | 1 << B, true);
      s.assertFails(s.second.register(ALICE, B));
      awaitSetAside(s, List.of(A, B));
      assertOnlyAliceIsRefused(s, List.of(A, B));
      s.node(C).start();
      awaitSetAside(s, SITES);
      assertOnlyAliceIsRefused(s, SITES);
      resume(s, cure);
      s.assertRegisteredAt(s.second);
    });
  }

  /** No site gives its word before its checkpoint is written. */
  @Test
  void orIfTheDeadOneRecoversBeforeTheirWords() {
    tell(s -> {
      s.node(C).losePower();
      s.run(1000);
      Runnable cure = poison(s, ALICE, EVERYWHERE, true);
      Runnable inSnapshots = s.cluster.bugs().plantIn(Spot.SNAPSHOT);
      s.assertFails(s.second.register(ALICE, A));
      s.node(C).start();
      await(s, () -> !stages(s, C).isEmpty());
      inSnapshots.run();
      awaitSetAside(s, SITES);
      resume(s, cure);
    });
  }

  @Test
  void evenIfTheEntryIsTheFirstOfANewOwner() {
    tell(s -> {
      s.node(C).kill();
      s.run(1000);
      Runnable cure = poison(s, ALICE, EVERYWHERE, true);
      s.operator.call(A, new Maintenance.Drain(0, A, true));
      s.world.runUntil(() -> s.replica(B).owner() == B, SECOND);
      s.assertFails(s.second.register(ALICE, B));
      awaitSetAside(s, List.of(A, B));
      resume(s, cure);
      s.succeed(s.operator.call(A, new Maintenance.Drain(0, A, false)));
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {1 << A, 1 << B, 1 << A | 1 << B, 1 << B | 1 << C})
  void aSiteThatCanApplyItCarriesThePartitionAndNobodyIsSetAside(int sites) {
    tell(s -> {
      Runnable cure = poison(s, ALICE, sites, true);
      int sound = Integer.numberOfTrailingZeros(~sites);
      s.succeed(s.second.register(ALICE, sound));
      s.succeed(s.second.register(BOB, sound));
      await(s, () -> s.cluster.faultyReplicas().isEmpty() && s.cluster.isServing());
      assertThat(s.cluster.total("entries_failed_total")).isEqualTo(Integer.bitCount(sites));
      cure.run();
      s.assertServedOnlyBy(s.second);
    });
  }

  @Test
  void oneSoundSiteIsEnoughBesideADeadOne() {
    tell(s -> {
      s.node(C).kill();
      s.run(1000);
      Runnable cure = poison(s, ALICE, 1 << A, true);
      s.succeed(s.second.register(ALICE, B));
      await(s, () -> s.cluster.faultyReplicas().isEmpty());
      s.succeed(s.first.register(BOB, B));
      cure.run();
      s.assertServedOnlyBy(s.second);
    });
  }

  /** Site C has been sent the entry, and dies. */
  @ParameterizedTest
  @ValueSource(strings = {"its return", "a release", "a waiver"})
  void aSilentSiteThatMayHaveAppliedItIsAwaitedWhateverItsSuspensionAndTheOrder(String wayOut) {
    tell(s -> {
      Runnable cure = poison(s, ALICE, 1 << A | 1 << B, false);
      s.succeed(s.second.register(ALICE, C));
      s.node(C).kill();
      s.run(8000);
      s.operator.setAside(A, 0, s.replica(A).faults().getFirst().index());
      s.run(3000);
      assertThat(s.replica(A).suspendedSites()).isEqualTo(1 << C);
      for (int site : List.of(A, B)) {
        assertThat(stages(s, site)).containsExactly(Stage.AWAITS_SITES);
        s.succeed(s.first.authenticate(BOB, site, 1));
      }
      switch (wayOut) {
        case "its return" -> s.node(C).start();
        case "a release" -> {
          cure.run();
          s.node(B).restart();
        }
        default -> {
          s.operator.waive(A, C, shard -> shard.site() != C);
          awaitSetAside(s, List.of(A, B));
          s.wipe(C);
          resume(s, cure);
        }
      }
      await(s, () -> s.cluster.faultyReplicas().isEmpty());
      cure.run();
      s.assertServedOnlyBy(s.second);
    });
  }

  @Test
  void soIsTheOwnerThatHasOrderedIt() {
    tell(s -> {
      Runnable cure = poison(s, ALICE, 1 << B | 1 << C, false);
      s.succeed(s.second.register(ALICE, A));
      s.node(A).kill();
      s.run(10_000);
      List.of(B, C)
          .forEach(site -> assertThat(stages(s, site)).containsExactly(Stage.AWAITS_SITES));
      s.node(A).start();
      await(s, () -> s.cluster.faultyReplicas().isEmpty());
      cure.run();
      s.assertServedOnlyBy(s.second);
    });
  }

  /** Site C could apply the entry, and returns at any moment before or after the verdict. */
  @Test
  void aSiteThatNeverHadTheEntryEitherCarriesThePartitionOrNeverAppliesIt() {
    tell(s -> {
      s.network.isolate(C);
      s.run(1000);
      Runnable cure = poison(s, ALICE, 1 << A | 1 << B, true);
      s.second.register(ALICE, B);
      s.runUpTo(600);
      s.network.heal();
      s.run(5000);
      assertThat(s.cluster.isServing()).isTrue();
      assertThat(s.cluster.total("entries_failed_total")).as("halts").isEqualTo(2);
      resume(s, cure);
      s.assertRegisteredAt(s.second);
    });
  }

  @Test
  void aSiteThatReturnsBeforeTheOperatorsOrderIsNotSentTheEntry() {
    tell(s -> {
      s.node(C).kill();
      s.run(1000);
      Runnable cure = poisonDrains(s, 1 << A | 1 << B);
      s.assertFails(s.operator.call(A, new Maintenance.Drain(0, C, true)));
      s.run(2000);
      s.node(C).start();
      s.run(5000);
      assertThat(s.replica(C).drainedSites()).isZero();
      s.operator.setAside(A, 0, s.replica(A).faults().getFirst().index());
      awaitSetAside(s, SITES);
      assertThat(s.cluster.total("entries_failed_total")).as("halts").isEqualTo(2);
      resume(s, cure);
    });
  }

  /** Only the returning site could commit a suspension, and it lies behind the entry. */
  @Test
  void noSiteIsSuspendedWhileTheEntryIsHeldBackFromTheThird() {
    tell(s -> {
      s.node(C).kill();
      s.run(1000);
      Runnable cure = poisonDrains(s, 1 << A | 1 << B);
      s.assertFails(s.operator.call(A, new Maintenance.Drain(0, C, true)));
      s.run(2000);
      s.node(C).start();
      s.run(2000);
      int owner = s.replica(A).owner();
      int follower = owner == A ? B : A;
      s.node(follower).kill();
      s.run(12_000);
      cure.run();
      s.node(follower).start();
      s.restart(owner);
      await(s, () -> s.cluster.faultyReplicas().isEmpty() && s.cluster.isServing());
      s.succeed(s.operator.call(A, new Maintenance.Drain(0, C, false)));
    });
  }

  /** Site B alone has the entry, and can take its word back only if another gets it. */
  @Test
  void aRestartedSiteHoldsTheEntryBackOnlyFromTheSiteThatItMayHaveNamed() {
    tell(s -> {
      s.node(C).kill();
      s.run(1000);
      Runnable cure = poisonDrains(s, EVERYWHERE);
      s.assertFails(s.operator.call(A, new Maintenance.Drain(0, C, false)));
      s.run(1000);
      s.node(A).kill();
      s.node(B).restart();
      s.node(C).start();
      s.run(3000);
      assertThat(stages(s, C)).as("it has not met the entry").isEmpty();
      assertThat(s.replica(B).awaitedSites()).isEqualTo(1 << A);
      cure.run();
      s.wipe(A);
      await(s, () -> s.cluster.faultyReplicas().isEmpty() && s.cluster.isServing());
    });
  }

  /** Site C has given its word, starts without the bug, and races the operator's order. */
  @Test
  void aSiteTakesItsWordBackBeforeItTriesTheEntryAgain() {
    tell(s -> {
      Runnable cure = poisonDrains(s, 1 << A | 1 << B);
      Runnable atC = poisonDrains(s, 1 << C);
      s.assertFails(s.operator.call(A, new Maintenance.Drain(0, B, true)));
      s.run(2000);
      atC.run();
      s.node(C).restart();
      s.runUpTo(400);
      s.operator.setAside(A, 0, s.replica(A).faults().getFirst().index());
      boolean applied = s.world.poll(() -> s.replica(C).drainedSites() != 0, 3 * SECOND);
      await(s, s.cluster::isServing);
      assertThat(stages(s, A)).hasSize(applied ? 0 : 1);
      resume(s, cure);
      s.succeed(s.operator.call(A, new Maintenance.Drain(0, B, false)));
    });
  }

  @Test
  void aWordOutlastsRestartsAndRebootsWithTheBug() {
    tell(s -> {
      Runnable cure = poisonDrains(s, EVERYWHERE);
      s.assertFails(s.operator.call(A, new Maintenance.Drain(0, C, true)));
      s.run(2000);
      s.node(A).restart();
      s.reboot(B);
      s.run(8000);
      s.operator.setAside(C, 0, s.replica(C).faults().getFirst().index());
      awaitSetAside(s, SITES);
      resume(s, cure);
    });
  }

  @Test
  void aVerdictRaisesNoSeq() {
    tell(s -> {
      long epoch = s.replica(A).epoch();
      Runnable cure = poison(s, ALICE, EVERYWHERE, true);
      s.assertFails(s.second.register(ALICE, B));
      awaitSetAside(s, SITES);
      assertThat(s.replica(A).epoch()).isEqualTo(epoch);
      resume(s, cure);
    });
  }

  /** Only the drained site C can apply Alice's ULR. The MME that Bob leaves behind her is away. */
  @Test
  void aVerdictAfterAWaiverLosesNoNeighboursCancel() {
    tell(s -> {
      s.succeed(s.operator.call(A, new Maintenance.Drain(0, C, true)));
      s.succeed(s.second.register(ALICE, C));
      s.succeed(s.first.register(BOB, A));
      s.run(13_000);
      s.stallTo(s.first, A);
      s.stallTo(s.first, B);
      s.stallTo(s.first, C);
      Runnable cure = poison(s, ALICE, 1 << A | 1 << B, false);
      s.clients.mmes().getFirst().register(ALICE, C);
      s.run(5);
      s.second.register(BOB, C);
      s.run(300);
      s.node(C).kill();
      s.run(3000);
      s.operator.waive(A, C, shard -> shard.site() != C);
      awaitSetAside(s, List.of(A, B));
      assertThat(s.replica(A).noticesOwed()).as("Bob's cancel").isOne();
      s.wipe(C);
      resume(s, cure);
    });
  }

  @Test
  void aDrainedSiteThatAloneCanApplyItGivesItsState() {
    tell(s -> {
      s.succeed(s.operator.call(A, new Maintenance.Drain(0, C, true)));
      Runnable cure = poison(s, ALICE, 1 << A | 1 << B, true);
      s.succeed(s.second.register(ALICE, C));
      await(s, () -> s.cluster.faultyReplicas().isEmpty() && s.replica(C).owner() == A);
      cure.run();
      s.assertServedOnlyBy(s.second);
    });
  }

  @Test
  void aKeptWriteThatIsRefusedStaysUntilItsCauseIsGone() {
    tell(s -> {
      var gold = new Profile("gold", 1000, 1000, 0, true, true, 0, Profile.DEFAULT.apns());
      s.succeed(s.operator.call(A, new Provision.PutProfile(0, gold)));
      Card card = new Card(s, 1);
      Runnable cure = s.cluster.bugs().plant(Card.IMSI, _ -> true, EVERYWHERE, true);
      card.beginWrite("gold");
      awaitSetAside(s, SITES);
      s.succeed(s.operator.call(A, new Provision.DeleteProfile(0, "gold")));
      cure.run();
      s.assertFails(s.operator.call(A, resumption(s, false)));
      awaitSetAside(s, SITES);
      s.succeed(s.operator.call(A, new Provision.PutProfile(0, gold)));
      resume(s, cure);
      assertThat(card.isStored()).isTrue();
      card.delete();
    });
  }

  @Test
  void aResynchronisationThatThrowsCanBeDiscarded() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      Runnable cure = s.cluster.bugs().plant(Card.IMSI, _ -> true, EVERYWHERE, true);
      card.advance(1 << 24);
      assertThat(card.resynchronise(A, 1)).isEmpty();
      awaitSetAside(s, SITES);
      s.succeed(s.operator.call(A, resumption(s, true)));
      assertThat(card.fetch(A, 1)).hasSize(1);
      cure.run();
      card.attach(A);
      card.delete();
    });
  }

  @Test
  void whatASiteHasBuiltOnIsNeverSetAside() {
    tell(s -> {
      s.succeed(s.second.register(ALICE, A));
      s.run(300);
      s.succeed(s.first.register(BOB, A));
      s.run(300);
      Runnable cure = s.cluster.bugs().plantInHistory(imsi(ALICE), PoisonTest::isUlr, EVERYWHERE);
      s.cluster.nodes().forEach(Host::restart);
      s.run(3000);
      s.operator.setAside(A, 0, s.replica(A).faults().getFirst().index());
      s.run(3000);
      SITES.forEach(site -> assertThat(stages(s, site)).containsExactly(Stage.AWAITS_STATE));
      cure.run();
      s.node(B).restart();
      await(s, () -> s.cluster.faultyReplicas().isEmpty());
      s.assertServedOnlyBy(s.second);
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartsAtAnyMomentChangeNothing(boolean cured) {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      Runnable cure = poison(s, ALICE, EVERYWHERE, false);
      s.second.register(ALICE, B);
      s.runUpTo(600);
      if (cured) {
        cure.run();
      }
      s.cluster.nodes().forEach(Host::restart);
      s.run(3000);
      if (SITES.stream().anyMatch(site -> stages(s, site).contains(Stage.AWAITS_STATE))) {
        // A site had yet to give its word, and can no longer tell that it never applied the entry.
        s.succeed(s.first.authenticate(BOB, C, 1));
        assertThat(cured).isFalse();
        cure.run();
        s.node(B).restart();
        await(s, () -> s.cluster.faultyReplicas().isEmpty());
      }
      assertThat(stages(s, A)).isEqualTo(stages(s, B)).isEqualTo(stages(s, C));
      s.succeed(s.first.register(BOB, C));
      resume(s, cure);
    });
  }

  @Test
  void aRestartWithoutTheFaultKeepsToTheVerdict() {
    tell(s -> {
      Runnable cure = poison(s, ALICE, EVERYWHERE, false);
      s.second.register(ALICE, B);
      awaitSetAside(s, SITES);
      cure.run();
      s.cluster.nodes().forEach(Host::restart);
      s.run(2000);
      awaitSetAside(s, SITES);
      assertOnlyAliceIsRefused(s, SITES);
      resume(s, cure);
      s.assertRegisteredAt(s.second);
    });
  }

  @Test
  void aFaultThatHitsEveryoneSetsOnlySixteenAsideUnasked() {
    int many = BOB + 18;
    Story.tell(
        1,
        QUICK,
        many,
        s -> {
          List<Runnable> cures =
              IntStream.range(BOB, many).mapToObj(one -> poison(s, one, EVERYWHERE, true)).toList();
          for (int each = BOB; each < many; each++) {
            s.await(s.first.register(each, each % 3));
            s.run(1500);
          }
          assertThat(stages(s, A)).hasSize(17).containsOnlyOnce(Stage.AWAITS_ORDER);
          s.succeed(s.first.authenticate(ALICE, A, 1));
          s.operator.setAside(A, 0, s.replica(A).faults().getLast().index());
          awaitSetAside(s, SITES);
          resume(s, () -> cures.forEach(Runnable::run));
        });
  }

  @Test
  void evidenceOnNoticesIsPassedOverAndAnOperatorsChangeOnlyOnHisOrder() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      Runnable cure =
          s.cluster
              .bugs()
              .plant(Digits.NONE, one -> one instanceof Command.Settle, EVERYWHERE, true);
      s.succeed(s.second.register(ALICE, A));
      await(s, () -> stages(s, C).contains(Stage.SET_ASIDE));
      resume(s, cure);

      cure = poisonDrains(s, EVERYWHERE);
      s.assertFails(s.operator.call(A, new Maintenance.Drain(0, C, true)));
      s.run(2000);
      assertThat(stages(s, A)).containsExactly(Stage.AWAITS_ORDER);
      s.operator.setAside(B, 0, s.replica(A).faults().getFirst().index());
      awaitSetAside(s, SITES);
      assertThat(s.replica(A).drainedSites()).isZero();
      resume(s, cure);
    });
  }

  @Test
  void upkeepThatThrowsRestsAndHaltsOnlyOnce() {
    Story.tellOnce(
        1,
        QUICK,
        s -> {
          s.succeed(s.operator.delete(0, A));
          Runnable cure =
              s.cluster
                  .bugs()
                  .plant(Digits.NONE, Command.ReportDigest.class::isInstance, EVERYWHERE, true);
          s.run(300_000);
          for (int site : SITES) {
            assertThat(stages(s, site)).containsExactly(Stage.SET_ASIDE);
            s.succeed(s.first.register(ALICE, site));
          }
          resume(s, cure);
        });
  }

  /** Bob's entry follows Alice's. Site A owns the partition at first. */
  @ParameterizedTest
  @ValueSource(ints = {1 << B | 1 << C, 1 << A | 1 << B, 1 << A, 1 << B})
  void sitesThatHaltAtDifferentEntriesCarryEachOther(int atAlice) {
    Story.tell(
        1,
        QUICK,
        BOB + 2,
        s -> {
          List<Runnable> cures =
              List.of(poison(s, ALICE, atAlice, true), poison(s, BOB, EVERYWHERE & ~atAlice, true));
          s.first.register(ALICE, A);
          s.first.register(BOB, A);
          s.run(30_000);
          assertThat(s.await(s.first.register(BOB + 1, A)).succeeded())
              .as(() ->
                  SITES.stream().map(site -> s.replica(site).faults()).toList()
                      + s.cluster.describe())
              .isTrue();
          resume(s, () -> cures.forEach(Runnable::run));
        });
  }

  @Test
  void sitesThatHaltedEarlierKeepToTheLaterVerdictOnceTheirFaultIsGone() {
    Story.tell(
        1,
        QUICK,
        BOB + 2,
        s -> {
          List<Runnable> cures =
              List.of(poison(s, ALICE, 1 << B | 1 << C, true), poison(s, BOB, 1 << A, true));
          s.first.register(ALICE, A);
          s.first.register(BOB, A);
          s.world.runUntil(() -> stages(s, A).contains(Stage.SET_ASIDE), 10 * SECOND);
          s.node(A).kill();
          cures.forEach(Runnable::run);
          s.run(1000);
          assertThat(stages(s, B)).containsExactly(Stage.AWAITS_STATE);
          for (int restarts = 0; restarts < 2; restarts++) {
            s.node(B).restart();
            s.node(C).restart();
            s.run(1000);
            awaitSetAside(s, List.of(B, C));
            s.succeed(s.first.register(BOB + 1, B));
          }
          s.node(A).start();
          resume(s, () -> {});
        });
  }

  /** The checkpoint still has the mark of the first halt, which got no verdict. */
  @Test
  void aSecondFaultIsSetAsideAfterARestartHasPassedTheFirst() {
    tell(s -> {
      Runnable first = poisonDrains(s, EVERYWHERE);
      s.assertFails(s.operator.call(A, new Maintenance.Drain(0, C, false)));
      s.run(2000);
      first.run();
      Runnable second = poison(s, ALICE, EVERYWHERE, true);
      s.cluster.nodes().forEach(Host::restart);
      s.heal();
      s.assertFails(s.second.register(ALICE, B));
      awaitSetAside(s, SITES);
      resume(s, second);
    });
  }

  @Test
  void aBugInTheTimeoutOfANoticeSetsNoOtherSubscriberAside() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.stallTo(s.first, A);
      s.succeed(s.second.register(ALICE, A));
      Runnable cure = s.cluster.bugs().plantIn(Spot.TIMEOUT);
      for (int second = 0; second < 20; second++) {
        s.await(s.second.register(BOB, A));
        s.run(1000);
      }
      assertThat(s.await(s.second.register(BOB, A)).succeeded()).as("Bob's ULR").isTrue();
      s.run(30_000);
      assertThat(s.replica(A).faults()).extracting(EntryFault::key).containsExactly(imsi(ALICE));
      resume(s, cure);
    });
  }

  /** The sites write checkpoints, copy standbys, and send their state to an empty disk. */
  @Test
  void aBugInASnapshotEndsNoProcessAndTheWorkGoesOnOnceItIsGone() {
    Story.tellThrice(
        1,
        2,
        StandbyTest.STANDBYS,
        s -> {
          Runnable inEntries = poison(s, ALICE, 1 << C, false);
          Runnable cure = s.cluster.bugs().plantIn(Spot.SNAPSHOT);
          s.cluster.nodes().stream()
              .filter(node -> node.site() == B && !node.equals(s.node(B)))
              .forEach(Host::restart);
          s.succeed(s.first.register(ALICE, A));
          s.run(12_000);
          s.succeed(s.second.register(ALICE, B));
          assertThat(s.replica(C).isHalted()).isTrue();
          assertThat(s.cluster.total("bugs_contained_total")).isBetween(4L, 40L);
          cure.run();
          inEntries.run();
          s.run(6000);
          await(s, () -> s.cluster.faultyReplicas().isEmpty());
          s.cluster.nodes().forEach(Host::restart);
          s.assertRegisteredAt(s.second);
        });
  }

  @Test
  void aBugInAComparisonEndsNoProcess() {
    tell(s -> {
      Runnable cure = s.cluster.bugs().plantIn(Spot.DIGEST);
      s.succeed(s.operator.call(A, new Maintenance.Compare(0)));
      s.run(1000);
      assertThat(s.cluster.total("bugs_contained_total")).isEqualTo(3);
      assertThat(s.replica(A).likeness().reportedSites()).isZero();
      s.succeed(s.first.register(ALICE, A));
      cure.run();
    });
  }

  @Test
  void atTheLastReleasesLevelItAuthenticatesAndARestartWithoutTheFaultGoesOn() {
    Story.tellAt(
        Story.AT_LEVEL_8,
        1,
        Tuning.DEFAULT,
        s -> {
          Runnable cure = poison(s, ALICE, EVERYWHERE, true);
          s.assertFails(s.second.register(ALICE, B));
          s.run(3000);
          for (int site : SITES) {
            assertThat(stages(s, site)).containsExactly(Stage.AWAITS_LEVEL);
            s.succeed(s.first.authenticate(ALICE - 1, site, 1));
            s.assertFails(s.first.fetch(ALICE, site, 1));
          }
          cure.run();
          s.cluster.nodes().forEach(Host::restart);
          s.assertRegisteredAt(s.second);
        });
  }

  @Test
  void finalizingLetsAHaltedPartitionGoOn() {
    Story.tellAt(
        Story.AT_LEVEL_8,
        1,
        Tuning.DEFAULT,
        s -> {
          s.cluster.hosts().forEach(host -> host.install(Release.CURRENT));
          s.cluster.hosts().forEach(Host::restart);
          s.heal();
          Runnable cure = poison(s, ALICE, EVERYWHERE, true);
          s.assertFails(s.second.register(ALICE, B));
          s.run(1000);
          s.agent(A)
              .administer(
                  (client, done) -> {
                    client.raiseLevel(Level.LATEST);
                    done.accept(Answer.DONE);
                  },
                  _ -> {});
          awaitSetAside(s, SITES);
          resume(s, cure);
          s.assertRegisteredAt(s.second);
        });
  }

  /** A call, a reply, an answer or a cancel throws as it is written, on either path. */
  @Test
  void aRequestThatThrowsGetsAnErrorAndKeepsNoPlace() {
    tell(s -> {
      s.cluster.bugs().setMessageChance(0.4);
      for (int i = 0; i < 30; i++) {
        List<Reply> replies =
            List.of(s.first.fetch(ALICE, i % 3, 1), s.first.register(ALICE, A), s.query(i % 3));
        s.run(1400);
        assertThat(replies).allMatch(Reply::hasEnded);
      }
      s.cluster.bugs().setMessageChance(0);
      assertThat(s.cluster.total("bugs_contained_total")).isPositive();
      assertThat(s.cluster.total("entries_failed_total")).isZero();
      s.succeed(s.first.authenticate(ALICE, A, 1));
      s.succeed(s.first.register(ALICE, A));
    });
  }

  @Test
  void aPartitionGoesOnBesideASiteThatDiedBeforeTheEntry() {
    assertBobRegistersBesideADeadSite(false);
  }

  @Test
  @ExpectedToFail(
      value = "journal/proof-before-a-verdict.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[a neighbour's ULR]")
  void andBesideOneThatDiedAfterIt() {
    assertBobRegistersBesideADeadSite(true);
  }

  @Test
  void theEndOfAHoldAlertsItsCentre() {
    assertALaterHoldEnds(false);
  }

  @Test
  @ExpectedToFail(value = "docs/known-issues.md", withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the centres that still wait]")
  void alsoAfterTheEndOfAnotherHoldHasThrown() {
    assertALaterHoldEnds(true);
  }

  private static void assertBobRegistersBesideADeadSite(boolean hadTheEntry) {
    Story.tellOnce(
        1,
        QUICK,
        BOB + 1,
        s -> {
          if (!hadTheEntry) {
            s.node(C).kill();
            s.run(2000);
          }
          Runnable cure = poison(s, ALICE, 1 << A | 1 << B, false);
          s.await(s.second.register(ALICE, hadTheEntry ? C : A));
          s.node(C).kill();
          s.run(20_000);
          assertThat(s.await(s.first.register(BOB, A)).succeeded())
              .as("a neighbour's ULR")
              .isTrue();
          resume(s, cure);
        });
  }

  private static void assertALaterHoldEnds(boolean throwsAtAlice) {
    Story.tellOnce(
        1,
        QUICK,
        BOB + 1,
        s -> {
          s.succeed(s.first.register(ALICE, A));
          s.succeed(s.first.register(BOB, A));
          s.run(75_000);
          s.succeed(s.clients.centre().reportAbsent(ALICE, B));
          List<Runnable> cures =
              throwsAtAlice
                  ? SITES.stream().map(site -> poisonAlerts(s, site)).toList()
                  : List.of();
          s.run(110_000);
          s.succeed(s.clients.centre().reportAbsent(BOB, B));
          s.run(110_000);
          assertThat(s.clients.centre().awaited())
              .as("the centres that still wait")
              .doesNotContainKey(TestSubscribers.msisdn(BOB));
          resume(s, () -> cures.forEach(Runnable::run));
          s.run(90_000);
        });
  }

  private static void tell(Consumer<Story> plot) {
    Story.tell(1, QUICK, BOB + 1, plot);
  }

  private static long imsi(int subscriber) {
    return TestSubscribers.packedImsi(subscriber);
  }

  private static boolean isUlr(Command command) {
    return command.kind().equals("ULR");
  }

  private static Runnable poison(Story s, int subscriber, int sites, boolean halfway) {
    return s.cluster.bugs().plant(imsi(subscriber), PoisonTest::isUlr, sites, halfway);
  }

  private static Runnable poisonDrains(Story s, int sites) {
    return s.cluster.bugs().plant(Digits.NONE, one -> one.kind().equals("DRAIN"), sites, true);
  }

  private static Runnable poisonAlerts(Story s, int site) {
    return s.cluster
        .bugs()
        .plant(
            Digits.NONE,
            one ->
                one instanceof Command.Settle
                    && !s.cluster.memory(site, 0).orElseThrow().notices.of(imsi(ALICE)).isEmpty(),
            1 << site,
            true);
  }

  private static List<Stage> stages(Story s, int site) {
    return s.replica(site).faults().stream().map(EntryFault::stage).toList();
  }

  private static void await(Story s, BooleanSupplier condition) {
    assertThat(s.world.poll(condition, 10 * SECOND)).as(s.cluster::describe).isTrue();
  }

  private static void awaitSetAside(Story s, List<Integer> sites) {
    await(
        s,
        () ->
            sites.stream()
                .allMatch(site ->
                    s.replica(site).readiness() == Readiness.SERVING
                        && stages(s, site).stream()
                            .distinct()
                            .toList()
                            .equals(List.of(Stage.SET_ASIDE))));
    s.run(100);
  }

  private static void assertOnlyAliceIsRefused(Story s, List<Integer> sites) {
    for (int site : sites) {
      s.assertFails(s.first.fetch(ALICE, site, 1));
      s.assertFails(s.first.register(ALICE, site));
      s.assertFails(s.query(site));
      s.succeed(s.first.authenticate(BOB, site, 1));
      s.succeed(s.first.register(BOB, site));
    }
  }

  private static Maintenance.Resume resumption(Story s, boolean discards) {
    return new Maintenance.Resume(0, s.replica(A).faults().getFirst().index(), discards);
  }

  private static void resume(Story s, Runnable cure) {
    cure.run();
    s.heal();
    for (EntryFault fault : s.replica(A).faults()) {
      s.succeed(s.operator.call(A, new Maintenance.Resume(0, fault.index(), false)));
    }
    await(s, () -> s.cluster.faultyReplicas().isEmpty());
  }
}
