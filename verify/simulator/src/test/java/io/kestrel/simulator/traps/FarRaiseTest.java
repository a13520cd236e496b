package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.client.Round;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.Timings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A card that has jumped gets no SQN that a restore from the continuous backup could repeat. */
class FarRaiseTest {
  private static final long MILLI = 1_000_000;
  private static final long RESTORE_JUMP = 1 << 25;

  @Test
  void everyVectorLiesWithinTheJumpOfWhatTheFollowerHas() {
    Story.tell(s -> {
      Card card = new Card(s, 1).put(0);
      var follower = new Follower(s);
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
  void aFollowerThatHasStoppedHoldsACardUpForASecond() {
    Story.tell(s -> {
      Card card = new Card(s, 1).put(0);
      var follower = new Follower(s);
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

  private static long beyondTheBackup(Story s) {
    return s.node(B).status().stream()
        .flatMap(shard -> shard.counters().stream())
        .filter(counter -> counter.name().equals("replicas_beyond_backup"))
        .mapToLong(counter -> counter.value())
        .sum();
  }

  private static final class Follower {
    private final Story s;
    private FeedPosition position = FeedPosition.START;
    private long boundSeq;
    private boolean running = true;

    Follower(Story s) {
      this.s = s;
      poll();
      s.run(1000);
    }

    void assertCovers(List<Long> sqns) {
      assertThat(sqns).isNotEmpty().allMatch(sqn -> Sqn.seq(sqn) < boundSeq + RESTORE_JUMP);
    }

    void poll() {
      if (running) {
        Feed.Read read = Round.reads(List.of(position)).getFirst();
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
      var report = new Maintenance.BackedUp(List.of(position.index()), 0);
      s.agent(A)
          .administer(
              (client, done) -> {
                client
                    .topology()
                    .endpoints()
                    .forEach(shard -> client.callShard(shard, report, _ -> {}));
                done.accept(Answer.DONE);
              },
              _ -> s.world.after(500 * MILLI, this::poll));
    }
  }
}
