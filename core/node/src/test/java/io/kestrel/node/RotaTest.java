package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Timings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RotaTest {
  private final Rota rota = new Rota(Timings.DEFAULT);
  private long calls;
  private long nowNanos;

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

  @Test
  void restEndsAtEveryThirdPulseWithACallAndNearAFault() {
    List<Long> busyMillis = new ArrayList<>();
    for (int i = 1; i <= 18; i++) {
      tick(i == 8 ? 1 : 0, i == 14);
      if (!rota.allowsRest()) {
        busyMillis.add(nowNanos / 1_000_000);
      }
    }
    assertThat(busyMillis).containsExactly(60L, 80L, 120L, 140L, 180L);
  }

  private List<Integer> tick(int newCalls, boolean urgent) {
    calls += newCalls;
    nowNanos += Timings.TICK_NANOS;
    rota.beginTick(nowNanos, calls, urgent);
    return IntStream.range(0, 5).filter(rota::isDue).boxed().toList();
  }
}
