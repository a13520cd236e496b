package io.kestrel.client;

import static io.kestrel.client.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.Topology;
import io.kestrel.protocol.WriteDate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriterTest {
  private final NodeClient client = new NodeClient(0, new Topology(1, List.of()), Timings.DEFAULT);
  private long ageNanos;
  private final Writer writer = Writer.single(new Arrival(client, 0, () -> ageNanos));

  @Test
  void aWriteThatKeepsLosingRacesInTimeKeepsItsTurn() {
    client.raiseLevel(Level.V7);
    for (int version = 1; version < 50; version++) {
      assertThat(isPromptAfter(240, version)).isTrue();
    }
    assertThat(isPromptAfter(501, 50)).isFalse();
    assertThat(isPromptAfter(1, 51)).isFalse();
  }

  @Test
  void oneThatIsMerelyRepeatedGrowsOld() {
    client.raiseLevel(Level.V7);
    assertThat(isPromptAfter(200, 1)).isTrue();
    assertThat(isPromptAfter(200, 1)).isTrue();
    assertThat(isPromptAfter(200, 2)).isFalse();
  }

  @Test
  void beforeLevel7NoNodeIsAskedForADate() {
    assertThat(isPromptAfter(5000, 1)).isTrue();
    Writer.ofLoad(new Arrival(client, 0, () -> ageNanos), 0).askEveryPartition();
    assertThat(client.inFlight()).isZero();
  }

  private boolean isPromptAfter(long millis, int versionRead) {
    ageNanos += millis * MS;
    writer.onRead(versionRead);
    List<WriteDate> dates = new ArrayList<>();
    writer.date(1, dates::add, _ -> {});
    return dates.equals(List.of(WriteDate.PROMPT));
  }
}
