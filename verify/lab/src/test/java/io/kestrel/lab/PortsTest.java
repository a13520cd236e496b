package io.kestrel.lab;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.Ports.Range;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortsTest {
  @Test
  void rangesOnWhichNobodyListensYetDoNotOverlap() {
    int count = 10;
    assertThat(
            IntStream.generate(() -> Ports.findFree(count))
                .limit(15)
                .flatMap(base -> IntStream.range(base, base + count)))
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({
    "32768, 60999, 24000, 27999",
    "10000, 20000, 24000, 27999",
    "15000, 65535, 11000, 14999",
    "2000, 65535, 1024, 1999",
    "1024, 65000, 65001, 65535",
    "1024, 65535, 24000, 27999"
  })
  void theSearchAvoidsEphemeralPortsIfTheyLeaveRoom(int low, int high, int first, int last) {
    assertThat(Ports.searchRange(new Range(low, high))).isEqualTo(new Range(first, last));
  }
}
