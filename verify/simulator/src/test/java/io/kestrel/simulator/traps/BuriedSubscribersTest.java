package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.check.TestSubscribers;
import io.kestrel.node.Tuning;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.testing.FailsOnlyWith;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A deleted subscriber's row goes to another, and the first returns. */
class BuriedSubscribersTest {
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
      assertThat(rowOf(s, OTHER)).isEqualTo(SubscriberTable.NO_ROW);
    });
  }

  @Test
  @ExpectedToFail(value = "journal/graves.md", withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the held vector]")
  void aHeldVectorOutlastsItsSubscribersBurial() {
    tell(s -> {
      s.succeed(s.operator.delete(OTHER, A)); // The card returns in that row.
      Card card = new Card(s, 1).put(0);
      long held = card.fetchAs(10, A, 1).getFirst();
      card.delete();
      awaitBurial(s);
      card.put(0);
      assertThat(card.fetchAs(11, A, 1)).hasSize(1).allMatch(card::accepts);
      assertThat(card.accepts(held)).as("the held vector").isTrue();
      card.delete();
    });
  }

  private static void tell(Consumer<Story> plot) {
    Story.tellOnce(1, Tuning.DEFAULT, plot);
  }

  private static void awaitBurial(Story s) {
    s.run(250_000);
  }

  private static int rowOf(Story s, int subscriber) {
    SubscriberTable table = s.cluster.memory(A, 0).orElseThrow().subscribers;
    return table.index.find(TestSubscribers.packedImsi(subscriber));
  }
}
