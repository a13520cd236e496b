package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.check.TestSubscribers;
import io.kestrel.protocol.Counter;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Surcharge;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.world.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a waiver or a restore has lost must not bring its SQNs back. */
class LostHistoryTest {
  private static final long JUMP = 1 << 25;

  @Test
  void aSubscriberThatAWaiverLostComesBackAboveItsSqns() {
    tell(s -> {
      Card card = new Card(s, 1);
      List<Long> before = loseByWaiver(s, () -> card.put(5000).fetch(A, 3));
      assertThat(card.isStored()).isFalse();
      long after = card.put(5000).fetch(A, 1).getFirst();
      assertThat(after).isGreaterThan(Collections.max(before));
      assertThat(card.accepts(after)).isTrue();
      card.delete();
    });
  }

  @Test
  void aWaiverCountsThoughItsSiteIsRebuiltBeforeTheOtherHasRecovered() {
    loseACard(
        true,
        s -> {
          s.operator.waive(A, C, shard -> shard.site() != C);
          s.world.runUntil(() -> s.replica(B).waivedSites() != 0, 5 * SECOND);
          assertThat(s.replica(B).waivedSites()).isNotZero();
          s.node(A).kill();
          s.wipe(C);
          s.run(3000);
        });
  }

  @Test
  void twoEmptyDisksCountAsAWaiver() {
    loseACard(false, s -> s.wipe(C));
  }

  @Test
  void anEmptyDiskBesideAnOldImageCountsAsAWaiver() {
    loseACard(true, s -> s.wipe(C));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyCountOnceWhoeverStallsOrRestartsMeanwhile(boolean hasOldImage) {
    loseACard(
        hasOldImage,
        s -> {
          s.wipe(C);
          for (int fault = 0; fault < 8; fault++) {
            s.runUpTo(700);
            NodeHost node = s.node(s.world.random().nextBoolean() ? A : C);
            if (s.world.random().nextBoolean()) {
              node.restart();
            } else {
              node.pause();
              s.runUpTo(1500);
              node.resume();
            }
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoDisksThatAWitnessCatchesOutOfDateWaitForAWaiverEvenAfterRestarts(boolean oneWitness) {
    tell(s -> {
      s.run(500);
      var oldA = s.node(A).copyDisks();
      var oldC = s.node(C).copyDisks();
      s.network.isolate(B);
      s.run(1000);
      Card card = new Card(s, 1);
      List<Long> before = card.put(5000).fetch(A, 3);
      s.run(50);
      s.network.isolate(C);
      s.restore(A, oldA);
      if (oneWitness) {
        s.node(C).losePower();
      }
      s.restore(C, oldC);
      s.run(500);
      s.restart(A);
      s.restart(C);
      s.network.heal();
      s.run(3000);
      s.assertFails(s.query(B));
      assertThat(s.cluster.awaitsItsLostDisk(A)).as("the alarm").isTrue();
      s.waiveAnyLostDisk(A);
      requireLostAndPassed(s, card, before);
    });
  }

  @Test
  void twoOldImagesThatLookLikeAPowerCutRepeatNoSqn() {
    tell(s -> {
      s.run(500);
      var oldA = s.node(A).copyDisks();
      var oldC = s.node(C).copyDisks();
      loseACard(
          s,
          true,
          _ -> {
            s.node(A).losePower();
            s.node(C).losePower();
            s.restore(A, oldA);
            s.restore(C, oldC);
          });
    });
  }

  @Test
  void twoLogsThatAreDamagedAcrossARebootCountAsAWaiver() {
    tell(s -> {
      s.run(500);
      var oldA = s.node(A).copyDisks();
      var oldC = s.node(C).copyDisks();
      s.network.isolate(B);
      s.run(1000);
      Card card = new Card(s, 1);
      List<Long> before = card.put(5000).fetch(A, 3);
      s.node(A).losePower();
      s.node(C).losePower();
      s.restore(A, damagedSince(oldA, s.node(A).copyDisks()));
      s.restore(C, damagedSince(oldC, s.node(C).copyDisks()));
      requireLostAndPassed(s, card, before);
    });
  }

  @Test
  void soDoTwoThatHaveLostTheirEndsAndThatIsReported() {
    tell(s -> {
      s.run(500);
      s.network.isolate(B);
      s.run(1000);
      var oldA = s.node(A).copyDisks();
      var oldC = s.node(C).copyDisks();
      Card card = new Card(s, 1);
      List<Long> before = card.put(5000).fetch(A, 3);
      s.node(A).losePower();
      s.node(C).losePower();
      s.restore(A, withLogOf(oldA, s.node(A).copyDisks()));
      s.restore(C, withLogOf(oldC, s.node(C).copyDisks()));
      requireLostAndPassed(s, card, before);
      assertThat(s.cluster.total("disk_damaged_lately")).isEqualTo(2);

      s.wipe(B);
      s.heal();
      assertThat(s.node(B).status().getFirst().counters())
          .contains(new Counter("replicas_after_loss", 1));
      endSurcharge(s);
      s.run(500);
      assertThat(s.cluster.total("replicas_after_loss")).isZero();
    });
  }

  /** Only the other partition has changed between the images and B's loss. */
  @Test
  void aDiskThatOnePartitionShowsToBeOldIsOldForAll() {
    Story.tellOfOneDisk(
        2,
        s -> {
          int quiet = s.cluster.topology().partitionOf(TestSubscribers.packedImsi(Card.INDEX));
          s.run(8000);
          var oldA = s.node(A).copyDisks();
          var oldC = s.node(C).copyDisks();
          s.succeed(s.operator.call(A, new Maintenance.EndSurcharge(1 - quiet)));
          s.run(500);
          s.network.isolate(B);
          s.run(1000);
          Card card = new Card(s, 1);
          List<Long> before = card.put(5000).fetch(A, 3);
          s.node(A).losePower();
          s.node(C).losePower();
          s.restore(A, oldA);
          s.restore(C, oldC);
          requireLostAndPassed(s, card, before);
          assertThat(s.cluster.total("replicas_after_loss")).isEqualTo(6);
        });
  }

  @Test
  void aWalkThatTwoDisksLostIsNotRepeatedWhileTheyRecover() {
    tell(s -> {
      Card card = new Card(s, 1).put(3 * Sqn.DELTA);
      s.run(500);
      s.network.isolate(B);
      s.run(1000);
      List<Long> sqns = new ArrayList<>(card.resynchronise(A, 1));
      assertThat(sqns).isNotEmpty();
      s.node(C).losePower();
      s.node(A).losePower();
      s.wipe(A);
      s.wipe(C);
      s.network.heal();
      for (int air = 0; air < 1000 && sqns.size() == 1; air++) {
        s.run(5);
        sqns.addAll(card.resynchronise(B, 1));
      }
      assertThat(sqns).hasSize(2).doesNotHaveDuplicates();
      card.delete();
    });
  }

  @Test
  void oneLostDiskOrAPowerCutCountsAsNoWaiver() {
    tell(s -> {
      s.wipe(C);
      s.run(3000);
      s.heal();
      List.of(A, B, C).forEach(s::reboot);
      s.run(3000);
      s.heal();
      assertThat(s.replica(B).epoch()).isLessThan(1024);
    });
  }

  @Test
  void aWalkThatAWaiverLostIsNotRepeated() {
    tell(s -> {
      Card card = new Card(s, 1).put(3 * Sqn.DELTA);
      List<Long> before = loseByWaiver(s, () -> card.resynchronise(A, 1));
      assertThat(card.resynchronise(A, 1)).isNotEmpty().doesNotContainAnyElementsOf(before);
      card.delete();
    });
  }

  @Test
  void eachLifeGivesAReplayedSubscriberOtherSqns() {
    assertThat(inLives(s -> new Card(s, 1).put(5000).fetch(A, 3)))
        .hasSize(36)
        .doesNotHaveDuplicates();
  }

  @Test
  void eachLifeWalksACardWithOtherSqns() {
    assertThat(inLives(s -> new Card(s, 1).put(3 * Sqn.DELTA).resynchronise(A, 1)))
        .hasSize(12)
        .doesNotHaveDuplicates();
  }

  @Test
  void aSubscriberThatComesBackBeforeTheRestoreRisesWithIt() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      s.succeed(
          s.operator.call(A, new Maintenance.RaiseSurcharge(0, Surcharge.NONE.plus(JUMP), true)));
      assertThat(Sqn.seq(card.fetch(A, 1).getFirst())).isBetween(JUMP, JUMP + JUMP / 100);
      card.delete();
    });
  }

  @Test
  void aNewCardAttachesAfterAnyNumberOfRestores() {
    tell(s -> {
      restore(s, 20 * JUMP);
      Card card = new Card(s, 1).put(0);
      List.of(A, B, C).forEach(card::attach);
      assertThat(card.accepts(card.fetch(A, 1).getFirst())).isTrue();
      card.delete();
      endSurcharge(s);
    });
  }

  @Test
  void aNewCardStartsLowOnceTheSurchargeIsEnded() {
    tell(s -> {
      restore(s, 20 * JUMP);
      endSurcharge(s);
      Card card = new Card(s, 1).put(0);
      assertThat(card.accepts(card.fetch(A, 1).getFirst())).isTrue();
      card.delete();
    });
  }

  @Test
  void aLoneSitePassesTheSpareVectorsOfACardBeyondTheJump() {
    tell(s -> {
      restore(s, JUMP);
      Card card = new Card(s, 1).put(0);
      s.run(500);
      s.network.isolate(B);
      s.run(2000);
      card.advance(JUMP + 150_000);
      long sqn = card.resynchronise(B, 1).getFirst();
      assertThat(Sqn.seq(sqn)).isGreaterThan(JUMP + 150_000 + 100);
      assertThat(card.accepts(sqn)).isTrue();
      card.delete();
    });
  }

  /** Each telling is a cluster that was restored once more often than the one before. */
  private static List<Long> inLives(Function<Story, List<Long>> life) {
    List<List<Long>> lives = new ArrayList<>();
    tell(s -> {
      restore(s, lives.size() * JUMP);
      lives.add(life.apply(s));
      new Card(s, 1).delete();
      endSurcharge(s);
    });
    return lives.stream().flatMap(List::stream).toList();
  }

  private static void restore(Story s, long jumps) {
    s.succeed(
        s.operator.call(A, new Maintenance.RaiseSurcharge(0, Surcharge.NONE.plus(jumps), false)));
  }

  /** Every story ends with new SIMs, whose first vectors must pass. */
  private static void endSurcharge(Story s) {
    s.succeed(s.operator.call(A, new Maintenance.EndSurcharge(0)));
  }

  /** A card that only A and C had must come back above its SQNs, however the wait for C ends. */
  private static void loseACard(boolean hasOldImage, Consumer<Story> ending) {
    tell(s -> loseACard(s, hasOldImage, ending));
  }

  private static void loseACard(Story s, boolean hasOldImage, Consumer<Story> ending) {
    s.run(500);
    var disks = hasOldImage ? s.node(A).copyDisks() : List.of(Disk.Copy.EMPTY);
    s.network.isolate(B);
    s.run(1000);
    Card card = new Card(s, 1);
    List<Long> before = card.put(5000).fetch(A, 3);
    s.node(C).losePower();
    s.node(A).losePower();
    s.restore(A, disks);
    s.network.heal();
    s.run(3000);
    ending.accept(s);
    requireLostAndPassed(s, card, before);
  }

  /** The segments are as they were, and what the spool has got since reads as zeros. */
  private static List<Disk.Copy> withLogOf(List<Disk.Copy> old, List<Disk.Copy> now) {
    byte[] spool = now.getFirst().files().get("spool-0000000000");
    byte[] oldSpool = old.getFirst().files().get("spool-0000000000");
    for (int at = 0; at < spool.length; at++) {
      spool[at] = spool[at] == oldSpool[at] ? spool[at] : 0;
    }
    now.getFirst()
        .files()
        .replaceAll((name, bytes) ->
            name.startsWith("log-") ? old.getFirst().files().getOrDefault(name, bytes) : bytes);
    return now;
  }

  /** Flips a bit where each file has first changed. */
  private static List<Disk.Copy> damagedSince(List<Disk.Copy> old, List<Disk.Copy> now) {
    for (int disk = 0; disk < now.size(); disk++) {
      for (var file : old.get(disk).files().entrySet()) {
        byte[] bytes = now.get(disk).files().getOrDefault(file.getKey(), file.getValue());
        int first = Arrays.mismatch(bytes, file.getValue());
        if (first >= 0) {
          bytes[first + Long.BYTES] ^= 1;
        }
      }
    }
    return now;
  }

  private static void requireLostAndPassed(Story s, Card card, List<Long> before) {
    s.heal();
    assertThat(card.isStored()).isFalse();
    long after = card.put(5000).fetch(A, 1).getFirst();
    assertThat(Sqn.seq(after))
        .as("the SEQ after the loss")
        .isBetween(Sqn.seq(Collections.max(before)) + 1, JUMP);
    card.delete();
  }

  /** B misses what happens, C is lost, and A comes back on an older disk. */
  private static List<Long> loseByWaiver(Story s, Supplier<List<Long>> history) {
    s.run(500);
    var old = s.node(A).copyDisks();
    s.network.isolate(B);
    s.run(1000);
    List<Long> issued = history.get();
    assertThat(issued).isNotEmpty();
    s.node(C).kill();
    s.restore(A, old);
    s.network.heal();
    s.run(3000);
    s.operator.waive(A, C, shard -> shard.site() != C);
    s.run(5000);
    s.wipe(C);
    s.heal();
    return issued;
  }
}
