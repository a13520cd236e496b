package io.kestrel.load.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetriesTest {
  private static final long SECOND = 1_000_000_000;

  private final Retries retries = new Retries();

  @Test
  void aPhoneThatAlwaysFailsTriesFiveTimesInEachRound() {
    List<Long> tries = new ArrayList<>();
    int[] failures = {retries.add(7, 1, false, 0)};
    for (long second = 0; second <= 1520; second++) {
      retries.run(
          second * SECOND,
          10,
          (phone, dueNanos) -> {
            tries.add(dueNanos / SECOND);
            failures[0] = retries.add(phone, failures[0] + 1, false, dueNanos);
          });
    }
    assertThat(tries).containsExactly(10L, 20L, 30L, 40L, 760L, 770L, 780L, 790L, 800L, 1520L);
  }

  @Test
  void aBarredPhoneWaitsTwoHoursWhichCanBeSkipped() {
    assertThat(retries.idleNanos(0)).isEqualTo(Retries.NEVER);
    retries.add(7, 1, true, SECOND);
    assertThat(retries.idleNanos(SECOND)).isEqualTo(7200 * SECOND);
    retries.skip(7199 * SECOND);
    List<Long> tries = new ArrayList<>();
    retries.run(2 * SECOND - 1, 10, (_, dueNanos) -> tries.add(dueNanos));
    assertThat(tries).isEmpty();
    retries.run(2 * SECOND, 10, (_, dueNanos) -> tries.add(dueNanos));
    assertThat(tries).containsExactly(2 * SECOND);
  }
}
