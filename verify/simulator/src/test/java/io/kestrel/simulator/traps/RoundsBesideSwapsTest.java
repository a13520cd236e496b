package io.kestrel.simulator.traps;

import static io.kestrel.check.TestSubscribers.packedMsisdn;
import static io.kestrel.simulator.traps.LostNumbersTest.all;
import static io.kestrel.simulator.traps.LostNumbersTest.put;
import static io.kestrel.simulator.traps.NumberMovesInASwapTest.stock;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Arrival;
import io.kestrel.client.Round;
import io.kestrel.client.SwapBreak;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.traps.LostNumbersTest.Call;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A reader asks the partitions at different moments, while a number passes along a row of SIMs. */
class RoundsBesideSwapsTest {
  private static final int PARTITIONS = 4;
  private static final int FIRST = 500;
  private static final int LAST = FIRST + 12;

  @Test
  void noWholeRoundLeavesHalfOfASwap() {
    Story.tellOfPartitions(PARTITIONS, Tuning.DEFAULT, s -> new Telling(s).play());
  }

  @Test
  void aBackupEndsBehindSlowLinksWhileRowsChange() {
    Story.tellOfPartitions(
        PARTITIONS,
        Tuning.DEFAULT,
        s -> {
          OpenProvisioningBugsTest.slowDown(s, B);
          var reader = new Telling(s);
          reader.read();
          all(s, A, List.of(put(FIRST, FIRST)));
          long beganNanos = s.world.nowNanos();
          Round round = reader.read();
          assertThat(s.world.nowNanos() - beganNanos).isGreaterThan(Timings.DEFAULT.roundNanos());
          assertThat(round.rows().subscribers()).isNotEmpty();
          assertThat(round.whole()).as("the round is whole").isTrue();
          all(s, A, List.of(LostNumbersTest.delete(FIRST)));
          s.network.setDetour(B, 0);
        });
  }

  @Test
  void itAlsoEndsWhileSwapsFollowEachOther() {
    Story.tellOfPartitions(PARTITIONS, Tuning.DEFAULT, s -> new Telling(s).playBehindSlowLinks());
  }

  private static final class Telling {
    private final Story s;
    private final Map<Long, Subscriber> copy = new HashMap<>();
    private List<FeedPosition> positions = Round.now(PARTITIONS);
    private int holder = FIRST;

    Telling(Story s) {
      this.s = s;
    }

    void play() {
      read();
      List<Call> cards = new ArrayList<>(List.of(put(FIRST, FIRST)));
      IntStream.rangeClosed(FIRST + 1, LAST).forEach(sim -> cards.add(stock(sim)));
      all(s, A, cards);
      swapOn();
      int wholeRounds = 0;
      for (int round = 0; holder < LAST; round++) {
        assertThat(round).as("rounds until every swap has ended").isLessThan(1000);
        if (read().whole()) {
          wholeRounds++;
          checkCopy(FIRST);
        }
      }
      assertThat(wholeRounds).isPositive();
      all(s, B, IntStream.rangeClosed(FIRST, LAST).mapToObj(LostNumbersTest::delete).toList());
    }

    /** Two swaps arrive each second, so that without a break each round would find a step. */
    void playBehindSlowLinks() {
      int swaps = 50;
      read();
      List<Answer> answers = new ArrayList<>();
      List<Integer> sims = IntStream.range(FIRST, FIRST + 2 * swaps).boxed().toList();
      all(s, A, sims.stream().map(sim -> sim % 2 == 0 ? put(sim, sim) : stock(sim)).toList());
      OpenProvisioningBugsTest.slowDown(s, B);
      read();
      for (int each = 0; each < swaps; each++) {
        Call swap = NumberMovesInASwapTest.swap(FIRST + 2 * each);
        s.world.after(each * 500L * MS, () -> s.agent(A).administer(swap, answers::add));
      }
      for (long wholeNanos = s.world.nowNanos(); answers.size() < swaps; ) {
        Round round = read();
        if (round.needsABreak()) {
          s.agent(B)
              .administer(
                  (client, done) -> {
                    SwapBreak.askFor(new Arrival(client, client.nowNanos()));
                    done.accept(Answer.DONE);
                  },
                  _ -> {});
        }
        assertThat(s.world.nowNanos() - wholeNanos)
            .as("the time without a whole round")
            .isLessThan(15_000 * MS);
        if (round.whole()) {
          wholeNanos = s.world.nowNanos();
          IntStream.range(0, swaps).forEach(each -> checkCopy(FIRST + 2 * each));
        }
      }
      assertThat(answers).containsOnly(Answer.DONE);
      s.network.setDetour(B, 0);
      all(s, A, sims.stream().map(LostNumbersTest::delete).toList());
    }

    private void swapOn() {
      s.agent(A)
          .administer(
              NumberMovesInASwapTest.swap(holder),
              answer -> {
                assertThat(answer).isEqualTo(Answer.DONE);
                if (++holder < LAST) {
                  swapOn();
                }
              });
    }

    /** Each read leaves at once or after a delay, which makes about half of the rounds too slow. */
    private Round read() {
      long beganNanos = s.world.nowNanos();
      long delayNanos = s.world.random().nextLong(2 * Timings.DEFAULT.roundNanos());
      var answers = new Feed.Changes[PARTITIONS];
      for (Feed.Read read : Round.reads(positions, true)) {
        Call call = (client, done) -> client.call(read, client.nowNanos(), done);
        s.world.after(
            s.world.random().nextBoolean() ? delayNanos : 0,
            () ->
                s.agent(B).administer(call, got -> answers[read.partition()] = (Feed.Changes) got));
      }
      s.world.runUntil(() -> Stream.of(answers).allMatch(Objects::nonNull), Mme.PATIENT_NANOS);
      Round round = Round.of(List.of(answers), s.world.nowNanos() - beganNanos, Timings.DEFAULT);
      round
          .rows()
          .subscribers()
          .forEach(row -> copy.put(row.subscriber().imsi(), row.subscriber()));
      positions = round.next();
      return round;
    }

    private void checkCopy(int number) {
      assertThat(copy.values())
          .filteredOn(sim -> sim.msisdn() == packedMsisdn(number))
          .extracting(Subscriber::status)
          .as("the SIMs that have the number")
          .isNotEmpty()
          .doesNotHaveDuplicates();
    }
  }
}
