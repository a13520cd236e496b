package io.kestrel.transport.diameter;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import org.junit.jupiter.api.Test;

class ReadBudgetTest {
  private final ReadBudget budget = new ReadBudget();

  @Test
  void oneBusyConnectionAmongManyGetsMegabytesInEachTurn() {
    for (int turn = 0; turn < 3; turn++) {
      for (int quiet = 0; quiet < 200; quiet++) {
        budget.count(1);
      }
      assertThat(readAll(true)).isGreaterThan(2 << 20);
      budget.endTurn();
    }
  }

  @Test
  void backlogsEverywhereKeepTheTurnShortAndStarveNoAnswers() {
    int bytes = 0;
    for (int connection = 0; connection < 50; connection++) {
      bytes += readAll(true);
    }
    assertThat(bytes).isLessThan(9 << 20);
    assertThat(readAll(false)).isGreaterThan(2 << 20);
  }

  private int readAll(boolean accepted) {
    int reads =
        ((MaxMessagesRecvByteBufAllocator) budget.forConnection(accepted)).maxMessagesPerRead();
    budget.count(accepted ? reads : 0);
    return reads * ReadBudget.READ_BYTES;
  }
}
