package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.aka.Vector;
import io.kestrel.check.Outcome;
import io.kestrel.check.Range;
import io.kestrel.check.Sims;
import io.kestrel.check.TestSubscribers;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Counter;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Topology;
import io.kestrel.simulator.cluster.NodeHost;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ways to repeat an SQN or spoil a held vector. */
class LaneTrapsTest {
  @Test
  void aMovedReplicaIsStillSilentWhenItsLinksOpenLate() {
    tell(s -> {
      NodeHost old = s.node(A);
      NodeHost fresh = moveAndKill(s, old);

      // The checker objects to any SEQ below the successor's.
      fresh.kill();
      s.agent(A).kill();
      s.network.isolate(A);
      old.start();
      s.run(5000);
      s.network.heal();
      s.agent(A).start();
      for (int i = 0; i < 400; i++) {
        s.first.fetch(ALICE, A, 1);
        s.run(5);
      }
    });
  }

  @Test
  void aReplicaThatHasMovedStaysSilentWhenItsMoveIsCalledOff() {
    tell(s -> {
      NodeHost old = s.node(A);
      Topology before = s.cluster.topology();
      NodeHost fresh = moveAndKill(s, old);

      // Nobody is left at the site who knows of the newer generation.
      s.network.isolate(A);
      fresh.kill();
      old.reconfigure(before);
      old.start();
      s.agent(A).restart();
      s.run(500);
      s.assertFails(s.first.fetch(ALICE, A, 1));
      s.run(3000);
      s.assertFails(s.first.fetch(ALICE, A, 1));
      old.reconfigure(s.cluster.topology());
    });
  }

  private static final long WINDOW = Tuning.DEFAULT.windowSeqs();

  @Test
  void anEpochThatWasOnlyInMemoryIsNotTakenAgain() {
    tell(s -> {
      s.restart(B);
      s.node(C).setSlow(200 * MS);
      s.seqFrom(B);
      s.runUpTo(700);
      long last = s.seqFrom(C);
      s.network.isolate(C);
      s.node(C).setSlow(0);
      s.restart(C);
      long afterKill = s.seqFrom(C);
      assertThat(afterKill).isGreaterThan(last);
      s.reboot(C);
      s.heal();
      assertThat(s.seqFrom(C)).isGreaterThan(afterKill);
    });
  }

  @Test
  void aCardIsNotWalkedPastTheHighestSeq() {
    int spare = 50;
    long imsi = TestSubscribers.packedImsi(spare);
    Sims cards = new Sims(new Range(0, spare + 1), 1, Sims.NO_AGE_LIMIT);
    cards.advance(spare, Sqn.MAX_SEQ - 1);
    byte[] auts = cards.resynchronisation(spare, new byte[Vector.BYTES], 0);
    byte[] keys = new TestSubscribers(1).keys(spare);
    var spent =
        new Subscriber(
            imsi, Digits.NONE, keys, 0, Sqn.MAX_SEQ + Sqn.DELTA, "default", false, List.of());
    var air = new Request.Authenticate(imsi, 1, TestSubscribers.PLMN, 1, 0, auts);
    tell(s -> {
      s.succeed(s.operator.call(A, new Provision.Put(spent, 0)));
      List<Answer> answers = new ArrayList<>();
      s.agent(A)
          .administer((client, done) -> client.call(air, client.nowNanos(), done), answers::add);
      s.run(500);
      assertThat(answers).containsExactly(Refusal.VECTORS_UNAVAILABLE.answer());
      s.succeed(s.operator.call(A, new Provision.Delete(imsi, 1)));
    });
  }

  @Test
  void aRestartedSiteShowsTheSeqThatItWillIssue() {
    var get = new Provision.Get(TestSubscribers.packedImsi(ALICE), false);
    tell(s -> {
      s.seqFrom(B);
      s.restart(B);
      List<Answer> answers = new ArrayList<>();
      s.agent(B).administer((client, done) -> client.callSite(B, get, done), answers::add);
      s.run(500);
      assertThat(((Answer.Found) answers.getFirst()).state().nextSeq()).isEqualTo(s.seqFrom(B));
    });
  }

  @Test
  void anOlderDiskDoesNotRetakeTheEpochOfARestartInASplit() {
    tell(s -> {
      s.network.isolate(B);
      var old = s.node(B).copyDisks();
      s.restart(B);
      long issued = s.seqFrom(B);
      s.restore(B, old);
      s.run(1000);
      s.assertFails(s.first.fetch(ALICE, B, 1));
      s.heal();
      assertThat(s.seqFrom(B)).isGreaterThan(issued);
    });
  }

  @Test
  void aResynchronisationInASplitIsNotForgottenWithTheDisk() {
    tell(s -> {
      s.network.isolate(B);
      s.run(1000);
      s.clients.phones().advance(ALICE, 3 * WINDOW);
      s.succeed(s.first.authenticate(ALICE, B, 1));
      long issued = s.seqFrom(B);
      assertThat(issued).isGreaterThan(3 * WINDOW);
      s.wipe(B);
      s.heal();
      assertThat(Sqn.seq(s.succeed(s.first.authenticate(ALICE, B, 1)).value()))
          .isGreaterThan(issued);
    });
  }

  /** Before a restore, the cluster gave MMEs the SEQs that follow the card's. */
  @Test
  void aResynchronisationPassesTheVectorsThatTheCardHasNotSeen() {
    long card = 50_000_000;
    tell(s -> {
      s.clients.phones().advance(ALICE, card);
      long answered = Sqn.seq(s.succeed(s.first.authenticate(ALICE, B, 1)).value());
      assertThat(answered - card).isBetween(1L << 22, (1L << 23) + 20 * WINDOW);
      s.run(500);
      assertThat(s.seqFrom(C)).isGreaterThan(card + (1L << 22));
    });
  }

  @Test
  void aSubscriberThatIsCreatedAgainKeepsItsCount() {
    tell(s -> {
      long issued = s.seqFrom(B);
      s.succeed(s.operator.delete(ALICE, A));
      s.succeed(s.operator.create(ALICE, A));
      assertThat(s.seqFrom(B)).isGreaterThan(issued);
    });
  }

  @Test
  void aStateThatIsInstalledOnARunningReplicaKeepsItsCounts() {
    Tuning real = Tuning.DEFAULT;
    Tuning shortLog =
        new Tuning(
            WINDOW,
            real.ceilingEpochs(),
            2,
            real.windowEntries(),
            real.minLogBytes(),
            real.maxLogBytes(),
            real.settleNanos(),
            Tuning.DEFAULT.suspendNanos());
    tell(
        1,
        shortLog,
        s -> {
          s.network.isolate(C);
          long issued = s.seqFrom(C);
          for (int i = 0; i < 40; i++) {
            s.succeed(s.first.register(ALICE, A));
          }
          s.heal();
          s.succeed(s.query(C));
          assertThat(s.node(C).status().getFirst().counters())
              .filteredOn(counter -> counter.name().equals("state_installed_total"))
              .extracting(Counter::value)
              .allMatch(count -> count > 0)
              .isNotEmpty();
          assertThat(s.seqFrom(C)).isGreaterThan(issued);
        });
  }

  @Test
  void anotherSitesRestartDoesNotMakeALaneReuseItsHalfOfTheInds() {
    tell(s -> {
      s.restart(A);
      s.succeed(s.clients.mmes().getFirst().fetch(ALICE - 1, A, 1));
      s.restart(B);
      // B may have become the owner, and then its lane opens only after a takeover.
      s.succeed(s.first.fetch(ALICE, B, 1));
      s.heal();
      s.seqFrom(B);
      s.run(1500);
      long held = s.succeed(s.first.fetch(ALICE, A, 1)).value();
      s.restart(A);
      s.succeed(s.second.authenticate(ALICE, A, 1));
      assertThat(s.succeed(s.first.challenge(ALICE, A)).value()).isEqualTo(held);
    });
  }

  @Test
  void aPhoneMayUseTheLaterOfTwoMmesVectorsFirst() {
    tell(s -> {
      long held = s.succeed(s.first.fetch(ALICE, A, 2)).value();
      s.succeed(s.second.authenticate(ALICE, A, 2));
      assertThat(s.succeed(s.first.challenge(ALICE, A)).value()).isEqualTo(held);
    });
  }

  @Test
  void aSubscriberThatIsNewElsewhereIsNotUnknownAtALaggingSite() {
    tell(s -> {
      s.succeed(s.operator.delete(ALICE, A));
      s.run(200);
      s.node(C).setSlow(300 * MS);
      s.succeed(s.operator.create(ALICE, B));
      assertThat(s.await(s.first.fetch(ALICE, C, 1)).outcome()).isNotEqualTo(Outcome.USER_UNKNOWN);
    });
  }

  @Test
  void aSeqThatIsImportedThroughALaneThatIsAheadHoldsAtEverySite() {
    tell(s -> {
      long imported = 100 * WINDOW;
      s.network.isolate(B);
      s.restart(B);
      s.seqFrom(B);
      s.restart(B);
      s.seqFrom(B);
      s.network.heal();
      s.runUpTo(400);
      while (!s.await(s.operator.load(ALICE, B, imported)).succeeded()) {
        s.run(10);
      }
      long last = s.seqFrom(A);
      assertThat(last).isGreaterThan(imported);
      s.heal();
      s.succeed(s.operator.delete(ALICE, B));
      s.succeed(s.operator.create(ALICE, B));
      assertThat(s.seqFrom(A)).isGreaterThan(last);
      assertThat(s.seqFrom(C)).isGreaterThan(imported);
    });
  }

  /** The old node dies before it hears of its successor, which then issues a vector. */
  private static NodeHost moveAndKill(Story s, NodeHost old) {
    s.cluster.markLeaving(old);
    NodeHost fresh = s.cluster.addNode(A);
    fresh.start();
    s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
    s.world.runUntil(() -> s.cluster.replica(A, 0).isPresent(), 20 * SECOND);
    old.kill();
    s.world.poll(() -> s.cluster.hasRecovered(A), 20 * SECOND);
    s.run(300);
    s.seqFrom(A);
    return fresh;
  }
}
