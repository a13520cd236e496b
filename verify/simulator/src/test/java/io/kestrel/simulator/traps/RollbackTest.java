package io.kestrel.simulator.traps;

import static io.kestrel.check.TestSubscribers.imsi;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Avp;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.simulator.cluster.AgentHost;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.traffic.Unchecked;
import io.kestrel.testing.FailsOnlyWith;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A range has one owner at a time. While the old HSS has it, no MME hears of it from us. */
class RollbackTest {
  private static final List<ImsiRange> RANGE = List.of(ImsiRange.of(imsi(ALICE), imsi(ALICE)));

  @Test
  void aParkedCancelNeverReachesTheMmeThatThePhoneHasReturnedTo() {
    tell(s -> {
      List<String> heard = parkACancelAndGoBack(s);
      // The agent that passes the ULA on can tell no owner, and the other two hold the cancel.
      s.network.isolate(C);
      s.first.port().setAway(false);
      s.run(300);
      registerAtTheOldHss(s, s.first, C);
      s.run(10_000);
      assertThat(heard).as("while the route stands").isEmpty();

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

  @Test
  void aPhoneThatLeavesAndReturnsByTheOldHssIsCancelledNowhere() {
    tell(s -> {
      List<String> heard = leaveByTheOldHss(s);
      s.runUpTo(2000);
      s.network.isolate(C);
      registerAtTheOldHss(s, s.first, C);
      s.run(5000);
      s.heal();
      takeTheRangeAgain(s);
      assertThat(heard).isEmpty();
      visitBothMmes(s);
    });
  }

  @Test
  @ExpectedToFail(
      value = "neither HSS can cancel it safely: journal/bugs/change-of-hss-cancels-no-mme.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("what the former MME heard")
  void theMmeThatAPhoneLeavesByTheOldHssIsCancelled() {
    tell(s -> {
      List<String> heard = leaveByTheOldHss(s);
      s.run(15_000);
      assertThat(heard).as("what the former MME heard").containsExactly("CLR");
      takeTheRangeAgain(s);
      visitBothMmes(s);
    });
  }

  private static List<String> leaveByTheOldHss(Story s) {
    Unchecked.connectOldHss(s.world, s.cluster.agents());
    s.succeed(s.first.register(ALICE, A));
    route(s, imsi(ALICE));
    s.run(500);
    List<String> heard = listen(s.first);
    registerAtTheOldHss(s, s.second, B);
    return heard;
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
    var ulr = Unchecked.ulr(mme, ALICE).putText(Avp.DESTINATION_HOST, AgentHost.OLD_HSS);
    s.succeed(Unchecked.send(mme.port(), site, ulr));
  }

  private static void route(Story s, String imsis) {
    IntStream.of(A, B, C).forEach(site -> s.agent(site).routeAway(imsis, imsis));
    s.run(100);
  }
}
