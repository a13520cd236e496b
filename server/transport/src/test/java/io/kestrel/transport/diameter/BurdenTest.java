package io.kestrel.transport.diameter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BurdenTest {
  private final List<Burden> threads = Stream.generate(Burden::new).limit(4).toList();

  @Test
  void idleThreadsTakeConnectionsInTurn() {
    assertThat(deal(8)).containsExactly(0, 1, 2, 3, 0, 1, 2, 3);
  }

  @Test
  void aRelayThatReturnsAvoidsTheHeavyOnes() {
    deal(8);
    threads.getFirst().addConnections(-1);
    read(30, 10, 5, 10);
    assertThat(deal(1)).containsExactly(2);
  }

  @Test
  void aCrowdIsSpreadThoughOneThreadIsTheLightest() {
    deal(200);
    read(26, 26, 22, 26);
    List<Integer> crowd = deal(200);
    for (int thread = 0; thread < threads.size(); thread++) {
      assertThat(crowd).filteredOn(Integer.valueOf(thread)::equals).hasSizeBetween(40, 70);
    }
  }

  private void read(int... mebibytes) {
    for (int i = 0; i < mebibytes.length; i++) {
      threads.get(i).onRead(mebibytes[i] << 20);
      threads.get(i).endTurn(1_000_000_000);
    }
  }

  private List<Integer> deal(int connections) {
    return IntStream.range(0, connections)
        .mapToObj(_ -> {
          int thread = Burden.lightest(threads);
          threads.get(thread).addConnections(1);
          return thread;
        })
        .toList();
  }
}
