package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.CancelTrapsTest.returnThrough;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Result;
import io.kestrel.simulator.traffic.Port;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Unchecked;
import io.kestrel.simulator.world.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ways to mistake something for evidence that a notice has arrived, or that it never will. */
class EvidenceTrapsTest {
  @Test
  void aRetransmissionDoesNotOvertakeTheCancelThatItsOriginalWentBehind() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.stallTo(s.first, A);
      s.succeed(s.second.register(ALICE, B));
      s.assertFails(s.first.register(ALICE, List.of(A, C), 1500 * MS));
      s.heal();
      s.succeed(s.first.register(ALICE, C));
      s.assertServedOnlyBy(s.first);
    });
  }

  @Test
  void aRetransmissionWaitsForAnUpdateOnAnotherRoute() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.stallTo(s.first, A);
      s.succeed(s.operator.setUplink(0, B, 1000));
      s.run(500);
      s.assertFails(s.first.register(ALICE, List.of(A, C), 1500 * MS));
    });
  }

  /** The owner applies an entry before its disk says that it is committed, and so may again. */
  @ParameterizedTest
  @ValueSource(ints = {A, B})
  void aSenderThatRestartsNeitherRepeatsItsCopyNorDisownsIt(int site) {
    tell(s -> {
      List<String> heard = listen(s, s.first.port());
      s.succeed(s.first.register(ALICE, site));
      s.run(300);
      s.first.port().sockets(site).forEach(socket -> socket.peer().hold());
      s.succeed(s.second.register(ALICE, site));
      s.restart(site);
      s.run(1000);
      s.assertFails(s.first.register(ALICE, C));
      assertThat(heard).isEmpty();
      s.heal();
      returnThrough(s, C);
      s.assertServedOnlyBy(s.first);
      assertThat(heard).containsExactly("CLR");
    });
  }

  @Test
  void aCancelIsRepeatedBehindTheFirstOfUlasByThreeRoutes() {
    tell(s -> {
      List<String> heard = listen(s, s.first.port());
      holdAUla(s, heard);
      s.succeed(s.first.register(ALICE, C));
      s.succeed(s.first.register(ALICE, C));
      s.succeed(s.second.register(ALICE, B));
      s.run(500);
      s.assertServedOnlyBy(s.second);
      assertThat(heard).containsExactly("CLR", "ULA", "CLR");
    });
  }

  @Test
  void anMmeThatReturnsElsewhereAndLeavesIsCancelledBehindItsFirstUla() {
    tell(s -> {
      List<String> heard = listen(s, s.first.port());
      holdAUla(s, heard);
      s.agent(A).pause();
      s.run(250);
      s.succeed(s.second.register(ALICE, B));
      s.succeed(s.first.register(ALICE, C));
      s.succeed(s.second.register(ALICE, B));
      s.run(300);
      s.assertServedOnlyBy(s.second);
      assertThat(heard).endsWith("CLR", "ULA", "CLR");
    });
  }

  @Test
  void theAnswerToAnUpdateDoesNotEndANewerCancel() {
    tell(s -> {
      List<String> heard = listen(s, s.first.port());
      s.succeed(s.first.register(ALICE, A));
      s.first.port().sockets(A).forEach(socket -> socket.setStalled(true));
      s.succeed(s.operator.setUplink(0, B, 1000));
      s.run(500);
      s.succeed(s.second.register(ALICE, B));
      s.assertServedOnlyBy(s.second);
      assertThat(heard).containsExactly("IDR", "CLR");
    });
  }

  @Test
  void aCancelThatARelayPutsAheadOfItsUlaIsRepeated() {
    tell(s -> {
      Port relay = Unchecked.connectRelay(s.world, List.of(s.agent(A)));
      List<String> heard = listen(s, relay);
      Unchecked.listen(s.first, s.first.port(), heard);
      s.succeed(s.first.register(ALICE, C));
      s.run(13_000);
      Unchecked.delay(relay, Command.UPDATE_LOCATION, SECOND);
      sendUlr(s, relay, heard);
      s.succeed(s.second.register(ALICE, B));
      s.assertServedOnlyBy(s.second);
      assertThat(heard).containsExactly("CLR", "ULA", "CLR");
    });
  }

  @Test
  void aRelayThatGaveACancelToTheWinnerGetsItAgainOnlyOnceItReachesItsMme() {
    tell(s -> {
      List<String> strayed = new ArrayList<>();
      Port relay = leaveBehindACarelessRelay(s, strayed);
      s.run(70_000);
      assertThat(strayed).containsOnlyOnce(TestSubscribers.imsi(ALICE));
      Unchecked.deliver(relay, s.first);
      s.run(12_000);
      assertThat(s.first.belief(ALICE).serves()).isFalse();
      s.first.port().setAway(false);
    });
  }

  @Test
  void aCancelTakesARelayIfItsMmesOwnConnectionLacksS6a() {
    tell(s -> {
      Port relay = Unchecked.connectRelay(s.world, List.of(s.agent(A)));
      Unchecked.connectForSms(s.world, s.first, List.of(s.agent(A), s.agent(C)));
      List<String> heard = listen(s, relay);
      s.succeed(s.first.register(ALICE, C));
      s.first.port().setAway(true);
      s.run(1000);
      s.succeed(s.second.register(ALICE, B));
      s.run(12_000);
      assertThat(heard).contains("CLR");
      s.first.port().setAway(false);
    });
  }

  @Test
  void cancelsToAnMmeThatNeverAnswersThemDoNotShutItsPhoneOut() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      Unchecked.answerWithin(s.first, 100_000 * SECOND);
      s.succeed(s.second.register(ALICE, B));
      s.runUpTo(60_000);
      int attempts = 1;
      for (; !s.await(s.first.register(ALICE, C)).succeeded(); attempts++) {
        assertThat(attempts).isLessThan(3);
        s.run(10_000); // T3411.
      }
      Unchecked.answerWithin(s.first, 0);
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 2150, 2250, 2350})
  void aPhoneWhoseAttemptsJustMissTheGapBetweenTwoCancelsGetsInByItsThird(int millis) {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      Unchecked.answerWithin(s.first, 100_000 * SECOND);
      s.succeed(s.second.register(ALICE, B));
      s.run(millis);
      for (int attempts = 1; !s.await(s.first.register(ALICE, C)).succeeded(); attempts++) {
        assertThat(attempts).isLessThan(3);
        s.run(10_000); // T3411.
      }
      Unchecked.answerWithin(s.first, 0);
    });
  }

  @Test
  void anUnansweredCancelIsRepeatedAfter13SecondsThoughAUlrHasWaitedForIt() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      List<String> heard = listen(s, s.first.port());
      Unchecked.answerWithin(s.first, 100_000 * SECOND);
      s.succeed(s.second.register(ALICE, B));
      s.run(3000);
      s.assertFails(s.first.register(ALICE, C));
      s.run(10_000);
      assertThat(heard).containsExactly("CLR", "CLR");
      Unchecked.answerWithin(s.first, 0);
    });
  }

  @Test
  void aCancelOnTheWireOutlastsItsAgentAndStillComesFirst() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      List<Socket> wires = s.first.port().sockets(A).stream().map(Socket::peer).toList();
      wires.forEach(Socket::hold);
      s.succeed(s.second.register(ALICE, B));
      s.run(50);
      wires.forEach(Socket::reset);
      s.world.after(5 * SECOND, () -> wires.forEach(wire -> wire.setStalled(false)));
      returnThrough(s, C);
      s.run(5000);
      s.assertServedOnlyBy(s.first);
    });
  }

  @ParameterizedTest
  @CsvSource({"5000, false", "8500, true"})
  void aStalledPathKeepsItsConnectionForEightSeconds(long millis, boolean reset) {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      Socket connection = s.first.port().sockets(A).getFirst();
      s.stallTo(s.first, A);
      s.succeed(s.second.register(ALICE, B));
      s.run(millis);
      s.assertServedOnlyBy(s.second);
      assertThat(connection.isClosed()).isEqualTo(reset);
    });
  }

  @ParameterizedTest
  @CsvSource({"0, 10, 80", "0, 100, 80", "2, 10, 250", "2, 100, 250", "2, 250, 80", "2, 400, 80"})
  void aPhoneThatReturnsSucceedsAtOnceOrWaitsOnlyForItsCla(int site, long gap, long limitMillis) {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.runUpTo(3000);
      Reply away = s.second.register(ALICE, A);
      s.run(gap);
      assertThat(s.millisOf(s.first.register(ALICE, site))).isLessThan(limitMillis);
      s.succeed(away);
      s.assertServedOnlyBy(s.first);
    });
  }

  @Test
  void aParkedCancelTakesTheWayOfItsMmesNextUlrAndSoDoesNotBlockIt() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, C));
      s.first.port().setAway(true);
      s.run(100);
      s.succeed(s.second.register(ALICE, B));
      s.run(500);
      Unchecked.answerWithin(s.first, 5 * SECOND);
      s.first.port().setAway(false);
      s.awaitCancel(s.first);
      assertThat(s.millisOf(s.first.register(ALICE, C))).isLessThan(80);
      Unchecked.answerWithin(s.first, 0);
    });
  }

  @Test
  void anMmeThatRefusesEveryCancelIsAskedEverMoreSeldom() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      Unchecked.refuseFirst(s.first, 12, Result.COMMAND_UNSUPPORTED);
      s.succeed(s.second.register(ALICE, B));
      s.run(100_000);
      assertThat(s.first.belief(ALICE).serves()).as("fewer than 13 copies").isTrue();
      s.run(40_000);
      s.assertServedOnlyBy(s.second);
    });
  }

  /** The phone moves to the second MME, to which a relay gives what is meant for the first. */
  private static Port leaveBehindACarelessRelay(Story s, List<String> strayed) {
    Port relay = Unchecked.connectRelay(s.world, List.of(s.agent(A), s.agent(C)));
    s.succeed(s.first.register(ALICE, C));
    s.run(1000);
    sendUlr(s, relay, new ArrayList<>());
    s.first.port().setAway(true);
    Unchecked.misdeliver(relay, s.first, s.second, strayed);
    s.succeed(s.second.register(ALICE, B));
    return relay;
  }

  private static List<String> listen(Story s, Port port) {
    List<String> heard = new ArrayList<>();
    Unchecked.listen(s.first, port, heard);
    return heard;
  }

  /** The first MME registers through site a, and that ULA comes only with the heal. */
  private static void holdAUla(Story s, List<String> heard) {
    s.succeed(s.first.register(ALICE, A));
    s.stallTo(s.first, A);
    sendUlr(s, s.first.port(), heard);
  }

  private static void sendUlr(Story s, Port port, List<String> heard) {
    Unchecked.send(port, A, Unchecked.ulr(s.first, ALICE))
        .then(reply -> heard.add(reply.succeeded() ? "ULA" : "failure"));
    s.run(100);
  }
}
