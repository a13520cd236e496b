package io.kestrel.simulator.traps;

import static io.kestrel.protocol.PeerReport.DeliveryCause.DELIVERED;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.PeerReport.DeliveryCause;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.SmsCentre;
import io.kestrel.simulator.traffic.Unchecked;
import io.kestrel.simulator.world.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ways to forget an SMS centre that waits for a phone, or to keep it waiting for nothing. */
class MessageWaitingTrapsTest {
  /** SMS-Register-Request (TS 29.272 7.3.162). */
  private static final int SMS_NOT_PREFERRED = 1;

  @Test
  void aWaitingCentreOutlastsEveryDiskAndIsAlertedWhenItReturns() {
    tell(s -> {
      SmsCentre centre = s.clients.centre();
      registerLongAgo(s);
      s.succeed(centre.reportAbsent(ALICE, B));
      for (int site : List.of(A, B, C)) {
        s.wipe(site);
        s.heal();
      }
      assertThat(centre.awaited()).isNotEmpty();

      centre.port().setAway(true);
      s.succeed(s.first.notifyReadyForSm(ALICE, C, false));
      List.of(A, B, C).forEach(s::reboot);
      s.run(3000);
      assertThat(centre.awaited()).isNotEmpty();
      centre.port().setAway(false);
      s.run(8000);
      assertThat(centre.awaited()).isEmpty();
    });
  }

  @Test
  void aReportThatNoMmeKnowsOfHoldsTextsBackOnlyForAWhile() {
    tell(s -> {
      SmsCentre centre = s.clients.centre();
      registerLongAgo(s);
      s.succeed(centre.reportAbsent(ALICE, B));
      s.run(30_000);
      s.wipe(A);
      s.heal();
      assertThat(centre.awaited()).isNotEmpty();
      s.run(75_000);
      assertThat(centre.awaited()).isEmpty();
      s.succeed(centre.query(ALICE, C));
    });
  }

  @Test
  void aLaterSuchReportIsAlertedToo() {
    tell(s -> {
      SmsCentre centre = s.clients.centre();
      registerLongAgo(s);
      s.succeed(centre.reportAbsent(ALICE, B));
      s.run(160_000);
      s.succeed(centre.reportAbsent(ALICE, C));
      assertThat(centre.awaited()).isNotEmpty();
      s.wipe(A);
      s.heal();
      s.run(105_000);
      assertThat(centre.awaited()).isEmpty();
    });
  }

  @Test
  void aRetransmittedDeliveryDoesNotLoseTheAlertForALaterText() {
    tell(s -> {
      SmsCentre centre = s.clients.centre();
      registerLongAgo(s);
      MessageWriter delivered = Unchecked.rdr(centre, ALICE, DELIVERED);
      s.succeed(centre.reportAbsent(ALICE, B));
      assertThat(send(s, delivered.markRetransmitted())).isEqualTo("2001");
      s.succeed(s.first.notifyReadyForSm(ALICE, A, false));
      s.run(3000);
      assertThat(centre.awaited()).isEmpty();
    });
  }

  @ParameterizedTest
  @CsvSource({"ABSENT, true", "ABSENT, false", "MEMORY_FULL, true", "MEMORY_FULL, false"})
  void aRetransmittedFailureDoesNotHideAPhoneThatIsBack(DeliveryCause cause, boolean byNor) {
    tell(s -> {
      SmsCentre centre = s.clients.centre();
      registerLongAgo(s);
      MessageWriter failed = Unchecked.rdr(centre, ALICE, cause);
      assertThat(send(s, failed.markRetransmitted())).isEqualTo("2001");
      if (byNor) {
        s.succeed(s.first.notifyReadyForSm(ALICE, A, true));
      } else {
        assertThat(send(s, Unchecked.rdr(centre, ALICE, DELIVERED))).isEqualTo("2001");
      }
      s.run(3000);
      assertThat(send(s, failed)).isEqualTo("3002");
      assertThat(send(s, Unchecked.srr(ALICE))).isEqualTo("2001 at 1");
    });
  }

  @Test
  void aPhoneThatIsReportedAbsentIsNotCalledDeregistered() {
    tell(s -> {
      registerLongAgo(s);
      s.succeed(s.clients.centre().reportAbsent(ALICE, B));
      assertThat(send(s, Unchecked.srr(ALICE))).startsWith("e5550").endsWith(" registered");
      s.succeed(s.first.notifyReadyForSm(ALICE, A, false));
    });
  }

  @Test
  void aLateUlrOfTheRegisteredMmeDoesNotEndItsRegistrationForSms() {
    tell(s -> {
      MessageWriter lost =
          Unchecked.ulr(s.first, ALICE).putInt32(Avp.SMS_REGISTER_REQUEST, SMS_NOT_PREFERRED);
      s.succeed(s.first.register(ALICE, A));
      s.run(1000);
      s.await(Unchecked.send(s.first.port(), C, lost.markRetransmitted()));
      assertThat(send(s, Unchecked.srr(ALICE))).isEqualTo("2001 at 1");
    });
  }

  @Test
  void norDoesOneThatSpellsItsNameInAnotherCase() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.succeed(Unchecked.send(s.first.port(), A, Unchecked.ulrInCapitals(s.first, ALICE)));
      assertThat(send(s, Unchecked.srr(ALICE))).isEqualTo("2001 at 1");
    });
  }

  @Test
  void anAlertThatOvertakesTheAnswerToAnSrrIsRepeated() {
    tell(s -> attachBeforeASlowAnswer(s, () -> {}));
  }

  @Test
  void alsoIfTheOwnersClockJumps() {
    tell(s -> attachBeforeASlowAnswer(s, () -> s.node(A).jumpClock(27 * SECOND)));
  }

  @Test
  void alsoIfTheFirstWasRefused() {
    tell(s -> {
      s.clients.centre().refuseNextAlert();
      attachBeforeASlowAnswer(s, () -> {});
    });
  }

  @Test
  void alsoIfBothHappen() {
    tell(s -> {
      s.clients.centre().refuseNextAlert();
      attachBeforeASlowAnswer(s, () -> s.node(A).jumpClock(27 * SECOND));
    });
  }

  private static void attachBeforeASlowAnswer(Story s, Runnable fault) {
    SmsCentre centre = s.clients.centre();
    List<Socket> toCentre = centre.port().sockets(B).stream().map(Socket::peer).toList();
    toCentre.forEach(socket -> socket.setStalled(true));
    Reply srr = centre.queryAndWait(ALICE, B);
    s.run(300);
    s.succeed(s.first.register(ALICE, A));
    s.run(300);
    fault.run();
    s.run(1500);
    toCentre.forEach(socket -> socket.setStalled(false));
    s.succeed(srr);
    assertThat(centre.awaited()).as("the numbers that were promised an alert").hasSize(1);
    s.run(15_000);
    assertThat(centre.awaited()).as("the numbers that still wait").isEmpty();
  }

  /** So long ago that the registration refuses no retransmission. */
  private static void registerLongAgo(Story s) {
    s.succeed(s.first.register(ALICE, A));
    s.run(75_000);
  }

  private static String send(Story s, MessageWriter request) {
    return Unchecked.summary(s.await(Unchecked.send(s.clients.centre().port(), C, request)));
  }
}
