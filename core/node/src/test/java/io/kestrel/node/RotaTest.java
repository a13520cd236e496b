package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RotaTest {
  private final Rota rota = new Rota();
  private long calls;

  @Test
  void aBusyShardGivesEachPartitionOneTurnInARound() {
    List<Integer> due = new ArrayList<>();
    for (int turn = 0; turn < Rota.TURNS; turn++) {
      due.addAll(tick(Rota.BUSY_CALLS_A_TICK, false));
    }
    assertThat(due).containsExactlyInAnyOrder(0, 1, 2, 3, 4);
  }

  @Test
  void allAreDueInALullOrNearAFault() {
    assertThat(tick(Rota.BUSY_CALLS_A_TICK, true)).hasSize(5);
    assertThat(tick(Rota.BUSY_CALLS_A_TICK - 1, false)).hasSize(5);
  }

  private List<Integer> tick(int newCalls, boolean urgent) {
    calls += newCalls;
    rota.beginTick(calls, urgent);
    return IntStream.range(0, 5).filter(rota::isDue).boxed().toList();
  }
}
