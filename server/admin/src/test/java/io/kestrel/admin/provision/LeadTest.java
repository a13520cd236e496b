package io.kestrel.admin.provision;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeadTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void onlyALoadThatFollowsAtOnceKeepsTheLeadOfTheLast() {
    var first = new Lead(60_000, null, 0);
    assertThat(first.allows(10_000)).isFalse();
    for (int row = 0; row < 40_000; row++) {
      first.onOldestEnded(5 * SECOND);
    }
    assertThat(new Lead(60_000, first, 5 * SECOND).allows(10_000)).isTrue();
    assertThat(new Lead(60_000, first, 7 * SECOND).allows(10_000)).isFalse();
    first.narrow();
    assertThat(new Lead(60_000, first, 5 * SECOND).allows(10_000)).isFalse();
  }
}
