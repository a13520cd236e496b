package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.testing.FailsOnlyWith;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How long steady traffic waits for a new owner, in simulated time, 28 to 32 ms each way. */
class TakeoverTest {
  private static final int PHONES = 100;
  private static final List<Integer> SURVIVORS = List.of(B, C);
  private static final List<Integer> ALL = List.of(A, B, C);

  @Test
  void closedLinksAreNotWaitedFor() {
    tell(t -> t.endure(SURVIVORS, () -> t.story.cluster.hosts(A).forEach(Host::kill), 230));
  }

  @Test
  void aSilentOwnerIsReplacedInTheTimeToNoticeAndFourCrossings() {
    tell(t -> t.endure(SURVIVORS, () -> t.story.network.isolate(A), 300));
    tell(t -> t.endure(SURVIVORS, () -> t.story.cluster.hosts(A).forEach(Host::losePower), 300));
  }

  @Test
  void soIsThatOfAPartitionThatRests() {
    tell(t -> {
      t.story.run(5000);
      t.story.runUpTo(60);
      long term = t.story.replica(B).term();
      t.story.network.isolate(A);
      t.story.run(172); // The silence, two ticks and the crossing of the vote.
      assertThat(t.story.replica(B).term()).isGreaterThan(term);
      assertThat(t.story.replica(C).term()).isGreaterThan(term);
    });
  }

  @Test
  void theFollowerWithTheLongerLogTakesOverAsQuickly() {
    for (int behind : SURVIVORS) {
      tell(t -> {
        t.story.stall(t.story.node(A), t.story.node(behind));
        t.send(SURVIVORS, 40);
        t.story.network.isolate(A);
        t.send(SURVIVORS, 600);
        t.assertAllSucceedWithin(340);
      });
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 320, 600, 4000})
  void aFollowersSlowDiskHoldsNothingForHalfASecond(int flushMillis) {
    tell(t -> t.endure(ALL, () -> t.story.node(B).setSlow(flushMillis * MS), 500));
  }

  /** With one partition the other disks are idle, so the owner learns late that it is alone. */
  @ParameterizedTest
  @ValueSource(ints = {200, 320, 600, 4000})
  void anOwnersSlowDiskHoldsNothingForMuchLonger(int flushMillis) {
    tell(t -> t.endure(ALL, () -> t.story.node(A).setSlow(flushMillis * MS), 600));
  }

  @Test
  void pausesAndOneCutLinkMoveNothing() {
    tell(t -> {
      Story s = t.story;
      long term = s.replica(B).term();
      s.network.degrade(0, 20 * MS);
      for (int round = 0; round < 20; round++) {
        s.node(A).pause();
        s.run(50);
        s.node(A).resume();
        s.runUpTo(200);
      }
      // A machine that holds every site, as a lab's does.
      s.cluster.nodes().forEach(Host::pause);
      s.run(250);
      s.cluster.nodes().forEach(Host::resume);
      s.run(500);
      s.network.cut(A, B);
      s.run(2000);
      assertThat(s.replica(C).term()).isEqualTo(term);
    });
  }

  @Test
  void lossAndJitterFailNoRequest() {
    List<Long> laterTerms = new ArrayList<>();
    tell(t -> {
      long term = t.story.replica(B).term();
      long last = endureLossAndJitter(t);
      if (last != term) {
        laterTerms.add(last);
      }
    });
    assertThat(laterTerms).as("the known bug's one telling").hasSizeLessThanOrEqualTo(1);
  }

  /** The first loss on each of the owner's links comes at one moment, and takes 130 ms to mend. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/lossy-links-move-an-owner.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the term]")
  void norDoTheyMoveTheOwner() {
    tell(t -> {
      Story s = t.story;
      long term = s.replica(B).term();
      SURVIVORS.forEach(site -> s.stall(s.node(A), s.node(site)));
      s.run(130);
      s.heal();
      assertThat(endureLossAndJitter(t)).as("the term").isEqualTo(term);
    });
  }

  /** Returns the term at the end. */
  private static long endureLossAndJitter(Traffic t) {
    Story s = t.story;
    s.network.degrade(0.01, 20 * MS);
    s.run(30_000);
    t.send(ALL, 3000);
    t.assertAllSucceedWithin(600);
    s.network.degrade(0, MS);
    return s.replica(B).term();
  }

  @Test
  void aDeathOnLossyLinksFailsNoRequestAtTheOtherSites() {
    for (Consumer<Host> death : List.<Consumer<Host>>of(Host::kill, Host::losePower)) {
      tell(t -> {
        t.story.network.degrade(0.01, 20 * MS);
        t.endure(SURVIVORS, () -> t.story.cluster.hosts(A).forEach(death), 1000);
        t.story.network.degrade(0, MS);
      });
    }
  }

  @Test
  void aTakeoverFromAnOwnerThatLivesFailsNoRequest() {
    tell(t -> {
      Story s = t.story;
      long term = s.replica(B).term();
      t.send(ALL, 100);
      s.node(A).pause();
      s.world.after(s.world.between(130, 190) * MS, s.node(A)::resume);
      t.send(ALL, 1000);
      t.assertAllSucceedWithin(600);
      assertThat(s.replica(B).term()).isGreaterThan(term);
    });
  }

  private static void tell(Consumer<Traffic> plot) {
    Story.tell(
        1,
        Tuning.DEFAULT,
        ALICE + 1 + PHONES,
        story -> {
          story.succeed(story.first.register(ALICE, B));
          story.network.degrade(0, 4 * MS);
          story.runUpTo(50);
          plot.accept(new Traffic(story));
        });
  }

  /** A ULR and an SRR every 10 ms, and some AIRs. */
  private static final class Traffic {
    final Story story;
    private final List<Reply> replies = new ArrayList<>();
    private long longestNanos;
    private int rounds;

    Traffic(Story story) {
      this.story = story;
    }

    void endure(List<Integer> sites, Runnable fault, long limitMillis) {
      send(sites, 200);
      fault.run();
      send(sites, 1000);
      assertAllSucceedWithin(limitMillis);
    }

    void send(List<Integer> sites, long forMillis) {
      for (long millis = 0; millis < forMillis; millis += 10) {
        int site = story.world.pick(sites);
        int phone = ALICE + 1 + rounds++ % PHONES;
        time(story.first.register(phone, site));
        time(story.query(site));
        if (rounds % 5 == 0) {
          time(story.first.fetch(phone, site, 1));
        }
        story.run(10);
      }
    }

    void assertAllSucceedWithin(long millis) {
      replies.forEach(story::succeed);
      assertThat(longestNanos / MS).isLessThan(millis);
    }

    private void time(Reply reply) {
      long sentNanos = story.world.nowNanos();
      replies.add(reply);
      reply.then(_ -> longestNanos = Math.max(longestNanos, story.world.nowNanos() - sentNanos));
    }
  }
}
