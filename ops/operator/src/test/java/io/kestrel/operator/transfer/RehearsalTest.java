package io.kestrel.operator.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.api.Existing;
import io.kestrel.api.RowStanding;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.importer.read.Row;
import io.kestrel.protocol.Profile;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  @Test
  void aSecondHolderOfAnAddressIsRefusedOnlyWhereTheClusterWouldRefuseIt() {
    assertThat(addTwoHolders(7)).isEqualTo(Rehearsal.Outcome.ADDED);
    assertThatThrownBy(() -> addTwoHolders(8)).hasMessageContaining("001011");
  }

  private static Rehearsal.Outcome addTwoHolders(int level) {
    var rehearsal = new Rehearsal(Existing.KEEP, List.of(Profile.DEFAULT), () -> level);
    add(rehearsal, "001011");
    return add(rehearsal, "001012");
  }

  private static Rehearsal.Outcome add(Rehearsal rehearsal, String imsi) {
    String key = "12".repeat(16);
    var write =
        new SubscriberWrite(
            imsi,
            null,
            key,
            null,
            key,
            null,
            null,
            null,
            null,
            Map.of("internet", "10.0.0.1"),
            null);
    return rehearsal.play(
        new Row.Good(1, write, null, List.of()), new RowStanding(null, false, null, null, false));
  }
}
