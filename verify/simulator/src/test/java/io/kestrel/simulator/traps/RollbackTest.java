package io.kestrel.simulator.traps;

import static io.kestrel.check.TestSubscribers.imsi;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Avp;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Request.RoutedUlr.Timing;
import io.kestrel.simulator.cluster.AgentHost;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Unchecked;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A range has one owner at a time. While the old HSS has it, no MME hears of it from us. */
class RollbackTest {
  private static final List<ImsiRange> RANGE = List.of(ImsiRange.of(imsi(ALICE), imsi(ALICE)));

  /** An agent that lives on tells the nodes of the return later. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aParkedCancelNeverReachesTheMmeThatThePhoneHasReturnedTo(boolean theAgentDies) {
    tell(s -> {
      List<String> heard = parkACancelAndGoBack(s);
      // The agent that passes the ULA on can tell no owner, and the other two hold the cancel.
      s.network.isolate(C);
      s.first.port().setAway(false);
      s.run(300);
      registerAtTheOldHss(s, s.first, C);
      s.run(10_000);
      assertThat(heard).as("while the route stands").isEmpty();
      if (theAgentDies) {
        s.agent(C).kill();
      }

      s.heal();
      s.succeed(s.operator.call(A, new Maintenance.Release(0, RANGE, RANGE)));
      takeTheRangeAgain(s);
      assertThat(heard).as("once the range is here again").isEmpty();
      visitBothMmes(s);
    });
  }

  @Test
  void butItGoesOutIfTheRouteWasAMistake() {
    tell(s -> {
      List<String> heard = parkACancelAndGoBack(s);
      s.first.port().setAway(false);
      s.run(5000);
      assertThat(heard).isEmpty();
      route(s, "999");
      s.awaitCancel(s.first);
    });
  }

  @ParameterizedTest
  @CsvSource({"1, false", "300, false", "1, true", "300, true", "2000, true"})
  void aPhoneThatLeavesAndReturnsByTheOldHssIsNotCancelledAfterThat(int millis, boolean cutOff) {
    tell(s -> {
      List<String> heard = leaveByTheOldHss(s);
      s.runUpTo(millis);
      if (cutOff) {
        s.network.isolate(C);
      }
      registerAtTheOldHss(s, s.first, C);
      s.run(5000);
      s.heal();
      takeTheRangeAgain(s);
      assertThat(heard).isEmpty();
      visitBothMmes(s);
    });
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void norIfTheNodesHearOfItsReturnLateOrNever(boolean agentDies, boolean rangeReturnsFirst) {
    tell(s -> {
      List<String> heard = goBack(s, 0);
      s.succeed(s.operator.call(A, new Maintenance.Release(0, RANGE, RANGE)));
      s.network.isolate(C);
      s.run(1000);
      registerAtTheOldHss(s, s.second, B);
      registerAtTheOldHss(s, s.first, C);
      s.run(3000);
      if (agentDies) {
        s.agent(C).restart();
      }
      if (rangeReturnsFirst) {
        takeTheRangeAgain(s);
      }
      s.heal();
      s.run(15_000);
      takeTheRangeAgain(s);
      assertThat(heard).isEmpty();
      visitBothMmes(s);
    });
  }

  @Test
  void norIfItsMmeHearsLateAndTheAgentOfItsReturnHasJustRestarted() {
    tell(s -> {
      List<String> heard = goBack(s, 13_000);
      s.stallTo(s.first, A);
      registerAtTheOldHss(s, s.second, B);
      s.run(500);
      s.agent(C).restart();
      s.run(3000);
      registerAtTheOldHss(s, s.first, C);
      s.heal();
      takeTheRangeAgain(s);
      assertThat(heard).isEmpty();
      visitBothMmes(s);
    });
  }

  @ParameterizedTest
  @CsvSource({"0, false", "13000, false", "0, true"})
  void aPartingCancelOf081EndsUnsent(int millisSinceOurUla, boolean rangeReturnsFirst) {
    tell(s -> {
      List<String> heard = goBack(s, millisSinceOurUla);
      s.first.port().setAway(rangeReturnsFirst);
      s.run(500);
      long imsi = Digits.pack(imsi(ALICE));
      var elsewhere = new Host(Mme.host(s.second.number()), "realm");
      s.succeed(s.operator.call(A, new Request.RoutedUlr(imsi, elsewhere, 7, 1, Timing.PROMPT)));
      s.run(1000);
      route(s, "999");
      s.first.port().setAway(false);
      s.run(30_000);
      assertThat(heard).isEmpty();
      assertThat(s.replica(A).noticesOwed()).isZero();
      visitBothMmes(s);
    });
  }

  @Test
  void theMmeThatAPhoneHasLeftByTheOldHssIsCancelledByItsNextUlrHere() {
    tell(s -> {
      List<String> heard = leaveByTheOldHss(s);
      takeTheRangeAgain(s);
      assertThat(heard).isEmpty();
      s.succeed(s.second.register(ALICE, B));
      s.awaitCancel(s.first);
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {800, 1800})
  void aSlowUlaOfTheOldHssEndsNoRegistrationThatWasMadeHereMeanwhile(int millis) {
    tell(s -> {
      var old = Unchecked.connectOldHss(s.world, s.cluster.agents());
      s.agent(A).routeAway(imsi(ALICE), imsi(ALICE));
      s.run(1000);
      old.sockets(A).forEach(socket -> socket.setStalled(true));
      Reply routed = ulrToTheOldHss(s.first, A);
      s.run(300);
      s.succeed(s.second.register(ALICE, B));
      List<String> heard = listen(s.second);
      s.run(millis - 400);
      s.heal();
      s.succeed(routed);
      s.run(5000);
      takeTheRangeAgain(s);
      assertThat(heard).isEmpty();
      s.assertRegisteredAt(s.second);
    });
  }

  @Test
  void aUlrIsRoutedWhileAllNodesAreDownAndReportedOnceTheyHaveStarted() {
    tell(s -> {
      goBack(s, 13_000);
      s.cluster.nodes().forEach(NodeHost::kill);
      s.run(1000);
      assertThat(s.millisOf(ulrToTheOldHss(s.second, B))).isLessThan(20);
      s.run(5000);
      s.heal();
      s.run(15_000);
      takeTheRangeAgain(s);
      s.succeed(s.first.register(ALICE, A));
      s.awaitCancel(s.second);
      visitBothMmes(s);
    });
  }

  private static List<String> leaveByTheOldHss(Story s) {
    List<String> heard = goBack(s, 0);
    registerAtTheOldHss(s, s.second, B);
    return heard;
  }

  private static List<String> goBack(Story s, int millisSinceOurUla) {
    Unchecked.connectOldHss(s.world, s.cluster.agents());
    s.succeed(s.first.register(ALICE, A));
    s.run(millisSinceOurUla);
    route(s, imsi(ALICE));
    s.run(500);
    return listen(s.first);
  }

  private static List<String> parkACancelAndGoBack(Story s) {
    Unchecked.connectOldHss(s.world, s.cluster.agents());
    s.succeed(s.first.register(ALICE, A));
    s.first.port().setAway(true);
    s.run(500);
    s.succeed(s.second.register(ALICE, B));
    s.run(500);
    route(s, imsi(ALICE));
    return listen(s.first);
  }

  private static void takeTheRangeAgain(Story s) {
    route(s, "999");
    s.run(15_000);
  }

  /** The checker knows nothing of the old HSS, and is so brought up to date. */
  private static void visitBothMmes(Story s) {
    s.succeed(s.second.register(ALICE, A));
    s.succeed(s.first.register(ALICE, A));
  }

  private static List<String> listen(Mme mme) {
    List<String> heard = new ArrayList<>();
    Unchecked.listen(mme, mme.port(), heard);
    return heard;
  }

  private static void registerAtTheOldHss(Story s, Mme mme, int site) {
    s.succeed(ulrToTheOldHss(mme, site));
  }

  private static Reply ulrToTheOldHss(Mme mme, int site) {
    var ulr = Unchecked.ulr(mme, ALICE).putText(Avp.DESTINATION_HOST, AgentHost.OLD_HSS);
    return Unchecked.send(mme.port(), site, ulr);
  }

  private static void route(Story s, String imsis) {
    IntStream.of(A, B, C).forEach(site -> s.agent(site).routeAway(imsis, imsis));
    s.run(100);
  }
}
