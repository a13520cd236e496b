package io.kestrel.simulator.traps;

import static io.kestrel.protocol.PeerReport.DeliveryCause.DELIVERED;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.PeerReport.DeliveryCause;
import io.kestrel.simulator.traffic.SmsCentre;
import io.kestrel.simulator.traffic.Unchecked;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ways to forget an SMS centre that waits for a phone, or to keep it waiting for nothing. */
class MessageWaitingTrapsTest {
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

  /** So long ago that the registration refuses no retransmission. */
  private static void registerLongAgo(Story s) {
    s.succeed(s.first.register(ALICE, A));
    s.run(75_000);
  }

  private static String send(Story s, MessageWriter request) {
    return Unchecked.summary(s.await(Unchecked.send(s.clients.centre().port(), C, request)));
  }
}
