package io.kestrel.check;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DigitsTest {
  @Test
  void theyAreThoseOfTheUnsignedNumber() {
    IntStream lanes = IntStream.range(0, 10_000).map(four -> four * 10_001);
    IntStream others = IntStream.concat(IntStream.of(-1), new SplittableRandom(1).ints(10_000));
    IntStream.concat(lanes, others)
        .forEach(number -> {
          byte[] bytes = "<..........>".getBytes(US_ASCII);
          Digits.put(bytes, 1, number);
          assertThat(new String(bytes, US_ASCII))
              .isEqualTo("<%010d>".formatted(Integer.toUnsignedLong(number)));
        });
  }
}
