package io.kestrel.raft;

import static io.kestrel.raft.Trio.MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** With one site dead, the link between the other two fails for long enough to depose the owner. */
class StallTest {
  @ParameterizedTest
  @CsvSource({"0,420", "1,420", "2,420", "0,700", "1,700", "2,700", "0,1500", "2,1500"})
  void thereIsAnOwnerAgainWithinHalfASecondOfTheLinksReturn(int dead, long stallMillis) {
    for (int seed = 1; seed <= 100; seed++) {
      Trio trio = new Trio(seed);
      trio.cutOff[dead] = true;
      trio.run(3000 * MS + trio.random.nextLong(50 * MS));
      trio.lost = _ -> true;
      trio.run(stallMillis * MS);
      trio.lost = _ -> false;
      Trio.Fate fate = trio.propose((dead + 1 + seed % 2) % 3);
      trio.run(2000 * MS);
      assertThat(fate.applied).as("seed %d", seed).isTrue();
      assertThat(fate.tookNanos / MS).as("seed %d", seed).isLessThan(500);
    }
  }
}
