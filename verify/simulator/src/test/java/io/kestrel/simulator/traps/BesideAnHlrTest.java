package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.SickSiteTest.IMPATIENT;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.simulator.traffic.Mme;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class BesideAnHlrTest {
  @Test
  void aSiteNeverUsesTheHlrsIndsInEitherHalf() {
    tell(
        1,
        IMPATIENT.leavingIndsToHlr(true),
        s -> {
          Set<Integer> used = new TreeSet<>();
          authenticateEverywhere(s, used);
          s.network.isolate(A);
          s.restart(A);
          s.run(4000);
          authenticateEverywhere(s, used);
          s.heal();
          s.reboot(A);
          authenticateEverywhere(s, used);
          // After an empty disk, a lane gives its highest free slot first.
          s.wipe(A);
          authenticateEverywhere(s, used);
          s.reboot(A);
          authenticateEverywhere(s, used);
          assertThat(used)
              .containsAnyOf(0, 1, 2, 3)
              .containsAnyOf(5, 6, 7, 8)
              .doesNotContain(4, 9, 14, 19, 24, 29);
        });
  }

  private static void authenticateEverywhere(Story s, Set<Integer> used) {
    s.run(3000);
    for (int site = 0; site < 3; site++) {
      for (Mme mme : s.clients.mmes()) {
        used.add(Sqn.ind(s.succeed(mme.authenticate(ALICE, site, 1)).value()));
      }
    }
  }
}
