package io.kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ByteQueueTest {
  @Test
  void givesBackWhatItWasGivenAcrossItsPages() {
    var random = new SplittableRandom(1);
    byte[] all = new byte[4 << 20];
    random.nextBytes(all);
    int[] lengths = {0, 1, 4096, 65_535, 65_536, 200_000};
    var queue = new ByteQueue(new Memory());
    for (int added = 0, taken = 0; taken < all.length; ) {
      int length = Math.min(lengths[random.nextInt(lengths.length)], all.length - added);
      queue.add(all, added, length);
      added += length;
      length = Math.min(lengths[random.nextInt(lengths.length)], added - taken);
      assertThat(queue.take(length)).isEqualTo(Arrays.copyOfRange(all, taken, taken + length));
      taken += length;
      assertThat(queue.size()).isEqualTo(added - taken);
    }
  }
}
