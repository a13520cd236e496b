package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.simulator.traffic.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A site authenticates with its links up and with them down, and so also while they flap. */
class FlappingLinksTest {
  private static final int STEP_MILLIS = 10;

  @ParameterizedTest
  @CsvSource({"50, 250", "100, 500", "120, 450", "300, 900"})
  void noAirFails(int upMillis, int downMillis) {
    tell(s -> {
      s.seqFrom(C);
      List<Reply> replies = new ArrayList<>();
      for (int millis = 0; millis < 6000; millis += STEP_MILLIS) {
        int phase = millis % (upMillis + downMillis);
        if (phase == 0) {
          s.network.isolate(C);
        } else if (phase == downMillis) {
          s.network.heal();
        }
        if (millis % (5 * STEP_MILLIS) == 0) {
          replies.add(s.first.fetch(ALICE, C, 1));
        }
        s.run(STEP_MILLIS);
      }
      s.network.isolate(C);
      assertThat(replies.stream().filter(reply -> !s.await(reply).succeeded()).count())
          .as("failed AIRs at %d, %d", upMillis, downMillis)
          .isZero();
    });
  }
}
