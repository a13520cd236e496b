package io.kestrel.node.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.ToNode;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SendingTimesTest {
  private static final long SECOND = 1_000_000_000L;
  private static final long HOST = 7;

  private final SendingTimes times = new SendingTimes(Timings.DEFAULT);
  private long nowNanos;

  @Test
  void aCounterDatesAnIdByTheLastButOneSampleBelowIt() {
    sample(100, 200, 300, 400, 500, 600);
    assertThat(times.before(HOST, 450)).hasValue(3 * SECOND);
    assertThat(times.before(HOST, 400)).hasValue(2 * SECOND);
    assertThat(times.before(HOST, 250)).as("too few samples").isEmpty();
    assertThat(times.before(HOST + 1, 450)).isEmpty();
  }

  @Test
  void anIdWasSentBeforeTheFirstSampleAboveIt() {
    sample(100, 200, 300, 400, 500, 150);
    assertThat(times.by(HOST, 150, true, nowNanos)).hasValue(2 * SECOND);
    sample(600, 700);
    assertThat(times.by(HOST, 550, true, nowNanos)).as("too few samples").isEmpty();
  }

  @Test
  void aCounterThatStartsAgainIsNotTakenForOldIds() {
    sample(100, 200, 300, 400, 1);
    assertThat(times.by(HOST, 2, true, nowNanos)).isEmpty();
  }

  @Test
  void aQueueThatARelayHeldHidesNoHigherIdsThatKeepComing() {
    sample(100, 200, 300);
    sampleEvery(SECOND / 10, 400, 1, 500, 2, 3, 600, 4);
    assertThat(times.by(HOST, 5, true, nowNanos)).hasValue(SECOND);
    assertThat(times.by(HOST, 5, false, nowNanos)).as("with no relay").isEmpty();

    sampleEvery(SECOND / 5, 5, 6, 7, 8, 9);
    assertThat(times.by(HOST, 10, true, nowNanos)).as("they have stopped").isEmpty();
  }

  @Test
  void aNewCountersIdsDoNotContinueTheOldOnes() {
    sampleEvery(SECOND / 5, 100, 200, 300, 400, 1, 3, 4);
    assertThat(times.by(HOST, 2, true, nowNanos)).isEmpty();
  }

  @Test
  void twoCountersSideBySideDateNothing() {
    sampleEvery(SECOND / 5, 100, 1, 200, 2, 300, 3, 400, 4, 500);
    assertThat(times.by(HOST, 5, true, nowNanos)).isEmpty();
  }

  @Test
  void aCounterMayWrap() {
    sample(Integer.MAX_VALUE - 20, Integer.MAX_VALUE - 10, Integer.MIN_VALUE + 10);
    assertThat(times.before(HOST, Integer.MIN_VALUE + 20)).hasValue(2 * SECOND);
  }

  @Test
  void anOldIdThatComesAgainDoesNotMakeItsSuccessorsYounger() {
    sample(100, 200, 300, 310, 250, 260, 270);
    assertThat(times.before(HOST, 320)).hasValue(3 * SECOND);
  }

  @Test
  void aSecondCounterEndsTheDating() {
    sample(100, 1 << 30, 200, 300, 400, 500);
    assertThat(times.before(HOST, 600)).isEmpty();
  }

  @Test
  void aNewCounterDatesOnceTheOldOneIsForgotten() {
    sample(1 << 30);
    for (int id = 1; id <= 75; id++) {
      sample(id);
    }
    assertThat(times.before(HOST, 100)).hasValue(nowNanos - SECOND);
  }

  @Test
  void randomIdsDateNothing() {
    Random random = new Random(1);
    for (int i = 0; i < 100_000; i++) {
      sample(random.nextInt());
      assertThat(times.before(HOST, random.nextInt())).isEmpty();
      assertThat(times.by(HOST, random.nextInt(), true, nowNanos)).isEmpty();
    }
  }

  @Test
  void aRequestKeyGivesItsIdBack() {
    Random random = new Random(1);
    for (int i = 0; i < 1000; i++) {
      long host = random.nextLong();
      int id = random.nextInt();
      assertThat(Hashes.endToEndId(host, Hashes.requestKey(host, id, ~id))).isEqualTo(id);
    }
  }

  /** One a second. */
  private void sample(int... ids) {
    sampleEvery(SECOND, ids);
  }

  private void sampleEvery(long gapNanos, int... ids) {
    for (int id : ids) {
      nowNanos += gapNanos;
      times.add(new ToNode.Sample(HOST, id, nowNanos), nowNanos);
    }
  }
}
