package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Unchecked;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ways to misjudge which registrations came before a request. */
class ArrivalTrapsTest {
  private static final int BOB = ALICE - 1;
  private static final int NOBODY = 900;

  @Test
  void entriesThatADeposedOwnerLosesDoNotDateAPur() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.run(500);
      for (int other : List.of(B, C)) {
        s.stall(s.node(A), s.node(other));
        s.stall(s.node(other), s.node(A));
      }
      for (int i = 0; i < 30; i++) {
        Unchecked.send(s.second.port(), A, Unchecked.pur(s.second, BOB));
      }
      s.run(60);
      Unchecked.send(s.first.port(), A, Unchecked.pur(s.first, ALICE));
      s.run(100);
      Reply back = s.first.register(ALICE, B);
      s.run(120);
      s.runUpTo(100);
      s.heal();
      s.succeed(back);
      s.run(2000);
      s.assertServedOnlyBy(s.first);
    });
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
  void aPurRightAfterItsUlaSucceedsAtAnySite(int site, boolean cut) {
    tell(s -> {
      if (cut) {
        s.network.cut(A, C);
        s.run(3000);
      }
      s.succeed(s.first.register(ALICE, B));
      s.run(5);
      s.succeed(s.first.purge(ALICE, site));
    });
  }

  @Test
  void aPurRightAfterItsUlaSucceedsAcrossTheCutLink() {
    tell(s -> {
      s.network.cut(A, C);
      s.run(3000);
      s.succeed(s.first.register(ALICE, A));
      s.run(5);
      s.succeed(s.first.purge(ALICE, C));
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {A, B, C})
  void aPurYieldsToAUlrThatFollowsItAtOnce(int site) {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.run(500);
      Unchecked.send(s.first.port(), C, Unchecked.pur(s.first, ALICE));
      s.run(3);
      s.runUpTo(40);
      s.succeed(s.first.register(ALICE, site));
      s.run(1000);
      s.assertServedOnlyBy(s.first);
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {A, B, C})
  void ulrsThatWereAnsweredBeforeAnotherWasSentDoNotOvertakeIt(int site) {
    tell(s -> {
      s.succeed(third(s).register(ALICE, B));
      registerFourTimes(s, B);
      s.succeed(s.first.register(ALICE, site));
    });
  }

  @Test
  void aDelayedUlrDoesNotYieldToOneThatWasAnsweredBeforeItWasSent() {
    tell(s -> {
      s.succeed(s.second.register(ALICE, B));
      s.run(15);
      s.cluster.hosts(A).forEach(Host::pause);
      s.cluster.hosts(C).forEach(Host::pause);
      Reply delayed = s.first.register(ALICE, B);
      s.run(550);
      s.heal();
      s.await(delayed);
      assertThat(s.cluster.total("updates_refused_straggler_total")).isZero();
    });
  }

  /**
   * The agent gives up on a node whose answers are stalled, and asks another, whose clock has
   * jumped.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 14_000})
  void anAgentsRepeatOfASupersededUlrSucceedsAndTakesNoEffect(int jumpMillis) {
    tell(s -> {
      s.succeed(third(s).register(ALICE, A));
      s.stall(s.node(C), s.agent(C));
      Reply repeated = s.first.register(ALICE, C);
      s.run(40);
      Reply last = third(s).register(ALICE, A);
      registerFourTimes(s, A);
      s.succeed(last);
      s.node(A).jumpClock(jumpMillis * World.MS);
      s.await(repeated);
      assertThat(repeated.succeeded() || jumpMillis > 0).isTrue();
      s.assertRegisteredAt(third(s));
    });
  }

  @Test
  void anAgentsRepeatIsToldThatTheSubscriberIsUnknown() {
    tell(s -> {
      s.node(C).pause();
      Reply reply = Unchecked.send(s.first.port(), C, Unchecked.ulr(s.first, NOBODY));
      assertThat(Unchecked.summary(s.await(reply))).isEqualTo("e5001");
    });
  }

  /** With its own node down, the agent asks one site, whose link stalls, and then the other. */
  @ParameterizedTest
  @ValueSource(ints = {A, B})
  void anSrrThatWasAnsweredStoresNoCentreLater(int stalled) {
    tell(s -> {
      s.succeed(s.first.register(ALICE, B));
      s.node(C).losePower();
      s.run(1000);
      s.stall(s.agent(C), s.node(stalled));
      MessageWriter srr = Unchecked.srr(ALICE).putTbcd(Avp.SC_ADDRESS, "99700");
      s.succeed(Unchecked.send(s.clients.centre().port(), C, srr));
      s.succeed(s.first.purge(ALICE, B));
      s.heal();
      s.run(2000);
      s.succeed(s.first.register(ALICE, B));
      s.run(1000);
      assertThat(s.cluster.total("notices_sent_total")).isZero();
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {A, B})
  void aRestartedOwnerKnowsThatARegistrationIsOld(int site) {
    tell(s -> {
      s.succeed(s.second.register(ALICE, B));
      s.run(75_000);
      s.restart(A);
      s.run(15_000);
      assertThat(s.replica(B).owner()).isEqualTo(A);
      if (site == A) {
        s.succeed(s.second.register(BOB, C));
        s.run(100);
      }
      var again = Unchecked.pur(s.second, ALICE).markRetransmitted();
      assertThat(Unchecked.summary(s.await(Unchecked.send(s.second.port(), site, again))))
          .isEqualTo("2001");
      // The closing checks know nothing of that PUR.
      s.succeed(s.second.register(ALICE, B));
    });
  }

  private static void registerFourTimes(Story s, int site) {
    List<Reply> four =
        IntStream.range(0, 4)
            .mapToObj(_ -> Unchecked.send(third(s).port(), site, Unchecked.ulr(third(s), ALICE)))
            .toList();
    four.forEach(s::succeed);
  }

  private static Mme third(Story s) {
    return s.clients.mmes().getFirst();
  }
}
