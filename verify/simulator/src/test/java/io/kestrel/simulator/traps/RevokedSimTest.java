package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traffic.Unchecked.host;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Outcome;
import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Unchecked;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An unlocated SIM is replaced. The first MME has it, and has refused its cancel so far. */
class RevokedSimTest {
  @Test
  void itsUlrsFailUntilTheCancelIsTaken() {
    swap((s, card) -> {
      s.assertFails(register(s.first));
      s.assertFails(register(s.first));
      assertThat(card.route()).isInstanceOf(Answer.Absent.class);
      Unchecked.answerFor(s.first, Card.INDEX, Result.SUCCESS);
      s.succeed(register(s.first));
    });
  }

  @Test
  void soDoThoseOfAnotherMme() {
    swap((s, _) -> {
      s.assertFails(register(s.second));
      s.assertFails(register(s.second));
      Unchecked.answerFor(s.first, Card.INDEX, Result.SUCCESS);
      s.run(10_000);
      s.succeed(register(s.second));
    });
  }

  @Test
  void theRefusalsThatItsUlrsCauseDoNotPutTheCancelOff() {
    swap((s, _) -> {
      for (int i = 0; i < 5; i++) {
        s.assertFails(register(s.first));
      }
      Unchecked.answerFor(s.first, Card.INDEX, Result.SUCCESS);
      s.run(10_000);
      assertThat(s.cluster.isSettled()).isTrue();
    });
  }

  @Test
  void aUlrOutlastsAFewRefusals() {
    swap((s, _) -> {
      s.run(20_000); // The cancel now rests for long.
      Reply ulr = register(s.first);
      s.run(300);
      Unchecked.answerFor(s.first, Card.INDEX, Result.SUCCESS);
      s.succeed(ulr);
    });
  }

  @Test
  void theFailoverOfItsRefusedUlrDoesNotDisplaceTheNewSim() {
    swapAfterAMove((s, card) -> {
      s.succeed(register(s.second));
      Unchecked.answerFor(s.first, Card.INDEX, Result.SUCCESS);
      MessageWriter ulr = Unchecked.ulr(s.first, Card.INDEX);
      s.assertFails(Unchecked.send(s.first.port(), A, ulr));
      s.run(500);
      s.await(Unchecked.send(s.first.port(), Story.B, ulr));
      assertRoutedTo(s.second, card);
    });
  }

  @Test
  void itsUlrDoesNotDisplaceTheNewSim() {
    swapAfterAMove((s, card) -> {
      s.succeed(register(s.second));
      Unchecked.answerFor(s.first, Card.INDEX, Result.SUCCESS);
      s.await(register(s.first));
      assertRoutedTo(s.second, card);

      s.run(500);
      s.succeed(register(s.first)); // This can only be the new SIM, which has moved.
      assertRoutedTo(s.first, card);
    });
  }

  /** Until that MME has accepted the cancel, its ULR may be the old SIM's. */
  @Test
  void theNewSimMovesThereAtItsSecondAttempt() {
    swapAfterAMove((s, card) -> {
      s.succeed(register(s.second));
      Unchecked.answerFor(s.first, Card.INDEX, Result.SUCCESS);
      assertThat(card.fetchAs(host(s.first).key(), A, 1)).isNotEmpty();
      assertThat(s.await(register(s.first)).outcome())
          .as("the new SIM's ULR")
          .isEqualTo(Outcome.REFUSED);
      s.run(10_000); // T3411
      s.succeed(register(s.first));
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneThatWasWaitingWhenThatRegistered(boolean retransmitted) {
    swapAfterAMove((s, card) -> {
      Unchecked.answerFor(s.first, Card.INDEX, Result.SUCCESS);
      s.stallTo(s.first, A);
      Reply old = register(s.first);
      s.run(100);
      MessageWriter ulr = Unchecked.ulr(s.second, Card.INDEX);
      s.succeed(Unchecked.send(s.second.port(), A, retransmitted ? ulr.markRetransmitted() : ulr));
      s.heal();
      s.await(old);
      assertRoutedTo(s.second, card);
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void aUlrThatWaitsDoesNotYieldToADeliveredText(int furtherMillis) {
    swap((s, card) -> {
      Reply ulr = register(s.first);
      s.run(100);
      reportDelivery(s);
      s.run(furtherMillis);
      Unchecked.answerFor(s.first, Card.INDEX, Result.SUCCESS);
      s.succeed(ulr);
      assertRoutedTo(s.first, card);
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butStillToARegistrationBesideThatText(boolean textFirst) {
    swapAfterAMove((s, card) -> {
      Unchecked.answerFor(s.first, Card.INDEX, Result.SUCCESS);
      s.stallTo(s.first, A);
      Reply old = register(s.first);
      s.run(100);
      if (textFirst) {
        reportDelivery(s);
        s.run(150);
      }
      // A retransmission overtakes no ULR that waits, but it would yield to the text.
      MessageWriter ulr = Unchecked.ulr(s.second, Card.INDEX);
      s.succeed(Unchecked.send(s.second.port(), A, textFirst ? ulr : ulr.markRetransmitted()));
      reportDelivery(s);
      s.heal();
      s.await(old);
      assertRoutedTo(s.second, card);
    });
  }

  private static void reportDelivery(Story s) {
    var report =
        new PeerReport.ReportDelivery(
            TestSubscribers.packedImsi(Card.INDEX),
            Digits.NONE,
            new ServiceCentre(new Host("smsc", "realm"), Digits.pack("4477")),
            PeerReport.DeliveryCause.DELIVERED,
            false,
            Absence.UNEXPLAINED);
    s.succeed(s.operator.call(A, report));
  }

  private static void swap(BiConsumer<Story, Card> plot) {
    swap(
        s -> s.succeed(s.operator.call(A, new Maintenance.Suspect(0, List.of(host(s.first))))),
        plot);
  }

  /** The old SIM had left the first MME, whose cancel thus holds no other MME back. */
  private static void swapAfterAMove(BiConsumer<Story, Card> plot) {
    swap(
        s -> {
          s.succeed(register(s.first));
          s.succeed(register(s.second));
        },
        (s, card) -> {
          s.run(75_000); // A retransmission yields to any change of the last 70 s.
          plot.accept(s, card);
        });
  }

  private static void swap(Consumer<Story> before, BiConsumer<Story, Card> plot) {
    tell(s -> {
      new Card(s, 1).put(0);
      Unchecked.answerFor(s.first, Card.INDEX, Result.TOO_BUSY);
      Unchecked.answerFor(s.second, Card.INDEX, Result.SUCCESS);
      before.accept(s);
      Card card = new Card(s, 2).put(0);
      s.run(500);
      plot.accept(s, card);
      card.delete();
    });
  }

  static Reply register(Mme mme) {
    return Unchecked.send(mme.port(), A, Unchecked.ulr(mme, Card.INDEX));
  }

  static void assertRoutedTo(Mme mme, Card card) {
    assertThat(card.route())
        .isInstanceOfSatisfying(
            Answer.SmsRoute.class,
            route -> assertThat(route.mme().host().key()).isEqualTo(host(mme).key()));
  }
}
