package io.kestrel.admin.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.ClusterStatus;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AlarmsTest {
  @ParameterizedTest
  @CsvSource({"2, 20, true", "4, 20, false", "9, 1000, true", "11, 1000, false", "0, 0, false"})
  void aDiskIsFillingWhenLittleIsFreeByShareAndBySize(long freeGib, long sizeGib, boolean filling) {
    var shard =
        new ClusterStatus.Shard(
            1,
            0,
            true,
            1,
            Map.of("disk_free_bytes", freeGib << 30, "disk_size_bytes", sizeGib << 30));
    assertThat(Alarms.isFilling(shard)).isEqualTo(filling);
  }
}
