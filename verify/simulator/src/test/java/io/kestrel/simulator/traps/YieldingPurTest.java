package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.PeerReport.DeliveryCause;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Unchecked;
import io.kestrel.testing.FailsOnlyWith;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With no fault, a PUR should be served whatever else is under way for its subscriber. */
class YieldingPurTest {
  @Test
  void aPurBesideAnAirIsServed() {
    purgeBeside(true, s -> s.first.fetch(ALICE, A, 1));
  }

  @Test
  void aPurBesideANorIsServed() {
    purgeBeside(true, s -> s.first.notifyReadyForSm(ALICE, A, false));
  }

  @Test
  void aPurBesideADeliveredTextIsServed() {
    purgeBeside(
        true,
        s ->
            Unchecked.send(
                s.clients.centre().port(),
                A,
                Unchecked.rdr(s.clients.centre(), ALICE, DeliveryCause.DELIVERED)));
  }

  @Test
  void aPurBesideAUlrIsServed() {
    purgeBeside(false, s -> s.first.register(ALICE, A));
  }

  /** The PUR leaves from 100 ms before the ULR to 100 ms after it. */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "1, 0", "1, 1", "1, 2"})
  void aPurIsServedWheneverItMeetsItsMmesUlr(int purSite, int ulrSite) {
    tell(s -> {
      for (int lead = -100; lead <= 100; lead += 5) {
        s.succeed(s.first.register(ALICE, A));
        s.run(600);
        Reply purge;
        Reply ulr;
        boolean followsTheUla = false;
        if (lead > 0) {
          purge = Unchecked.send(s.first.port(), purSite, Unchecked.pur(s.first, ALICE));
          s.run(lead);
          ulr = s.first.register(ALICE, ulrSite);
        } else {
          ulr = s.first.register(ALICE, ulrSite);
          s.run(-lead);
          followsTheUla = ulr.hasEnded();
          purge = Unchecked.send(s.first.port(), purSite, Unchecked.pur(s.first, ALICE));
        }
        s.succeed(ulr);
        assertThat(Unchecked.summary(s.await(purge))).as("%d ms ahead", lead).isEqualTo("2001");
        if (lead > 0 || followsTheUla) {
          assertThat(isAbsent(s)).as("purged, %d ms ahead", lead).isEqualTo(followsTheUla);
        }
      }
      s.succeed(s.first.register(ALICE, A));
    });
  }

  @Test
  void aPurFreezesNothingIfItCameBeforeItsMmeHadThePhone() {
    tell(s -> {
      s.succeed(s.second.register(ALICE, A));
      s.run(600);
      Reply purge = Unchecked.send(s.first.port(), C, Unchecked.pur(s.first, ALICE));
      s.run(3);
      s.succeed(s.first.register(ALICE, A));
      assertThat(Unchecked.summary(s.await(purge))).isEqualTo("2001 unfrozen");
      s.assertServedOnlyBy(s.first);
    });
  }

  /** No site can tell when such a PUR arrived, so none may take it for one that overlapped. */
  @ParameterizedTest
  @ValueSource(ints = {100, 150, 400})
  void aPurThatFollowedTheUlaIsNotDroppedAfterItsAgentsPause(int pauseMillis) {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.run(600);
      s.cluster.hosts(C).forEach(Host::pause);
      s.succeed(s.first.register(ALICE, A));
      Reply purge = Unchecked.send(s.first.port(), C, Unchecked.pur(s.first, ALICE));
      s.run(pauseMillis);
      s.heal();
      assertThat(s.await(purge).succeeded()).isEqualTo(isAbsent(s));
      s.succeed(s.first.register(ALICE, A));
    });
  }

  @Test
  @ExpectedToFail(
      value = "Only the ULR's site can place a PUR before it",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("the PUR's result.*but was: .3004")
  void aPurBesideAUlrAcrossACutLinkIsServed() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.network.cut(A, C);
      s.run(3000);
      Reply purge = Unchecked.send(s.first.port(), C, Unchecked.pur(s.first, ALICE));
      s.run(3);
      s.succeed(s.first.register(ALICE, A));
      assertThat(Unchecked.summary(s.await(purge))).as("the PUR's result").isEqualTo("2001");
    });
  }

  /** The ULR takes a round trip of 50 ms, and its site dates the PUR to within one of 58. */
  @Test
  void aPurThatNoSiteCanPlaceIsRefusedAndItsRepeatPurges() {
    tell(s -> {
      s.network.setQueue(A, B, -4 * MS);
      s.network.setQueue(B, A, -4 * MS);
      for (int lag = 0; lag <= 60; lag++) {
        s.succeed(s.first.register(ALICE, B));
        s.run(600);
        Reply ulr = s.first.register(ALICE, B);
        s.run(lag);
        Reply purge = Unchecked.send(s.first.port(), C, Unchecked.pur(s.first, ALICE));
        s.succeed(ulr);
        if (Unchecked.summary(s.await(purge)).equals("3004")) {
          assertThat(isAbsent(s)).as("purged by a refusal").isFalse();
          purge = s.await(Unchecked.send(s.first.port(), C, Unchecked.pur(s.first, ALICE)));
          assertThat(isAbsent(s)).as("purged by its repeat").isTrue();
        }
        assertThat(Unchecked.summary(purge))
            .as("the PUR's result, %d ms behind", lag)
            .isEqualTo("2001");
      }
      s.succeed(s.first.register(ALICE, A));
    });
  }

  /** The middle of the span in which the ULR's site knows the PUR to have arrived is too late. */
  @Test
  void aPurUndoesNoLaterUlrAcrossALinkThatIsSlowOneWay() {
    tell(s -> {
      s.network.setQueue(C, A, 50 * MS);
      s.succeed(s.first.register(ALICE, A));
      s.run(600);
      Reply purge = Unchecked.send(s.first.port(), C, Unchecked.pur(s.first, ALICE));
      s.run(10);
      s.succeed(s.first.register(ALICE, A));
      s.await(purge);
      assertThat(isAbsent(s)).as("purged").isFalse();
      s.succeed(s.first.register(ALICE, A));
    });
  }

  @Test
  void aPurBesideTwoMmesRacingUlrsIsServed() {
    tell(s -> {
      s.first.register(ALICE, C);
      s.second.register(ALICE, A);
      s.run(6);
      Reply purge = Unchecked.send(s.first.port(), C, Unchecked.pur(s.first, ALICE));
      String result = Unchecked.summary(s.await(purge));
      assertThat(result).isEqualTo(isAbsent(s) ? "2001" : "2001 unfrozen");
      s.succeed(s.first.register(ALICE, A));
    });
  }

  @Test
  void aPurBetweenTwoUlrsIsServed() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.run(1000);
      Unchecked.send(s.first.port(), A, Unchecked.ulr(s.first, ALICE));
      s.run(5);
      Reply purge = Unchecked.send(s.first.port(), C, Unchecked.pur(s.first, ALICE));
      s.run(5);
      s.succeed(s.first.register(ALICE, C));
      assertThat(Unchecked.summary(s.await(purge))).as("the PUR's result").isEqualTo("2001");
    });
  }

  private static boolean isAbsent(Story s) {
    Reply route = s.await(Unchecked.send(s.clients.centre().port(), B, Unchecked.srr(ALICE)));
    return Unchecked.summary(route).contains("purged");
  }

  private static void purgeBeside(boolean staysPurged, Function<Story, Reply> other) {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.run(3000);
      Reply purge = Unchecked.send(s.first.port(), C, Unchecked.pur(s.first, ALICE));
      s.run(3);
      s.succeed(other.apply(s));
      assertThat(Unchecked.summary(s.await(purge))).as("the PUR's result").isEqualTo("2001");
      assertThat(isAbsent(s)).as("purged").isEqualTo(staysPurged);
      // The checker has not followed the PUR.
      s.succeed(s.first.register(ALICE, A));
    });
  }
}
