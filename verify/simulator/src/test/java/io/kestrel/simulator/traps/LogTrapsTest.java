package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Outcome;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.traffic.Operator;
import io.kestrel.simulator.traffic.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ways to lose an acknowledged change, apply a refused one, or read a stale value. */
class LogTrapsTest {
  @Test
  void aChangeThatMeetsAChangeOfOwnerIsCalledBusyOnlyIfItNeverHappens() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      int site = s.world.between(A, B);
      Reply update = s.second.register(ALICE, site);
      s.runUpTo(60);
      s.network.isolate(s.world.between(A, B));
      s.runUpTo(1800);
      s.heal();
      switch (s.await(update).outcome()) {
        case REFUSED -> s.assertRegisteredAt(s.first);
        case SUCCESS -> s.assertRegisteredAt(s.second);
        default -> assertThat(update.outcome()).isEqualTo(Outcome.IN_DOUBT);
      }
    });
  }

  @Test
  void aRetryIsNotCalledBusyWhileItsOriginalCommits() {
    tell(s -> {
      s.network.isolate(C);
      s.run(1000);
      s.node(A).setSlow(250 * MS);
      Reply update = s.first.register(ALICE, List.of(A, C), 100 * MS);
      assertThat(s.await(update).outcome()).isEqualTo(Outcome.IN_DOUBT);
      s.run(1000);
      s.assertRegisteredAt(s.first);
    });
  }

  @Test
  void anAcknowledgementAfterAChangeOfOwnerRestsOnTwoDisks() {
    tell(s -> {
      s.node(B).setSlow(s.world.between(0, 100) * MS);
      s.node(C).setSlow(s.world.between(0, 100) * MS);
      s.first.register(ALICE, A);
      s.runUpTo(40);
      s.network.isolate(A);
      s.run(400);
      int site = s.world.between(B, C);
      while (!s.await(s.second.register(ALICE, site)).succeeded()) {
        s.run(10);
      }
      s.cluster.nodes().forEach(Host::losePower);
      s.wipe(s.world.between(B, C));
      s.assertRegisteredAt(s.second);
    });
  }

  @Test
  void aConfirmationFromBeforeARestartAnswersNoNewQuery() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.node(B).restart();
      s.run(700);
      // The confirmation of this run's first query is held on its way through c.
      s.network.cut(A, B);
      s.run(300);
      s.query(B);
      s.run(70);
      s.stall(s.node(A), s.node(C));
      s.node(B).restart();
      s.network.heal();
      s.run(1000);
      s.node(B).setSlow(280 * MS);
      s.succeed(s.second.register(ALICE, A));
      s.network.sockets().forEach(socket -> socket.setStalled(false));
      s.run(10);
      assertThat(s.succeed(s.query(B)).value()).isEqualTo(s.second.number());
    });
  }

  @Test
  void theOwnerDoesNotReadBehindWhatAFollowerHasAcknowledged() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.node(C).setSlow(250 * MS);
      Reply update = s.second.register(ALICE, B);
      s.run(40);
      s.stall(s.node(B), s.node(A));
      s.succeed(update);
      assertThat(s.succeed(s.query(A)).value()).isEqualTo(s.second.number());
    });
  }

  @Test
  void aNumberSurvivesACrashedClaimARacingTakeoverAndALateRelease() {
    int number = Operator.CONTESTED_NUMBERS.getFirst();
    int crashed = Operator.CONTENDERS.get(0);
    int slow = Operator.CONTENDERS.get(1);
    int rival = Operator.CONTENDERS.get(2);
    tell(s -> {
      s.operator.giveNumber(crashed, number, C);
      s.runUpTo(130);
      s.agent(C).kill();
      s.run(200);
      s.succeed(s.operator.releaseNumber(crashed, A, false));
      Reply slowPut = s.operator.giveNumber(slow, number, B);
      s.runUpTo(200);
      Reply takeover = s.operator.giveNumber(rival, number, A);
      assertThat(s.await(slowPut).succeeded()).isNotEqualTo(s.await(takeover).succeeded());
      s.succeed(s.operator.releaseNumber(crashed, A, true));
      assertThat(s.succeed(s.clients.centre().queryNumber(number, B)).value())
          .isEqualTo(slowPut.succeeded() ? slow : rival);
    });
  }
}
