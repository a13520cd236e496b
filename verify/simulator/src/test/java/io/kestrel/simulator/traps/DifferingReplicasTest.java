package io.kestrel.simulator.traps;

import static io.kestrel.protocol.Likeness.ALL_SITES;
import static io.kestrel.protocol.Likeness.NO_SITE;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.check.TestSubscribers;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.KeptFields;
import io.kestrel.protocol.Likeness;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.WriteDate;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.state.PartitionState;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.testing.FailsOnlyWith;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One replica's memory changes behind the log's back. */
class DifferingReplicasTest {
  private static final long WINDOW = Tuning.DEFAULT.windowSeqs();
  private static final int NEVER = -1;

  @Test
  void aChangedBitIsFoundUnaskedAndOutlastsARestartOfAll() {
    Story.tellThrice(
        1,
        1,
        Tuning.DEFAULT,
        s -> {
          spoilKeys(s, B, ALICE);
          s.run(61_000);
          assertThat(likeness(s).oddSite()).isEqualTo(B);
          s.node(B).kill();
          List.of(A, C).forEach(s::restart);
          s.run(2000);
          assertThat(likeness(s).oddSite()).isEqualTo(B);
          // Its disk never had the change.
          s.restart(B);
          s.run(3000);
          assertThat(likeness(s).differingPairs()).isZero();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {A, B})
  void theOddOneStandsAsideUntilItIsRebuilt(int site) {
    tell(s -> {
      spoilKeys(s, site, ALICE);
      assertThat(compare(s).oddSite()).isEqualTo(site);
      assertThat(s.replica(site).readiness()).isEqualTo(Readiness.ISOLATED);
      assertThat(s.replica(C).owner()).isNotIn(site, NO_SITE);
      assertThat(Sqn.ind(s.succeed(s.first.fetch(ALICE, site, 1)).value()) / 10).isNotEqualTo(site);
      s.succeed(s.first.register(ALICE, site));
      s.assertFails(s.operator.call(A, new Maintenance.Rebuild(0, C)));
      rebuild(s, site);
      s.seqFrom(site);
    });
  }

  /** The standby is copied from the odd state, which the rebuilt log joins on to. */
  @Test
  void aStandbyOfTheOddStateIsNotHandedOverAfterTheRebuild() {
    Story.tellThrice(
        1,
        2,
        StandbyTest.STANDBYS,
        s -> {
          spoilKeys(s, B, ALICE);
          LostNodeTest.sibling(s, B).restart();
          s.run(6000);
          compare(s);
          rebuild(s, B);
          s.node(B).setDrained(true);
          s.run(5000);
          assertThat(s.cluster.total("replicas_handed_over_total")).isOne();
          assertThat(compare(s).differingPairs()).isZero();
          s.node(B).setDrained(false);
        });
  }

  @Test
  void drainedSitesTakeOverFromAnOddOwner() {
    tell(s -> {
      for (int site : List.of(B, C)) {
        s.succeed(s.operator.call(A, new Maintenance.Drain(0, site, true)));
      }
      spoilKeys(s, A, ALICE);
      compare(s);
      assertThat(s.replica(C).owner()).isIn(B, C);
      rebuild(s, A);
    });
  }

  @Test
  void aWriteOnADamagedCopyTakesEffectAtAllSitesOrNone() {
    tell(s -> {
      spoilKeys(s, B, ALICE);
      long imsi = TestSubscribers.packedImsi(ALICE);
      PartitionState damaged = s.cluster.memory(B, 0).orElseThrow();
      Subscriber read = requireNonNull(damaged.eps.records.stored(imsi));
      int version = damaged.subscribers.versionOf(imsi);
      var put =
          new Provision.Put(
              read.withKeys(new byte[0]), version, false, WriteDate.PROMPT.over(read));
      s.assertFails(s.operator.call(A, put));
      s.succeed(s.operator.call(B, put));
      for (int site : List.of(A, B, C)) {
        assertThat(s.cluster.memory(site, 0).orElseThrow().subscribers.versionOf(imsi))
            .isEqualTo(version + 1);
      }
      compare(s);
      rebuild(s, B);
    });
  }

  @Test
  void anOddOneThatAloneCanApplyAnEntryCarriesThePartitionAndGivesNobodyItsState() {
    tell(s -> {
      spoilKeys(s, C, 0);
      compare(s);
      long imsi = TestSubscribers.packedImsi(ALICE);
      Runnable cure = s.cluster.bugs().plant(imsi, _ -> true, 1 << A | 1 << B, true);
      s.await(s.first.register(ALICE, C));
      s.run(5000);
      s.succeed(s.second.register(ALICE, A));
      s.succeed(s.query(B));
      assertThat(s.replica(A).isHalted() && s.replica(B).isHalted()).isTrue();
      cure.run();
      s.restart(A);
      s.run(5000);
      assertThat(compare(s).oddSite()).isEqualTo(C);
      rebuild(s, C);
    });
  }

  @Test
  void twoSitesCanOnlyDiffer() {
    tell(s -> {
      s.node(A).kill();
      s.run(1000);
      spoilKeys(s, B, ALICE);
      Likeness found = compare(s);
      assertThat(found.oddSite()).isEqualTo(NO_SITE);
      assertThat(found.differingPairs()).isEqualTo(1 << A);
      for (int site : List.of(B, C)) {
        assertThat(s.replica(site).readiness()).isEqualTo(Readiness.SERVING);
        s.assertFails(s.operator.call(C, new Maintenance.Rebuild(0, site)));
      }
      s.node(A).start();
      s.run(2000);
      assertThat(compare(s).oddSite()).isEqualTo(B);
      rebuild(s, B);
    });
  }

  @Test
  void aRebuildYieldsToTheLossOfASite() {
    tell(s -> {
      spoilKeys(s, B, 0);
      compare(s);
      s.succeed(s.operator.call(A, new Maintenance.Rebuild(0, B)));
      s.runUpTo(100);
      s.node(C).kill();
      s.run(1500);
      s.succeed(s.first.register(ALICE, A));
      s.node(C).start();
      s.run(6000);
      assertThat(likeness(s).differingPairs()).isZero();
    });
  }

  /** Site c lags, so only the owner and the odd one have the latest changes. */
  @Test
  void aRebuildKeepsWhatTheOddOneHasAcknowledged() {
    tell(s -> {
      spoilKeys(s, B, 0);
      compare(s);
      s.node(C).setSlow(40 * MS);
      s.operator.call(A, new Maintenance.Rebuild(0, B));
      long last = 0;
      for (int step = 0; step < 300; step++) {
        if (step < 100) {
          (step % 2 == 0 ? s.first : s.second).register(1 + step / 2 % 2, A);
        }
        s.run(5);
        assertThat(s.node(B).storedLogs().getFirst().last().index()).isGreaterThanOrEqualTo(last);
        last = s.node(B).storedLogs().getFirst().last().index();
      }
      s.node(C).setSlow(0);
      s.run(3000);
      assertThat(likeness(s).differingPairs()).isZero();
    });
  }

  /** The right offset would reach those SEQs after a few restarts. */
  @Test
  void noSqnOfAWrongOffsetIsIssuedAgain() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      tamper(
          s, B, Card.INDEX, (table, row) -> table.raiseOffset(row, table.offset(row) + 3 * WINDOW));
      List<Long> sqns = new ArrayList<>(card.fetch(B, 3));
      compare(s);
      rebuild(s, B);
      for (int restart = 0; restart < 4; restart++) {
        sqns.addAll(card.fetch(B, 3));
        s.restart(B);
        s.run(1000);
      }
      assertThat(sqns).hasSize(15).isSorted().doesNotHaveDuplicates();
      card.delete();
    });
  }

  @Test
  void norAfterARestartInPlaceOfTheRebuild() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      tamper(
          s, B, Card.INDEX, (table, row) -> table.raiseOffset(row, table.offset(row) + 3 * WINDOW));
      List<Long> sqns = new ArrayList<>(card.fetch(B, 3));
      compare(s);
      s.run(1000);
      for (int restart = 0; restart < 4; restart++) {
        s.restart(B);
        s.run(3000);
        sqns.addAll(card.fetch(B, 3));
      }
      assertThat(sqns).hasSize(15).isSorted().doesNotHaveDuplicates();
      card.delete();
    });
  }

  /** Site A has taken a whole state, so its log cannot fill an empty disk. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOddOneFillsNoLostDiskUnlessTheThirdSiteIsWaived(boolean waives) {
    tell(s -> {
      spoilKeys(s, A, 0);
      compare(s);
      rebuild(s, A);
      spoilKeys(s, A, 0);
      compare(s);
      s.node(B).kill();
      s.wipe(B);
      if (waives) {
        s.node(C).kill();
        s.run(3000);
        s.operator.waive(A, C, shard -> shard.site() != C);
        s.run(5000);
        s.succeed(s.first.register(ALICE, B));
        s.wipe(C);
        s.run(5000);
        assertThat(compare(s).differingPairs()).isZero();
      } else {
        s.reboot(C);
        s.run(8000);
        assertThat(compare(s).oddSite()).isEqualTo(A);
        rebuild(s, A);
      }
    });
  }

  @Test
  void theOddOneClaimsNoNotice() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, B));
      spoilKeys(s, B, 0);
      compare(s);
      s.succeed(s.second.register(ALICE, A));
      s.run(40_000);
      assertThat(s.node(B).status().getFirst().counters())
          .noneMatch(one -> one.name().equals("notices_claimed_total") && one.value() > 0);
      assertThat(s.cluster.total("notices_claimed_total")).isPositive();
      rebuild(s, B);
    });
  }

  /** The lane counts by row, and the rebuild gives this subscriber another. */
  @Test
  void norOneOfARowThatHasMoved() {
    tell(s -> {
      s.cluster.tamper(B, 0, state -> state.subscribers.findOrAdd(TestSubscribers.packedImsi(77)));
      Card card = new Card(s, 1).put(0);
      List<Long> sqns = new ArrayList<>(card.fetch(B, 3));
      compare(s);
      rebuild(s, B);
      sqns.addAll(card.fetch(B, 3));
      assertThat(sqns.stream().map(Sqn::seq)).hasSize(6).isSorted().doesNotHaveDuplicates();
      card.delete();
    });
  }

  @Test
  void aPatchThroughASoundSiteSpreadsNoDamagedField() {
    assertAPatchSpreadsNothing(C);
  }

  @Test
  void norDoesOneThroughTheDamagedSite() {
    assertAPatchSpreadsNothing(B);
  }

  /** Its entry says that the version was current, and another has raised that first. */
  @Test
  void aWriteStillYieldsToTheLossOfItsNumber() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      s.run(500);
      s.operator.call(A, new Provision.Disown(Card.IMSI, 1));
      Reply bar = patchABar(s, B);
      s.assertFails(bar);
      assertThat(cardAt(s, A).barred()).isFalse();
      card.delete();
    });
  }

  @Test
  void aBarThroughASoundSiteHoldsBesideAFlippedVersion() {
    assertAnAcknowledgedBarHolds(C);
  }

  @Test
  void soDoesOneThatTheDamagedSiteAcknowledges() {
    assertAnAcknowledgedBarHolds(B);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/flipped-bit-acknowledges-a-write.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the SQNs across restarts]")
  void aRestartBeforeTheComparisonRepeatsNoSqnOfAWrongOffset() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      tamper(
          s, B, Card.INDEX, (table, row) -> table.raiseOffset(row, table.offset(row) + 3 * WINDOW));
      List<Long> sqns = new ArrayList<>(card.fetch(B, 3));
      for (int restart = 0; restart < 4; restart++) {
        s.restart(B);
        s.run(3000);
        sqns.addAll(card.fetch(B, 3));
      }
      assertThat(sqns).hasSize(15).as("the SQNs across restarts").doesNotHaveDuplicates();
      card.delete();
    });
  }

  /** It loses its disk so long after the suspension, or never. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 1000, 8000, NEVER})
  void theOddStateOutlastsNoSuspensionNorTheLossOfTheLastSoundDisk(int afterMillis) {
    Story.tellOnce(
        1,
        LostNodeTest.QUICK,
        s -> {
          long sound = keysOfTheFirst(s, C);
          makeAOdd(s);
          s.node(C).kill();
          for (int step = 0; step < 2000 && s.replica(A).suspendedSites() == 0; step++) {
            s.run(5);
          }
          assertThat(s.replica(A).suspendedSites()).isEqualTo(1 << C);
          if (afterMillis != NEVER) {
            s.run(afterMillis);
            s.node(B).kill();
            s.wipe(B);
          }
          s.run(8000);
          s.succeed(s.first.register(ALICE, A));
          s.node(C).start();
          s.run(10_000);
          for (int site : List.of(A, B, C)) {
            assertThat(keysOfTheFirst(s, site)).as("the keys at site %d", site).isEqualTo(sound);
          }
          assertThat(compare(s).differingPairs()).isZero();
        });
  }

  @Test
  void theOddOneIsStillTheOddOneAfterAShorterAbsence() {
    Story.tellOnce(
        1,
        Tuning.DEFAULT,
        s -> {
          makeAOdd(s);
          s.node(C).kill();
          s.run(30_000);
          s.node(C).start();
          s.run(5000);
          assertThat(compare(s).oddSite()).isEqualTo(A);
          rebuild(s, A);
        });
  }

  /** The owner's disk has all entries that the odd one has dropped, but not that they committed. */
  @Test
  void aSiteThatReturnsNeedsNoStateOfTheOddOne() {
    tell(s -> {
      spoilKeys(s, B, 0);
      compare(s);
      s.run(3000);
      s.node(A).kill();
      s.run(2000);
      s.node(C).kill();
      s.wipe(C);
      s.run(3000);
      s.node(A).start();
      s.run(8000);
      s.succeed(s.first.register(ALICE, C));
      assertThat(compare(s).oddSite()).isEqualTo(B);
      rebuild(s, B);
    });
  }

  /** Meanwhile no change is stored. */
  @Test
  void aRebuildBesideADeadSiteIsGivenUpIfItCannotEnd() {
    Story.tellOnce(
        1,
        LostNodeTest.QUICK,
        s -> {
          makeAOdd(s);
          // The log would take hours to pass so many walks.
          tamper(s, A, 0, (table, row) -> table.setWalks(row, SubscriberTable.MAX_WALKS));
          s.node(C).kill();
          s.run(17_000);
          s.succeed(s.first.register(ALICE, B));
          assertThat(s.replica(B).suspendedSites()).isEqualTo(1 << C);
          assertThat(s.replica(B).likeness().oddSite()).isEqualTo(A);
          s.restart(A);
        });
  }

  /** The offset breaks after the log has passed the odd state, so the raise needs the odd disk. */
  @Test
  void aRebuildBesideADeadSiteRepeatsNoSqn() {
    Story.tellOnce(
        1,
        LostNodeTest.QUICK,
        s -> {
          Card card = new Card(s, 1).put(0);
          makeAOdd(s);
          tamper(
              s,
              A,
              Card.INDEX,
              (table, row) -> table.raiseOffset(row, table.offset(row) + 3 * WINDOW));
          long wrong = s.cluster.memory(A, 0).orElseThrow().subscribers.offsetOf(Card.IMSI);
          s.node(C).kill();
          s.run(10_000);
          assertThat(s.replica(A).readiness()).isEqualTo(Readiness.SERVING);
          assertThat(s.cluster.memory(B, 0).orElseThrow().subscribers.offsetOf(Card.IMSI))
              .isGreaterThanOrEqualTo(wrong);
          s.node(C).start();
          s.run(10_000);
          assertThat(compare(s).differingPairs()).isZero();
          card.delete();
        });
  }

  private static void assertAPatchSpreadsNothing(int through) {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      int sound = cardAt(s, A).amf();
      tamper(s, B, Card.INDEX, (table, row) -> table.setAmf(row, sound ^ 4));
      s.await(patchABar(s, through));
      s.run(200);
      assertThat(cardAt(s, A).amf()).as("the AMF field at a sound site").isEqualTo(sound);
      mendB(s);
      card.delete();
    });
  }

  private static void assertAnAcknowledgedBarHolds(int through) {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      tamper(s, B, Card.INDEX, (table, row) -> table.raiseVersionTo(row, table.version(row) ^ 4));
      boolean acknowledged = s.await(patchABar(s, through)).succeeded();
      s.run(200);
      assertThat(acknowledged).isTrue();
      for (int site : List.of(A, B, C)) {
        assertThat(cardAt(s, site).barred()).as("the bar at site %d", site).isTrue();
      }
      mendB(s);
      card.delete();
    });
  }

  /** Site A has taken a whole state, so its log cannot fill an empty disk. */
  private static void makeAOdd(Story s) {
    spoilKeys(s, A, 0);
    compare(s);
    rebuild(s, A);
    spoilKeys(s, A, 0);
    assertThat(compare(s).oddSite()).isEqualTo(A);
    s.run(2000);
  }

  /** As the API does, it sends all that this site has but the keys, and names only the bar. */
  private static Reply patchABar(Story s, int site) {
    Subscriber read = cardAt(s, site);
    var barred =
        new Subscriber(
            read.imsi(),
            read.msisdn(),
            new byte[0],
            read.amf(),
            0,
            read.profile(),
            true,
            List.of());
    int version = s.cluster.memory(site, 0).orElseThrow().subscribers.versionOf(Card.IMSI);
    return s.operator.call(
        site,
        new Provision.Put(barred, version, false, WriteDate.PROMPT.over(read))
            .keeping(KeptFields.ALL.alikeIn(barred, read)));
  }

  private static Subscriber cardAt(Story s, int site) {
    return requireNonNull(s.cluster.memory(site, 0).orElseThrow().eps.records.stored(Card.IMSI));
  }

  private static long keysOfTheFirst(Story s, int site) {
    SubscriberTable table = s.cluster.memory(site, 0).orElseThrow().subscribers;
    return table.keysFingerprint(table.find(TestSubscribers.packedImsi(0)));
  }

  private static void mendB(Story s) {
    if (compare(s).oddSite() == B) {
      rebuild(s, B);
    }
  }

  private static void spoilKeys(Story s, int site, int subscriber) {
    tamper(
        s,
        site,
        subscriber,
        (table, row) -> {
          byte[] keys = new byte[32];
          table.readKeys(row, keys);
          keys[s.world.between(0, keys.length - 1)] ^= 4;
          table.setKeys(row, keys);
        });
  }

  private static void tamper(
      Story s, int site, int subscriber, ObjIntConsumer<SubscriberTable> change) {
    long imsi = TestSubscribers.packedImsi(subscriber);
    s.cluster.tamper(
        site, 0, state -> change.accept(state.subscribers, state.subscribers.find(imsi)));
  }

  private static Likeness compare(Story s) {
    s.succeed(s.operator.call(C, new Maintenance.Compare(0)));
    s.run(1000);
    return likeness(s);
  }

  private static void rebuild(Story s, int site) {
    s.succeed(s.operator.call(site, new Maintenance.Rebuild(0, site)));
    s.run(4000);
    assertThat(likeness(s).differingPairs()).isZero();
    assertThat(likeness(s).reportedSites()).isEqualTo(ALL_SITES);
    assertThat(s.replica(site).readiness()).isEqualTo(Readiness.SERVING);
  }

  private static Likeness likeness(Story s) {
    return s.replica(C).likeness();
  }
}
