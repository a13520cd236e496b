package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Outcome;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.world.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ways to leave an MME with a wrong belief. */
class CancelTrapsTest {
  @Test
  void aCancelThroughAnotherSiteDoesNotSettleAheadOfAWaitingAnswer() {
    tell(s -> {
      s.stallTo(s.first, A);
      s.first.register(ALICE, A);
      s.run(70);
      s.succeed(s.second.register(ALICE, B));
      s.runUpTo(2500);
      s.assertServedOnlyBy(s.second);
    });
  }

  @Test
  void aCancelAtAPausedAgentDoesNotReachTheMmeThatHasReturned() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.agent(A).pause();
      s.succeed(s.second.register(ALICE, B));
      s.awaitCancel(s.first);
      s.succeed(s.first.register(ALICE, C));
      s.assertServedOnlyBy(s.first);
    });
  }

  @Test
  void aCancelInAStalledSocketDoesNotReachTheMmeThatHasReturned() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.stallTo(s.first, A);
      s.succeed(s.second.register(ALICE, B));
      if (s.world.chance(0.5)) {
        s.awaitCancel(s.first);
      } else {
        s.runUpTo(300);
      }
      returnThrough(s, C);
      s.assertServedOnlyBy(s.first);
    });
  }

  @Test
  void aSupersededRetransmissionIsNotAnsweredWithSuccess() {
    tell(s -> {
      s.stallTo(s.first, A);
      Reply retransmitted = s.first.register(ALICE, List.of(A, C), 400 * MS);
      s.run(70);
      s.succeed(s.second.register(ALICE, B));
      assertThat(s.await(retransmitted).outcome()).isEqualTo(Outcome.IN_DOUBT);
      s.assertServedOnlyBy(s.second);
    });
  }

  @Test
  void aPurgeThatWasDelayedDoesNotUndoItsMmesNextRegistration() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.run(200);
      s.network.isolate(B);
      Reply purge = s.first.purge(ALICE, B);
      s.run(5);
      s.first.port().sockets(B).forEach(Socket::reset);
      s.await(purge);
      s.succeed(s.first.register(ALICE, C));
      s.heal();
      s.assertRegisteredAt(s.first);
    });
  }

  @Test
  void anUpdateThatWasStuckInASilentLinkDoesNotWin() {
    tell(s -> {
      s.network.isolate(B);
      s.first.register(ALICE, B);
      s.run(650);
      s.succeed(s.second.register(ALICE, A));
      s.runUpTo(500);
      s.assertServedOnlyBy(s.second);
    });
  }

  @Test
  void anMmeThatReturnsPastADeadAgentIsServedOnceItsCancelIsQuiet() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.agent(A).losePower();
      s.succeed(s.second.register(ALICE, B));
      s.runUpTo(1000);
      returnThrough(s, C);
      s.assertServedOnlyBy(s.first);
    });
  }

  @Test
  void anMmeThatReturnsPastAnAgentKnownToBeDeadIsAnsweredAtOnce() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.agent(A).losePower();
      s.run(250);
      s.succeed(s.second.register(ALICE, B));
      s.runUpTo(1000);
      assertThat(s.millisOf(s.first.register(ALICE, C))).isLessThan(350);
      s.assertServedOnlyBy(s.first);
    });
  }

  /** While a cancel may still reach the first MME, it is refused as busy and nothing changes. */
  static void returnThrough(Story s, int site) {
    long untilNanos = s.world.nowNanos() + Timings.DEFAULT.quietNanos() + 500 * MS;
    Reply reply = s.await(s.first.register(ALICE, site));
    while (!reply.succeeded()) {
      assertThat(reply.outcome()).isEqualTo(Outcome.REFUSED);
      assertThat(s.world.nowNanos()).isLessThan(untilNanos);
      reply = s.await(s.first.register(ALICE, site));
    }
  }
}
