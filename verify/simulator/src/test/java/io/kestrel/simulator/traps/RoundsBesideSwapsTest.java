package io.kestrel.simulator.traps;

import static io.kestrel.check.TestSubscribers.packedMsisdn;
import static io.kestrel.simulator.traps.LostNumbersTest.all;
import static io.kestrel.simulator.traps.LostNumbersTest.put;
import static io.kestrel.simulator.traps.NumberMovesInASwapTest.stock;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Round;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.traps.LostNumbersTest.Call;
import io.kestrel.testing.FailsOnlyWith;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value = "A slow round may hold half of a swap: journal/backup-cut.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the round is whole]")
  void itAlsoEndsWhileEachRoundFindsASwap() {
    Story.tellOfPartitions(
        PARTITIONS,
        Tuning.DEFAULT,
        s -> {
          all(s, A, List.of(put(FIRST, FIRST), stock(FIRST + 1)));
          OpenProvisioningBugsTest.slowDown(s, B);
          var reader = new Telling(s);
          reader.read();
          assertThat(all(s, A, List.of(NumberMovesInASwapTest.swap(FIRST))))
              .containsExactly(Answer.DONE);
          assertThat(reader.read().whole()).as("the round is whole").isTrue();
          all(s, A, List.of(LostNumbersTest.delete(FIRST), LostNumbersTest.delete(FIRST + 1)));
          s.network.setDetour(B, 0);
        });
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
          checkCopy();
        }
      }
      assertThat(wholeRounds).isPositive();
      all(s, B, IntStream.rangeClosed(FIRST, LAST).mapToObj(LostNumbersTest::delete).toList());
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
      for (Feed.Read read : Round.reads(positions)) {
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

    private void checkCopy() {
      assertThat(copy.values())
          .filteredOn(sim -> sim.msisdn() == packedMsisdn(FIRST))
          .extracting(Subscriber::status)
          .as("the SIMs that have the number")
          .isNotEmpty()
          .doesNotHaveDuplicates();
    }
  }
}
