package io.kestrel.simulator.traps;

import static io.kestrel.check.TestSubscribers.packedImsi;
import static io.kestrel.check.TestSubscribers.packedMsisdn;
import static io.kestrel.simulator.traps.LostNodeTest.sibling;
import static io.kestrel.simulator.traps.LostNumbersTest.all;
import static io.kestrel.simulator.traps.LostNumbersTest.delete;
import static io.kestrel.simulator.traps.LostNumbersTest.put;
import static io.kestrel.simulator.traps.LostNumbersTest.readLocally;
import static io.kestrel.simulator.traps.NumberMovesInASwapTest.stock;
import static io.kestrel.simulator.traps.NumberMovesInASwapTest.swap;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
import io.kestrel.protocol.Answer;
import io.kestrel.testing.FailsOnlyWith;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of writes and backups that need faults. */
class OpenProvisioningBugsTest {

  /** The checker does not watch subscribers from here on. */
  private static final int SIM = 500;

  @Test
  @ExpectedToFail(
      value = "A site that is alone can run no round: journal/backup-cut.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the numbers of both SIMs]")
  void aLoneSiteHoldsNoHalfOfASwap() {
    Story.tellOfPartitions(
        4,
        Tuning.DEFAULT,
        s -> {
          int old =
              IntStream.iterate(SIM, sim -> sim + 1)
                  .filter(sim -> isOnTheFirstNode(s, sim) && !isOnTheFirstNode(s, sim + 1))
                  .findFirst()
                  .orElseThrow();
          all(s, A, List.of(put(old, SIM), stock(old + 1)));
          s.run(500);
          s.cutOff(sibling(s, C));
          s.run(2000);
          assertThat(all(s, A, List.of(swap(old)))).containsExactly(Answer.DONE);
          s.run(500);
          s.network.isolate(C);
          s.network.rejoin();
          s.run(5000);
          assertThat(readLocally(s, C, List.of(old, old + 1)))
              .map(answer -> ((Answer.Found) answer).state().subscriber().msisdn())
              .as("the numbers of both SIMs")
              .contains(packedMsisdn(SIM));
          s.heal();
          all(s, A, List.of(delete(old), delete(old + 1)));
        });
  }

  @Test
  void aLastSiteThatHasRebootedCanBeRead() {
    tell(s -> {
      s.network.isolate(C);
      s.run(2000);
      assertThat(readLocally(s, C, List.of(ALICE))).allMatch(Answer.Found.class::isInstance);
      s.reboot(C);
      s.run(5000);
      assertThat(readLocally(s, C, List.of(ALICE)))
          .as("its copy")
          .allMatch(Answer.Found.class::isInstance);
    });
  }

  static void slowDown(Story s, int site) {
    s.network.setDetour(site, 250 * MS);
    s.run(8000);
  }

  private static boolean isOnTheFirstNode(Story s, int sim) {
    return s.cluster.holder(C, s.cluster.topology().partitionOf(packedImsi(sim))).equals(s.node(C));
  }
}
