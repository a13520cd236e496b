package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.simulator.traffic.SmsCentre;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ways to forget an SMS centre that waits for a phone. */
class MessageWaitingTrapsTest {
  @Test
  void aWaitingCentreOutlastsEveryDiskAndIsAlertedWhenItReturns() {
    tell(s -> {
      SmsCentre centre = s.clients.centre();
      s.succeed(s.first.register(ALICE, A));
      s.succeed(centre.reportAbsent(ALICE, B));
      for (int site : List.of(A, B, C)) {
        s.wipe(site);
        s.heal();
      }
      assertThat(centre.awaited()).isNotEmpty();

      centre.port().setAway(true);
      s.succeed(s.first.notifyReadyForSm(ALICE, C, false));
      List.of(A, B, C).forEach(s::reboot);
      s.run(3000);
      assertThat(centre.awaited()).isNotEmpty();
      centre.port().setAway(false);
      s.run(8000);
      assertThat(centre.awaited()).isEmpty();
    });
  }
}
