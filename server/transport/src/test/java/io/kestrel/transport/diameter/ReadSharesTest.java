package io.kestrel.transport.diameter;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadSharesTest {
  private static final long ENDLESS = 1L << 50;

  /** A third of the silence after which an agent and a node suspect each other. */
  private static final Duration LONGEST_TURN = Duration.ofMillis(66);

  private final ReadShares budget = new ReadShares();
  private final List<Socket> mmes = Stream.generate(() -> new Socket(true)).limit(200).toList();
  private int nanosPerByte = 1;

  @Test
  void oneBusyConnectionAmongManyGetsMegabytesInEachTurn() {
    var relay = new Socket(true);
    for (int turn = 0; turn < 100; turn++) {
      assertThat(mmes).allMatch(mme -> mme.read(500) == 500);
      assertThat(relay.read(ENDLESS)).isGreaterThanOrEqualTo(2 << 20);
      budget.endTurn();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 30})
  void backlogsEverywhereKeepEachTurnShortAtAnySpeed(int nanosPerByte) {
    this.nanosPerByte = nanosPerByte;
    for (int turn = 0; turn < 50; turn++) {
      assertThat(Duration.ofNanos(turn(_ -> ENDLESS) * nanosPerByte)).isLessThan(LONGEST_TURN);
    }
  }

  @Test
  void atTwoHundredMegabytesASecondATurnReadsUnderNine() {
    nanosPerByte = 5;
    for (int turn = 0; turn < 50; turn++) {
      assertThat(turn(_ -> ENDLESS)).isLessThan(9 << 20);
    }
  }

  @Test
  void theySilenceNoConnectionAndHoldUpNoAnswers() {
    var light = new Socket(true);
    var dialled = new Socket(false);
    for (int turn = 0; turn < 500; turn++) {
      assertThat(mmes).allMatch(mme -> mme.read(ENDLESS) > 0);
      assertThat(light.read(500)).isEqualTo(500);
      assertThat(dialled.read(ENDLESS)).isGreaterThanOrEqualTo(2 << 20);
      budget.endTurn();
    }
  }

  /** Even the lightest sends more than an equal share of what can be read. */
  @ParameterizedTest
  @ValueSource(ints = {8, 15, 30})
  void inAFloodMostOfWhatIsReadIsFresh(int nanosPerByte) {
    this.nanosPerByte = nanosPerByte;
    IntToLongFunction sent = mme -> 60_000 - 200 * mme;
    for (int turn = 0; turn < 500; turn++) {
      turn(sent);
    }
    long read = turn(sent);
    long fresh = IntStream.range(0, 200).filter(i -> mmes.get(i).held == 0).mapToLong(sent).sum();
    assertThat(fresh).isGreaterThan(read * 2 / 3);
  }

  @Test
  void whatAStallHasLeftIsReadInAFewTurns() {
    turn(_ -> 200_000);
    for (int turn = 0; turn < 5; turn++) {
      turn(_ -> 4000);
    }
    assertThat(mmes).allMatch(mme -> mme.held == 0);
  }

  @Test
  void aConnectionThatIsEndingIsEmptiedHoweverSlowTheThread() {
    nanosPerByte = 1000;
    for (int turn = 0; turn < 20; turn++) {
      turn(_ -> 50_000);
    }
    mmes.getLast().share.stopGivingWay();
    turn(_ -> 0);
    assertThat(mmes.getLast().held).isZero();
    assertThat(mmes.get(100).held).isPositive();
  }

  /** Each MME sends so many bytes. Returns how many were read. */
  private long turn(IntToLongFunction sent) {
    long read = IntStream.range(0, 200).mapToLong(i -> mmes.get(i).read(sent.applyAsLong(i))).sum();
    budget.endTurn();
    return read;
  }

  private final class Socket {
    private final ReadShares.Share share;
    private long held;

    Socket(boolean accepted) {
      share = budget.newShare(accepted);
    }

    /** Receives so many bytes, and is then read as a connection does it. */
    long read(long received) {
      held += received;
      long before = held;
      boolean more;
      do {
        int room = Math.clamp(share.leftBytes(), ReadShares.LEAST_BYTES, StreamFramer.READ_BYTES);
        int bytes = (int) Math.min(held, room);
        more = bytes == room;
        held -= bytes;
        budget.spend((long) nanosPerByte * bytes);
        share.count(bytes, more);
      } while (more && share.leftBytes() > 0);
      return before - held;
    }
  }
}
