package io.kestrel.lab.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MedianTest {
  /** By the binomial distribution these ranks cover 96.9%, 96.1%, 95.9% and 96.5%. */
  @Test
  void theIntervalHasTheRanksOfTheSignTest() {
    assertThat(ofRanks(6)).isEqualTo(new Median(3.5, 1, 6));
    assertThat(ofRanks(12)).isEqualTo(new Median(6.5, 3, 10));
    assertThat(ofRanks(20)).isEqualTo(new Median(10.5, 6, 15));
    assertThat(ofRanks(15)).isEqualTo(new Median(8, 4, 12));
  }

  private static Median ofRanks(int count) {
    return Median.of(IntStream.range(0, count).mapToDouble(i -> count - i));
  }
}
