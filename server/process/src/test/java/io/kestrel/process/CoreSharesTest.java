package io.kestrel.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoreSharesTest {
  @Test
  void threadsDivideTheAllowedCoresAndShareTheRemainder() {
    assertThat(shares(0b1101_0100, 4)).isEqualTo("[{2}, {4}, {6}, {7}]");
    assertThat(shares(0b1101_0100, 2)).isEqualTo("[{2, 4}, {6, 7}]");
    assertThat(shares(0b1101_0100, 3)).isEqualTo("[{2, 7}, {4, 7}, {6, 7}]");
  }

  @Test
  void withFewerCoresThanThreadsEachMayUseAll() {
    assertThat(shares(0b11, 3)).isEqualTo("[{0, 1}, {0, 1}, {0, 1}]");
  }

  @Test
  void onlyTheCallingThreadIsHeldToItsShare() throws Exception {
    BitSet all = CoreShares.cores();
    try (var thread = Executors.newSingleThreadExecutor()) {
      thread.execute(() -> CoreShares.keepToShare(0, all.cardinality()));

      assertThat(thread.submit(CoreShares::cores).get().stream())
          .containsExactly(all.nextSetBit(0));
    }
    assertThat(CoreShares.cores()).isEqualTo(all);
  }

  private static String shares(long mask, int threads) {
    return IntStream.range(0, threads)
        .mapToObj(thread -> CoreShares.shareOf(BitSet.valueOf(new long[] {mask}), thread, threads))
        .toList()
        .toString();
  }
}
