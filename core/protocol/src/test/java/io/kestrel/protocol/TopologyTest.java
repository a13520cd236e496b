package io.kestrel.protocol;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Endpoint;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TopologyTest {
  private static Topology nodes(int count) {
    return new Topology(
        256,
        IntStream.rangeClosed(1, count)
            .mapToObj(id -> new Topology.Node(0, id, 1, false))
            .toList());
  }

  @Test
  void sharesDifferByAtMostOnePartition() {
    for (int count = 1; count <= 16; count++) {
      long share = 256 / count;
      assertThat(
              nodes(count).placement(0).stream()
                  .collect(groupingBy(shard -> shard, counting()))
                  .values())
          .hasSize(count)
          .allMatch(size -> size == share || size == share + 1);
    }
  }

  @Test
  void aNewNodeMovesLittleMoreThanItsShare() {
    List<Endpoint> before = nodes(4).placement(0);
    List<Endpoint> after = nodes(5).placement(0);
    assertThat(IntStream.range(0, 256).filter(i -> !before.get(i).equals(after.get(i))).count())
        .isBetween(51L, 80L);
  }

  @Test
  void consecutiveImsisSpreadEvenly() {
    int[] counts = new int[256];
    long first = Digits.pack("001010000000000");
    Topology topology = nodes(1);
    IntStream.range(0, 256_000).forEach(i -> counts[topology.partitionOf(first + i)]++);
    assertThat(Arrays.stream(counts)).allMatch(count -> count > 850 && count < 1150);
  }

  @Test
  void leadingZerosAndCaseAreTreatedAsTheStandardsSay() {
    assertThat(Digits.unpack(Digits.pack("001010000000001"))).isEqualTo("001010000000001");
    assertThat(Digits.pack("001010000000001")).isNotEqualTo(Digits.pack("1010000000001"));
    assertThat(Stream.of("", "12a", "1234567890123456").map(Digits::pack))
        .containsOnly(Digits.NONE);
    assertThat(Hashes.hostKey("MME-1.Example"))
        .isEqualTo(Hashes.hostKey("mme-1.example"))
        .isNotEqualTo(Hashes.hostKey("mme-2.example"));
  }
}
