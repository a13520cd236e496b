package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.sibling;
import static io.kestrel.simulator.traps.LostNodeTest.suspendC;
import static io.kestrel.simulator.traps.StandbyTest.STANDBYS;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.traps.Story.tellThrice;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
import io.kestrel.node.link.Patience;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Reveal;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.testing.FailsOnlyWith;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Known issues of faults that meet. A test that passes tells the next one without its trigger. */
class OpenSecondFaultsTest {
  /** As by default, a site is suspended long before a node is given up. */
  private static final Tuning PATIENT =
      Tuning.DEFAULT
          .waiting(6 * SECOND, Patience.DEFAULT.withStandbys(Timings.DEFAULT))
          .trustingDisks(true);

  @Test
  void aSiteThatIsCutOffIsSuspended() {
    assertCIsSuspended(s -> s.network.isolate(C));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/slow-site-is-never-suspended.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the suspended sites]")
  void soIsOneWhoseLinksAreTooSlowToUse() {
    assertCIsSuspended(s -> s.network.setDetour(C, 1500 * MS));
  }

  @Test
  void aPowerCutOfTwoSitesReportsNoLoss() {
    assertAPowerCutReportsNoLoss(_ -> {});
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/staggered-power-cut-reports-a-loss.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[replicas that report a loss]")
  void norDoesOneThatReachesOneHostFirst() {
    assertAPowerCutReportsNoLoss(s -> {
      s.node(B).losePower();
      s.world.poll(() -> s.cluster.total("standbys_promoted_total") > 0, 5 * SECOND);
      assertThat(s.cluster.total("standbys_promoted_total")).as("promotions").isOne();
      s.run(300);
    });
  }

  @Test
  void aHostThatIsBrieflyOffAsASiteDiesServesAgain() {
    assertServiceAfterAnAbsence(3000);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/absent-host-meets-a-sites-death.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the ULR after its return]")
  void soDoesOneThatIsOffForLongerThanASiteMayBe() {
    assertServiceAfterAnAbsence(7000);
  }

  @Test
  void aLoneSiteRevealsEverySuci() {
    assertALoneSiteReveals(_ -> {});
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/suci-needs-another-node.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the answers to the SUCIs]")
  void soItDoesWithANodeDown() {
    assertALoneSiteReveals(s -> sibling(s, A).kill());
  }

  private static void assertCIsSuspended(Consumer<Story> fault) {
    tellThrice(
        1,
        1,
        QUICK,
        s -> {
          fault.accept(s);
          s.run(30_000);
          assertThat(s.replica(B).suspendedSites()).as("the suspended sites").isEqualTo(1 << C);
          s.network.setDetour(C, 0);
        });
  }

  /** Hosts never boot at one instant. */
  private static void assertAPowerCutReportsNoLoss(Consumer<Story> before) {
    tell(
        2,
        STANDBYS,
        s -> {
          suspendC(s);
          s.succeed(s.first.register(ALICE, B));
          before.accept(s);
          List<NodeHost> nodes = s.cluster.nodes().stream().filter(n -> n.site() != C).toList();
          nodes.forEach(Host::losePower);
          s.run(1000);
          nodes.stream().filter(node -> !node.equals(s.node(B))).forEach(Host::start);
          s.run(300);
          s.node(B).start();
          s.run(15_000);
          assertThat(s.succeed(s.query(A)).value()).isEqualTo(s.first.number());
          assertThat(s.cluster.total("replicas_after_loss"))
              .as("replicas that report a loss")
              .isZero();
        });
  }

  private static void assertServiceAfterAnAbsence(int millis) {
    tellThrice(
        1,
        2,
        PATIENT,
        s -> {
          s.run(2000);
          s.node(B).losePower();
          s.run(millis);
          s.cluster.nodes(A).forEach(Host::losePower);
          s.run(400);
          s.node(B).start();
          s.run(20_000);
          assertThat(s.await(s.first.register(ALICE, C)).succeeded())
              .as("the ULR after its return")
              .isTrue();
        });
  }

  /** The nodes have no key, but an answer that says so has come from one that could have. */
  private static void assertALoneSiteReveals(Consumer<Story> fault) {
    tellThrice(
        4,
        2,
        STANDBYS,
        s -> {
          s.network.isolate(A);
          s.run(3000);
          fault.accept(s);
          s.run(8000);
          List<Answer> answers = new ArrayList<>();
          for (byte output = 0; output < 16; output++) {
            var suci = new Reveal(1, 1, new byte[] {output});
            s.agent(A)
                .administer(
                    (client, done) -> client.call(suci, client.nowNanos(), done), answers::add);
          }
          s.run(5000);
          assertThat(answers).hasSize(16).hasAtLeastOneElementOfType(Answer.Revealed.class);
          assertThat(answers)
              .as("the answers to the SUCIs")
              .hasOnlyElementsOfType(Answer.Revealed.class);
        });
  }
}
