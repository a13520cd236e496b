package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.standIn;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.simulator.cluster.NodeHost;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A node that was given up returns in a split, and an agent that is new asks it for vectors. */
class FormerHoldersKeysTest {
  @Test
  void itLearnsOfNewKeysFromItsRebootedStandIn() {
    assertRefusedAfter(2, FormerHoldersKeysTest::wakeBesideItsReboot);
  }

  @Test
  void itRemembersThemOnceThatIsOffAndItHasRestarted() {
    assertRefusedAfter(
        2,
        (s, standIn) -> {
          wakeBesideItsReboot(s, standIn);
          standIn.losePower();
          s.node(A).restart();
        });
  }

  @Test
  void aThirdNodeTellsItOfThemEvenAfterARestart() {
    assertRefusedAfter(
        3,
        (s, standIn) -> {
          s.agent(A).kill();
          standIn.losePower();
          s.cluster.nodes(A).stream()
              .filter(one -> !one.equals(standIn))
              .forEach(NodeHost::restart);
        });
  }

  @Test
  void soDoesAnAgentThatHeardTheStandIn() {
    assertRefusedAfter(
        2,
        (s, standIn) -> {
          standIn.losePower();
          s.node(A).start();
          s.run(1000);
        });
  }

  @Test
  void aReplicaThatRetiresAndReturnsLearnsOfThemToo() {
    tell(
        2,
        QUICK,
        s -> {
          Card old = new Card(s, 1).put(0);
          NodeHost standIn = giveUp(s);
          Card card = new Card(s, 2).put(0);
          standIn.losePower();
          s.node(A).start();
          s.world.runUntil(() -> s.cluster.total("replicas_retired") > 0, 5 * SECOND);
          s.network.isolate(A);
          standIn.start();
          List<Long> sqns = askANewAgent(s, old);
          assertThat(s.cluster.total("retirees_returned_total")).isPositive();
          assertThat(sqns).as("vectors of the old keys").isEmpty();
          card.delete();
        });
  }

  @Test
  void itAuthenticatesIfNoKeysHaveChangedSinceItLeft() {
    tell(
        3,
        QUICK,
        s -> {
          new Card(s, 1).put(0);
          Card card = new Card(s, 2).put(0);
          NodeHost standIn = giveUp(s);
          s.succeed(s.first.register(Story.ALICE, A));
          s.network.isolate(A);
          wakeBesideItsReboot(s, standIn);
          assertThat(askANewAgent(s, card)).hasSize(1).allMatch(card::accepts);
          card.delete();
        });
  }

  private static void assertRefusedAfter(int nodes, BiConsumer<Story, NodeHost> inTheSplit) {
    tell(
        nodes,
        QUICK,
        s -> {
          Card old = new Card(s, 1).put(0);
          NodeHost standIn = giveUp(s);
          Card card = new Card(s, 2).put(0);
          s.run(300);
          s.network.isolate(A);
          inTheSplit.accept(s, standIn);
          assertThat(askANewAgent(s, old)).as("vectors of the old keys").isEmpty();

          s.heal();
          s.run(1000);
          s.network.isolate(A);
          assertThat(askANewAgent(s, card)).as("the next split").hasSize(1).allMatch(card::accepts);
          card.delete();
        });
  }

  private static NodeHost giveUp(Story s) {
    s.node(A).kill();
    s.run(10_500);
    return standIn(s, A);
  }

  private static void wakeBesideItsReboot(Story s, NodeHost standIn) {
    s.agent(A).kill();
    standIn.losePower();
    standIn.start();
    s.node(A).start();
    s.run(1000);
  }

  /** The agent reaches no node but the former holder. */
  private static List<Long> askANewAgent(Story s, Card card) {
    s.agent(A).kill();
    s.outwaitItsDials();
    s.network.separate(
        List.of(s.agent(A).toString()),
        s.cluster.nodes(A).stream()
            .filter(one -> !one.equals(s.node(A)))
            .map(NodeHost::toString)
            .toList());
    s.agent(A).start();
    s.run(1000);
    return card.fetch(A, 1);
  }
}
