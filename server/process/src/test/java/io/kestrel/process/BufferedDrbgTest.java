package io.kestrel.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BufferedDrbgTest {
  @Test
  void noValueRepeatsAcrossBlocksOrGenerators() {
    var values =
        LongStream.concat(new BufferedDrbg().longs(30_000), new BufferedDrbg().longs(1000));
    assertThat(values.distinct().count()).isEqualTo(31_000);
  }
}
