package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Release;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.testing.FailsOnlyWith;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Site c is suspended and misses a change of keys. It returns, but cannot catch up. */
class ReturningSitesKeysTest {
  @Test
  void itLearnsWhoseKeysHaveEndedFromTheSiblingsOfDeadHolders() {
    afterNewKeys(
        2,
        (s, old) -> {
          s.node(A).kill();
          s.node(B).kill();
          comeBack(s);
          assertRefusesOnly(s, old);
          s.network.isolate(C);
          s.run(5000);
          assertRefusesOnly(s, old);
        });
  }

  @Test
  void siblingsThatHaveRestartedKnowOnlyThatSomeHave() {
    afterNewKeys(
        2,
        (s, old) -> {
          comeBackBesideRestartedSiblings(s);
          assertThat(old.fetch(C, 1)).as("vectors of the old keys").isEmpty();
        });
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/returning-site-uses-old-keys.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[another SIM's AIR]")
  void theOtherSimsAuthenticateAllTheSame() {
    afterNewKeys(
        2,
        (s, _) -> {
          comeBackBesideRestartedSiblings(s);
          assertThat(s.await(s.first.fetch(Story.ALICE, C, 1)).succeeded())
              .as("another SIM's AIR")
              .isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itRemembersThemWhileItsOnlyOtherSiteIsPaused(boolean thatHasRebooted) {
    afterNewKeys(
        1,
        (s, old) -> {
          s.node(B).kill();
          s.run(2000); // Until a has stepped down, c could catch up from it.
          if (thatHasRebooted) {
            s.reboot(A);
          }
          comeBack(s);
          s.node(A).pause();
          for (int round = 0; round < 4; round++) {
            s.runUpTo(600);
            assertRefusesOnly(s, old);
          }
        });
  }

  @Test
  void beforeFinalizingItAsksASiteThatHasRebooted() {
    afterNewKeys(
        Release.OLDEST,
        1,
        (s, old) -> {
          s.node(B).kill();
          s.reboot(A);
          comeBack(s);
          assertRefusesOnly(s, old);
        });
  }

  private static void afterNewKeys(int nodes, BiConsumer<Story, Card> then) {
    afterNewKeys(Release.CURRENT, nodes, then);
  }

  private static void afterNewKeys(Release release, int nodes, BiConsumer<Story, Card> then) {
    Story.tellAt(
        release,
        nodes,
        QUICK,
        s -> {
          Card old = new Card(s, 1).put(0);
          s.cluster.nodes(C).forEach(NodeHost::kill);
          s.run(5000);
          Card card = new Card(s, 2).put(0);
          then.accept(s, old);
          card.delete();
        });
  }

  private static void comeBackBesideRestartedSiblings(Story s) {
    s.node(A).kill();
    s.node(B).kill();
    s.cluster.nodes().stream().filter(NodeHost::isUp).toList().forEach(NodeHost::restart);
    comeBack(s);
  }

  private static void comeBack(Story s) {
    s.cluster.nodes(C).forEach(NodeHost::start);
    s.run(8000);
  }

  private static void assertRefusesOnly(Story s, Card old) {
    assertThat(old.fetch(C, 1)).as("vectors of the old keys").isEmpty();
    s.succeed(s.first.fetch(Story.ALICE, C, 1));
  }
}
