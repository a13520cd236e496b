package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.check.TestSubscribers;
import io.kestrel.codec.Level;
import io.kestrel.codec.Release;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Answer;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.state.entry.Command;
import io.kestrel.state.table.SubscriberTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.9.0 gives a deleted subscriber's row to another, and the first returns. */
class BuriedSubscribersTest {
  private static final Release AT_LEVEL_9 = Release.of("0.9.0", 9);
  private static final int OTHER = 0;
  private static final long WINDOW = Tuning.DEFAULT.windowSeqs();

  @Test
  void theNextSubscriberStartsFromItsOwnSeq() {
    tell(s -> {
      s.succeed(s.operator.delete(OTHER, A));
      Card far = new Card(s, 1).put(1L << 35);
      far.advance(1L << 35);
      List.of(A, B, C).forEach(far::attach);
      int row = rowOf(s, Card.INDEX);
      far.delete();
      awaitBurial(s);

      new Card(s, 1).put(0);
      s.succeed(s.operator.create(OTHER, A));
      assertThat(rowOf(s, OTHER)).isEqualTo(row);
      for (int site : List.of(A, B, C)) {
        long sqn = s.succeed(s.first.fetch(OTHER, site, 1)).value();
        assertThat(Sqn.seq(sqn)).isLessThan(100 * WINDOW);
        assertThat(far.fetch(site, 2)).hasSize(2).allMatch(far::accepts);
      }
      far.delete();
    });
  }

  /** Its lane has gone on by epochs of which the log has not heard. */
  @Test
  void aSiteThatMissedItAllRepeatsNoSqn() {
    tell(s -> {
      s.succeed(s.operator.delete(OTHER, A));
      Card card = new Card(s, 1).put(0);
      card.attach(C);
      s.network.isolate(C);
      s.run(70_000);
      List<Long> sqns = new ArrayList<>();
      for (int jump = 0; jump < 3; jump++) {
        card.advance(WINDOW);
        sqns.addAll(card.resynchronise(C, 3));
      }
      s.succeed(card.beginDeletion());
      awaitBurial(s);
      card.put(0);
      assertThat(rowOf(s, Card.INDEX)).isEqualTo(OTHER);
      assertThat(Sqn.seq(card.fetch(A, 1).getFirst())).isGreaterThan(Sqn.seq(sqns.getLast()));
      s.heal();
      s.run(3000);
      sqns.addAll(card.fetch(C, 3));
      assertThat(sqns.stream().map(Sqn::seq)).hasSize(12).isSorted().doesNotHaveDuplicates();
      card.delete();
    });
  }

  @Test
  void aTombstoneStaysUntilItsMmeHasBeenTold() {
    tell(s -> {
      s.succeed(s.first.register(OTHER, A));
      s.first.port().setAway(true);
      s.succeed(s.operator.delete(OTHER, A));
      awaitBurial(s);
      assertThat(rowOf(s, OTHER)).isEqualTo(OTHER);
      s.first.port().setAway(false);
      s.run(60_000);
      bury(s);
      assertThat(rowOf(s, OTHER)).isEqualTo(SubscriberTable.NO_ROW);
    });
  }

  /** With a grave, the deletion came before the upgrade. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHeldVectorOutlastsALongDeletion(boolean hasAGrave) {
    Story.tellOnceAt(
        hasAGrave ? AT_LEVEL_9 : Release.CURRENT,
        s -> {
          s.succeed(s.operator.delete(OTHER, A));
          Card card = new Card(s, 1).put(0);
          long held = card.fetchAs(10, A, 1).getFirst();
          card.delete();
          awaitBurial(s);
          assertThat(rowOf(s, Card.INDEX) == SubscriberTable.NO_ROW).isEqualTo(hasAGrave);
          upgrade(s);
          card.put(0);
          for (long mme = 11; mme < 15; mme++) {
            assertThat(card.fetchAs(mme, A, 1)).hasSize(1).allMatch(card::accepts);
          }
          assertThat(card.accepts(held)).as("the held vector").isTrue();
          card.delete();
        });
  }

  private static void tell(Consumer<Story> plot) {
    Story.tellOnceAt(AT_LEVEL_9, plot);
  }

  private static void awaitBurial(Story s) {
    s.run(250_000);
    bury(s);
  }

  private static void bury(Story s) {
    s.node(A).propose(0, new Command.Bury(List.of(TestSubscribers.packedImsi(OTHER), Card.IMSI)));
    s.run(1000);
  }

  private static void upgrade(Story s) {
    s.cluster.hosts().forEach(host -> host.install(Release.CURRENT));
    s.cluster.hosts().forEach(Host::restart);
    s.heal();
    s.agent(A)
        .administer(
            (client, done) -> {
              client.raiseLevel(Level.LATEST);
              done.accept(Answer.DONE);
            },
            _ -> {});
    s.run(2000);
  }

  private static int rowOf(Story s, int subscriber) {
    SubscriberTable table = s.cluster.memory(A, 0).orElseThrow().subscribers;
    return table.index.find(TestSubscribers.packedImsi(subscriber));
  }
}
