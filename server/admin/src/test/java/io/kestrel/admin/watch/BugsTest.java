package io.kestrel.admin.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.FaultyEntry;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BugsTest {
  @ParameterizedTest
  @EnumSource
  void noAlarmNamesASubscriber(FaultyEntry.State state) {
    String imsi = "001010000000007";
    var fault = new FaultyEntry(3, 41, "PUT", imsi, state, state.isOfAHalt() ? "a" : "", 1);
    assertThat(Bugs.alarms(List.of(fault), List.of("a", "b", "c")))
        .singleElement()
        .satisfies(alarm ->
            assertThat(alarm.detail()).contains("partition 3").doesNotContain(imsi, "null"));
  }
}
