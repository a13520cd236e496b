package io.kestrel.transport.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Encoder;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PacingTest {
  private static final long SECOND = 1_000_000_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 8})
  void busyThreadsShareOneBudgetEvenly(int threads) {
    WriteBudget budget = WriteBudget.withinTheSite();
    long startNanos = System.nanoTime();
    long[] dueNanos = new long[threads];
    Arrays.fill(dueNanos, startNanos);
    int[] writes = new int[threads];
    for (long now = startNanos; now - startNanos < SECOND; now += 10_000) {
      for (int thread = 0; thread < threads; thread++) {
        if (now - dueNanos[thread] >= 0) {
          dueNanos[thread] = budget.spend(1, now);
          writes[thread]++;
        }
      }
    }
    for (int own : writes) {
      assertThat(own * threads).isBetween(3_980, 4_020);
    }
  }

  @Test
  void aBurstToManyTrunksLeavesNoLongDebt() {
    WriteBudget budget = WriteBudget.withinTheSite();
    long nowNanos = System.nanoTime();
    long dueNanos = budget.spend(1_000, nowNanos);
    assertThat(dueNanos - nowNanos).isEqualTo(WriteBudget.LONGEST_GAP_NANOS);
    assertThat(budget.spend(1, dueNanos) - dueNanos).isEqualTo(250_000);
  }

  @Test
  void heartbeatsWaitForEachOtherButHoldNoCallUp() {
    var outbox = new Outbox();
    Encoder batch = new Encoder().putLong(1);
    for (int beat = 0; beat < 2; beat++) {
      assertThat(outbox.add(0, batch, false)).isEqualTo(Outbox.Duty.LINGER);
      assertThat(outbox.add(1, batch, false)).isEqualTo(Outbox.Duty.NONE);
      assertThat(outbox.add(2, batch, true)).isEqualTo(Outbox.Duty.WRITE);
      assertThat(outbox.add(3, batch, true)).isEqualTo(Outbox.Duty.NONE);
      assertThat(outbox.hurry()).isFalse();
      outbox.moveTo(new byte[100], 100);
    }
    assertThat(outbox.hurry()).isFalse();
    outbox.add(0, batch, false);
    assertThat(outbox.hurry()).isTrue();
  }
}
