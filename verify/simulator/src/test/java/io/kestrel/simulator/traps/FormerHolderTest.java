package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.simulator.cluster.NodeHost;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A silent node's partition is rebuilt on another, and the node then returns with nobody to ask.
 */
class FormerHolderTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itGivesFreshVectorsWhateverItsFileSays(boolean hasNewFile) {
    afterItsReturn(hasNewFile, NodeHost::kill, NodeHost::start);
  }

  @Test
  void soDoesOneThatWasOnlyPaused() {
    afterItsReturn(true, NodeHost::pause, NodeHost::resume);
  }

  @Test
  void aMoveThatIsDueStopsNoVector() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      isolateWithAMoveDue(s, card);
      s.run(70_000);
      assertThat(card.fetch(C, 3)).hasSize(3).allMatch(card::accepts);
      card.delete();
    });
  }

  @Test
  void aNodeThatRestartsAloneWithAMoveDueAuthenticates() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      isolateWithAMoveDue(s, card).restart();
      s.run(3000);
      assertThat(card.fetch(C, 3))
          .as("the vectors after its restart")
          .hasSize(3)
          .allMatch(card::accepts);
      card.delete();
    });
  }

  /** Its disk never stores that it has given way, so its next start has the replica again. */
  @Test
  void soDoesOneWhoseDiskHadHungAsItGaveWay() {
    tell(
        2,
        LostNodeTest.QUICK,
        s -> {
          Card card = new Card(s, 1).put(0);
          card.attach(C);
          NodeHost former = s.node(C);
          NodeHost standIn = LostNodeTest.sibling(s, C);
          former.rotateKey(); // That gives it a snapshot, which no truncation of the log deletes.
          s.run(1000);
          former.setHung(true);
          s.first.register(Story.ALICE, C); // So that an earlier flush is the one that hangs.
          s.run(20_000);
          assertThat(former.status().getFirst().replicas()).isEmpty();
          former.kill();
          former.setHung(false);
          standIn.losePower();
          standIn.start();
          s.run(5000);
          for (long mme = 10; mme < 15; mme++) {
            assertThat(card.fetchAs(mme, C, 1)).hasSize(1).allMatch(card::accepts);
          }
          s.network.isolate(C);
          standIn.kill();
          former.start();
          s.agent(C).restart();
          s.outwaitItsDials();
          assertThat(card.fetch(C, 3)).as("its vectors").hasSize(3).allMatch(card::accepts);
          card.delete();
        });
  }

  /** Returns the holder, whose partition is to move to a node that has not started. */
  private static NodeHost isolateWithAMoveDue(Story s, Card card) {
    card.attach(C);
    s.run(500);
    s.network.isolate(C);
    NodeHost holder = s.node(C);
    s.cluster.markLeaving(holder);
    s.cluster.addNode(C);
    s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
    return holder;
  }

  private static void afterItsReturn(
      boolean hasNewFile, Consumer<NodeHost> leave, Consumer<NodeHost> comeBack) {
    tell(
        1,
        SickSiteTest.IMPATIENT,
        s -> {
          Card card = new Card(s, 1).put(0);
          List<Long> issued = new ArrayList<>(card.fetch(C, 3));
          s.run(500);
          NodeHost former = s.node(C);
          leave.accept(former);
          s.cluster.markLeaving(former);
          NodeHost successor = s.cluster.addNode(C);
          successor.start();
          s.cluster.hosts().stream()
              .filter(host -> hasNewFile || !host.equals(former))
              .forEach(host -> host.reconfigure(s.cluster.topology()));
          s.run(7000);
          List<Long> late = new ArrayList<>();
          for (long mme = 10; mme < 15; mme++) {
            issued.addAll(card.fetchAs(mme, C, 3));
          }
          assertThat(issued).hasSize(18).allMatch(card::accepts);
          assertThat(issued).as("the successor issues").allMatch(sqn -> Sqn.ind(sqn) / 10 == C);
          s.network.isolate(C);
          successor.kill();
          comeBack.accept(former);
          s.agent(C).restart();
          s.outwaitItsDials();
          for (long mme = 10; mme < 15; mme++) {
            late.addAll(card.fetchAs(mme, C, 3));
          }
          assertThat(late).noneMatch(issued::contains).allMatch(card::accepts);
          assertThat(late).as("the vectors after its return").hasSize(15);
          former.kill();
          former.reconfigure(s.cluster.topology());
          card.delete();
        });
  }
}
