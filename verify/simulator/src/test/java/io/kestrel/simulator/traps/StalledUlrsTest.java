package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Outcome;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Unchecked;
import io.kestrel.testing.FailsOnlyWith;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two ULRs of one phone wait together while TCP mends a loss. */
class StalledUlrsTest {
  @Test
  void theLaterOneIsServed() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, C));
      s.runUpTo(40);
      s.stall(s.node(B), s.node(A));
      s.second.register(ALICE, B);
      s.run(80);
      Reply later = s.first.register(ALICE, B);
      s.run(470);
      s.heal();
      assertThat(s.await(later).outcome()).as("the later ULR").isEqualTo(Outcome.SUCCESS);
      s.assertServedOnlyBy(s.first);
    });
  }

  @Test
  void soIsTheLaterOfTwoThatWaitForOneCla() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, C));
      s.run(1000);
      s.stallTo(s.first, C);
      s.succeed(s.second.register(ALICE, A));
      Reply earlier = s.first.register(ALICE, B);
      s.run(100);
      Reply later = Unchecked.send(s.first.port(), B, Unchecked.ulr(s.first, ALICE));
      s.run(400);
      s.heal();
      s.succeed(earlier);
      assertThat(s.await(later).outcome()).as("the later ULR").isEqualTo(Outcome.SUCCESS);
      s.assertServedOnlyBy(s.first);
    });
  }

  /** The earlier one waits on its agent's link, and reaches the replica after the later one. */
  @Test
  void theEarlierOneStillYieldsToALaterOneOfTheSameReplica() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, C));
      s.node(C).pause();
      s.run(1000);
      s.stall(s.agent(C), s.node(A));
      s.stall(s.agent(C), s.node(B));
      s.assertFails(s.second.register(ALICE, C));
      s.succeed(s.first.register(ALICE, A));
      s.assertRegisteredAt(s.first);
    });
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/later-ulr-yields-to-an-earlier-one.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the later ULR].*but was: (IN_DOUBT|REFUSED)")
  void theLaterOneIsServedIfTheEarlierCameThroughAnotherSite() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, C));
      holdUp(s);
      s.second.register(ALICE, C);
      s.run(20);
      Reply later = s.first.register(ALICE, B);
      release(s, 530);
      assertThat(s.await(later).outcome()).as("the later ULR").isEqualTo(Outcome.SUCCESS);
    });
  }

  /**
   * It could count as having come just before the later one, as a ULR that waits for a CLA does.
   */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/later-ulr-yields-to-an-earlier-one.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the earlier ULR].*but was: (IN_DOUBT|REFUSED)")
  void theEarlierOneIsServedAndThenCancelled() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, C));
      holdUp(s);
      Reply earlier = s.second.register(ALICE, B);
      s.run(100);
      s.first.register(ALICE, C);
      release(s, 430);
      assertThat(s.await(earlier).outcome()).as("the earlier ULR").isEqualTo(Outcome.SUCCESS);
      s.assertServedOnlyBy(s.first);
    });
  }

  @Test
  void anOriginalThatComesAfterItsRetransmissionAndALaterUlrIsServedAndCancelled() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.run(1000);
      MessageWriter ulr = Unchecked.ulr(s.first, ALICE);
      Reply original = Unchecked.send(s.first.port(), B, ulr);
      Reply copy = Unchecked.send(s.first.port(), A, ulr.markRetransmitted());
      s.run(10);
      s.succeed(s.second.register(ALICE, A));
      s.succeed(copy);
      assertThat(s.await(original).outcome()).as("the original").isEqualTo(Outcome.SUCCESS);
      s.assertServedOnlyBy(s.second);
      assertThat(s.cluster.total("updates_overtaken_total")).isOne();
    });
  }

  /** It may be a new request, whose success would promise that texts go to its MME. */
  @Test
  void oneWithTheIdsOfAUlrThatWasSupersededBeforeItCameIsNotAcknowledged() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      MessageWriter ulr = Unchecked.ulr(s.first, ALICE);
      s.succeed(Unchecked.send(s.first.port(), A, ulr));
      s.succeed(s.second.register(ALICE, A));
      s.run(500);
      s.assertFails(Unchecked.send(s.first.port(), B, ulr));
    });
  }

  /** Site b is not heard by the owner, and the way round is slow. */
  private static void holdUp(Story s) {
    s.runUpTo(40);
    s.stall(s.node(B), s.node(A));
    s.network.setQueue(B, C, 150 * MS);
  }

  private static void release(Story s, int afterMillis) {
    s.run(afterMillis);
    s.network.setQueue(B, C, 0);
    s.heal();
  }
}
