package io.kestrel.transport.diameter;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadBudgetTest {
  private static final int ENDLESS = Integer.MAX_VALUE;

  private final ReadBudget budget = new ReadBudget();
  private int nanosPerByte = 1;

  @Test
  void oneBusyConnectionAmongManyGetsMegabytesInEachTurn() {
    for (int turn = 0; turn < 3; turn++) {
      for (int quiet = 0; quiet < 200; quiet++) {
        assertThat(read(true, 500)).isEqualTo(500);
      }
      assertThat(read(true, ENDLESS)).isGreaterThanOrEqualTo(2 << 20);
      budget.endTurn();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 30})
  void backlogsEverywhereKeepEachTurnShortAtAnySpeed(int nanosPerByte) {
    this.nanosPerByte = nanosPerByte;
    for (int turn = 0; turn < 50; turn++) {
      assertThat(readBacklogs().getSum() * nanosPerByte).isLessThan(2 * ReadBudget.READING_NANOS);
      budget.endTurn();
    }
  }

  @Test
  void theyStarveNoConnectionAndNoAnswers() {
    long last = 0;
    long first = 0;
    for (int turn = 0; turn < 500; turn++) {
      IntSummaryStatistics turnsReads = readBacklogs();
      first += turnsReads.getMax();
      last += turnsReads.getMin();
      assertThat(read(true, 500)).isEqualTo(500);
      assertThat(read(false, ENDLESS)).isGreaterThanOrEqualTo(2 << 20);
      budget.endTurn();
    }
    assertThat(last).isGreaterThan(first / 2);
  }

  private IntSummaryStatistics readBacklogs() {
    var bytes = new IntSummaryStatistics();
    for (int connection = 0; connection < 200; connection++) {
      bytes.accept(read(true, ENDLESS));
    }
    return bytes;
  }

  /** Reads a socket that holds so many bytes, as Netty does. */
  private int read(boolean accepted, int held) {
    var handle = (RecvByteBufAllocator.ExtendedHandle) budget.forConnection(accepted).newHandle();
    handle.reset(new EmbeddedChannel().config());
    int left = held;
    do {
      handle.attemptedBytesRead(handle.guess());
      handle.lastBytesRead(Math.min(left, handle.guess()));
      handle.incMessagesRead(1);
      left -= handle.lastBytesRead();
      budget.spend((long) nanosPerByte * handle.lastBytesRead());
    } while (handle.continueReading());
    return held - left;
  }
}
