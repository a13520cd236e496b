package io.kestrel.agent.overload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HotSubscribersTest {
  private static final long SECOND = 1_000_000_000;
  private static final long FLOODED = -1;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7, 31})
  void aFloodGetsItsBurstAndThenItsRateHoweverManyOthersComeBetween(int between) {
    var subscribers = new HotSubscribers();
    long other = 0;
    long[] seconds = {1, 2, 3, 60};
    int[] passing = {200, 20, 20, 200};
    for (int step = 0; step < seconds.length; step++) {
      long nowNanos = seconds[step] * SECOND;
      for (int i = 0; i < 300; i++) {
        assertThat(subscribers.isHot(FLOODED, nowNanos)).isEqualTo(i >= passing[step]);
        // Until its second request, another may take its place in the table.
        for (int left = i == 0 ? 0 : between; left > 0; left--) {
          assertThat(subscribers.isHot(++other, nowNanos)).isFalse();
        }
      }
    }
  }
}
