package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.check.TestSubscribers;
import io.kestrel.client.Round;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.Surcharge;
import io.kestrel.protocol.Timings;
import io.kestrel.state.table.Coverage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A card that has jumped gets no SQN that a restore from the continuous backup could repeat. */
class FarRaiseTest {
  private static final long MILLI = 1_000_000;
  private static final long RESTORE_JUMP = 1 << 25;
  private static final Maintenance.RaiseSurcharge RESTORE =
      new Maintenance.RaiseSurcharge(0, Surcharge.NONE.plus(RESTORE_JUMP), true);

  @Test
  void everyVectorLiesWithinTheJumpOfWhatTheFollowerHas() {
    Story.tell(s -> {
      Card card = new Card(s, 1).put(0);
      var follower = new Follower(s, 1);
      long seq = 0;
      for (int site : List.of(A, B, C)) {
        s.runUpTo(500);
        seq += 8 * RESTORE_JUMP;
        follower.assertCovers(card.put(seq).attach(site));
        card.advance(2 * RESTORE_JUMP);
        follower.assertCovers(card.resynchronise(site, 2));
      }
      follower.running = false;
      card.delete();
    });
  }

  @Test
  void aFollowerWithoutANameThatHasStoppedHoldsACardUpForASecond() {
    Story.tell(s -> {
      Card card = new Card(s, 1).put(0);
      var follower = new Follower(s, 0);
      follower.running = false;
      s.run(1000);
      card.put(2 * RESTORE_JUMP);
      long raisedNanos = s.world.nowNanos();
      assertThat(card.fetch(B, 1)).hasSize(1);
      assertThat(s.world.nowNanos() - raisedNanos).isBetween(500 * MILLI, 1200 * MILLI);
      assertThat(beyondTheBackup(s)).isOne();

      follower.running = true;
      follower.poll();
      s.run(1000);
      assertThat(beyondTheBackup(s)).isZero();
      follower.running = false;
      card.delete();
    });
  }

  @Test
  void aSiteThatHasMissedAFollowersEndDoesNotSayThatItIsEnrolled() {
    Story.tell(s -> {
      var report = new Maintenance.Cover(0, 1, new Follower(s, 1).stop().position);
      s.succeed(s.operator.call(B, report));
      s.network.isolate(B);
      s.run(2000);
      s.succeed(s.operator.call(A, new Maintenance.EndCover(0, 1)));
      s.assertFails(s.operator.call(B, report));
      s.network.heal();
    });
  }

  @Test
  void aHandOverWaitsForThatCard() {
    Story.tell(
        2,
        StandbyTest.STANDBYS,
        s -> {
          Card card = new Card(s, 1).put(0);
          var follower = new Follower(s, 0);
          follower.running = false;
          s.run(3000);
          card.put(2 * RESTORE_JUMP);
          s.node(B).setDrained(true);
          List<Long> held = card.fetchAs(10, B, 1);
          assertThat(s.cluster.total("replicas_handed_over_total"))
              .as("moves before the answer")
              .isZero();
          s.run(2000);
          assertThat(s.cluster.total("replicas_handed_over_total")).isOne();
          assertThat(card.fetchAs(11, B, 1)).hasSize(1).allMatch(card::accepts);
          assertThat(held).as("the held vector").hasSize(1).allMatch(card::accepts);
          s.node(B).setDrained(false);
          card.delete();
        });
  }

  @Test
  void aCardBeyondAStoppedFollowerGetsNoVectorEvenAfterRestarts() {
    Story.tell(s -> {
      Card card = new Card(s, 1).put(0);
      var follower = new Follower(s, 1).stop();
      card.put(2 * RESTORE_JUMP);
      for (int site : List.of(A, B, C)) {
        s.restart(site);
        s.run(10_000);
      }

      assertThat(counter(s, "backup_unheard")).isPositive();
      assertHeldFor(follower, card);
    });
  }

  @Test
  void smallRaisesAddUp() {
    Story.tell(s -> {
      Card card = new Card(s, 1).put(0);
      var follower = new Follower(s, 1).stop();
      for (long seq = 1_000_000; seq < 14_000_000; seq += 1_000_000) {
        assertThat(card.fetch(B, 1)).hasSize(1);
        card.put(seq);
        s.run(1500);
      }

      assertHeldFor(follower, card);
    });
  }

  @Test
  void aLiveFollowerDoesNotSpeakForOneThatHasStopped() {
    Story.tell(s -> {
      Card card = new Card(s, 1).put(0);
      var live = new Follower(s, 1);
      new Follower(s, 2).stop();
      card.put(2 * RESTORE_JUMP);
      s.run(5000);

      assertThat(card.fetch(B, 1)).isEmpty();
      assertThat(counter(s, "backup_age_seconds")).isGreaterThan(4);
      s.succeed(s.operator.call(A, new Maintenance.EndCover(0, 2)));
      live.assertCovers(card.fetch(B, 1));
      live.stop();
      card.delete();
    });
  }

  @Test
  void aRestoreBesideAStoppedFollowerHoldsNobodyUp() {
    Story.tell(s -> {
      Card card = new Card(s, 1).put(0);
      new Follower(s, 1).stop();
      announceRestore(s, 1);
      s.succeed(s.operator.call(A, RESTORE));
      var row =
          new Subscriber(
              TestSubscribers.packedImsi(Card.INDEX),
              Digits.NONE,
              new byte[0],
              0x8000,
              0,
              "default",
              false,
              List.of());
      s.operator.call(A, new Provision.Put(row.withImsData(ImsData.NONE), card.version()));
      s.run(2000);

      assertThat(card.fetch(B, 1)).singleElement().matches(sqn -> Sqn.seq(sqn) > RESTORE_JUMP);
      card.delete();
    });
  }

  @Test
  void aFarRaiseThatEveryFollowerHasHoldsNobodyForALaterSmallOne() {
    Story.tell(s -> {
      Card card = new Card(s, 1).put(0);
      var first = new Follower(s, 1);
      new Follower(s, 2).stop();
      card.put(2 * RESTORE_JUMP);
      s.run(2000);
      first.stop();
      card.put(2 * RESTORE_JUMP + 1000);
      new Follower(s, 2).stop();
      first.assertCovers(card.fetch(B, 1));
      card.delete();
    });
  }

  @Test
  void aRecreationCountsAsARaise() {
    Story.tell(s -> {
      Card card = new Card(s, 1).put(0);
      var follower = new Follower(s, 1).stop();
      assertThat(card.put(Coverage.FAR_SEQS).fetch(B, 1)).hasSize(1);
      card.delete();
      card.put(0);
      s.run(2000);

      assertHeldFor(follower, card);
    });
  }

  @Test
  void aWriteThatIsRepeatedAfterARestoreHoldsNobodyUp() {
    Story.tell(s -> {
      new Follower(s, 1).stop();
      Card card = new Card(s, 1).put(20_000_000);
      announceRestore(s, 1);
      s.succeed(s.operator.call(A, RESTORE));
      card.put(20_000_000);
      s.run(2000);

      assertThat(card.fetch(B, 1)).as("vectors after the repeat").hasSize(1);
      card.delete();
    });
  }

  private static void announceRestore(Story s, int notedBy) {
    s.succeed(s.operator.call(A, new Maintenance.AnnounceSurcharge(0, RESTORE.least(), notedBy)));
  }

  private static void assertHeldFor(Follower stopped, Card card) {
    assertThat(card.fetch(B, 1)).as("vectors of a far card").isEmpty();
    assertThat(beyondTheBackup(stopped.s)).isOne();
    stopped.running = true;
    stopped.poll();
    stopped.s.run(2000);
    stopped.assertCovers(card.fetch(B, 1));
    stopped.stop();
    card.delete();
  }

  private static long beyondTheBackup(Story s) {
    return counter(s, "replicas_beyond_backup");
  }

  private static long counter(Story s, String name) {
    return s.node(B).status().stream()
        .flatMap(shard -> shard.counters().stream())
        .filter(counter -> counter.name().equals(name))
        .mapToLong(counter -> counter.value())
        .sum();
  }

  private static final class Follower {
    private final Story s;
    private final int id;
    private FeedPosition position = FeedPosition.START;
    private long boundSeq;
    private boolean running = true;

    Follower(Story s, int id) {
      this.id = id;
      this.s = s;
      poll();
      s.run(1000);
    }

    Follower stop() {
      running = false;
      s.run(1000);
      return this;
    }

    void assertCovers(List<Long> sqns) {
      assertThat(sqns).isNotEmpty().allMatch(sqn -> Sqn.seq(sqn) < boundSeq + RESTORE_JUMP);
    }

    void poll() {
      if (running) {
        Feed.Read read = Round.reads(List.of(position), false).getFirst();
        s.agent(A)
            .administer((client, done) -> client.call(read, client.nowNanos(), done), this::store);
      }
    }

    private void store(Answer answer) {
      Round round = Round.of(List.of((Feed.Changes) answer), 0, Timings.DEFAULT);
      for (SubscriberState row : round.rows().subscribers()) {
        boundSeq = Math.max(boundSeq, row.subscriber().seq());
      }
      position = round.next().getFirst();
      var report = new Maintenance.BackedUp(List.of(position.index()), 0, id);
      s.agent(A)
          .administer(
              (client, done) -> {
                client
                    .topology()
                    .endpoints()
                    .forEach(shard -> client.callShard(shard, report, _ -> {}));
                if (id != 0) {
                  client.call(new Maintenance.Cover(0, id, position), client.nowNanos(), _ -> {});
                }
                done.accept(Answer.DONE);
              },
              _ -> s.world.after(500 * MILLI, this::poll));
    }
  }
}
