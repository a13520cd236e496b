package io.kestrel.admin.operate;

import static io.kestrel.admin.operate.FinalizeRoute.needEarlierRelease;
import static io.kestrel.api.FaultyEntry.State.AWAITS_LEVEL;
import static io.kestrel.api.FaultyEntry.State.AWAITS_STATE;
import static io.kestrel.api.FaultyEntry.State.SET_ASIDE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.FaultyEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class FinalizeRouteTest {
  @Test
  void onlyHaltsThatCanAllBeSetAsideAllowIt() {
    FaultyEntry first = halt(1, 7, AWAITS_LEVEL, "a");
    assertThat(
            needEarlierRelease(
                List.of(first, halt(1, 7, AWAITS_LEVEL, "b"), halt(2, 9, AWAITS_LEVEL, "a"))))
        .isFalse();
    assertThat(needEarlierRelease(List.of(first, halt(1, 9, AWAITS_LEVEL, "b")))).isTrue();
    assertThat(needEarlierRelease(List.of(halt(1, 7, AWAITS_STATE, "a")))).isTrue();
  }

  @Test
  void entriesThatAreSetAsideAlreadyDoNotCount() {
    List<FaultyEntry> faults =
        List.of(
            halt(1, 3, SET_ASIDE, ""), halt(1, 5, SET_ASIDE, ""), halt(1, 7, AWAITS_LEVEL, "a"));
    assertThat(needEarlierRelease(faults)).isFalse();
  }

  private static FaultyEntry halt(int partition, long entry, FaultyEntry.State state, String site) {
    return new FaultyEntry(partition, entry, "ULR", null, state, site, 0);
  }
}
