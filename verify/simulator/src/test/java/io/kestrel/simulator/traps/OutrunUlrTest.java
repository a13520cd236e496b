package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.MessageWriter;
import io.kestrel.simulator.traffic.Port;
import io.kestrel.simulator.traffic.Unchecked;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first MME has one id counter, so its later requests show that a ULR is old. */
class OutrunUlrTest {
  private static final int BOB = ALICE - 1;

  @ParameterizedTest
  @ValueSource(ints = {2, 60, 68, 100})
  void aUlrThatARelayHeldDoesNotTakeThePhoneBack(int seconds) {
    tell(s -> {
      Port relay = Unchecked.connectRelay(s.world, List.of(s.agent(A)));
      keepBusy(s, 2);
      MessageWriter held = Unchecked.ulr(s.first, ALICE);
      s.succeed(s.second.register(ALICE, B));
      keepBusy(s, seconds);
      assertThat(Unchecked.summary(s.await(Unchecked.send(relay, A, held)))).isEqualTo("3002");
      s.assertServedOnlyBy(s.second);
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {68, 71, 75, 300})
  void aVeryLateRetransmissionDoesNotTakeThePhoneBack(int seconds) {
    tell(s -> {
      MessageWriter lost = Unchecked.ulr(s.first, ALICE).markRetransmitted();
      s.succeed(s.second.register(ALICE, B));
      keepBusy(s, seconds);
      assertThat(Unchecked.summary(s.await(Unchecked.send(s.first.port(), C, lost))))
          .isEqualTo("3002");
      s.assertServedOnlyBy(s.second);
    });
  }

  @Test
  void aVeryLateCopyOfTheStandingUlrSucceeds() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      MessageWriter ulr = Unchecked.ulr(s.first, ALICE);
      s.succeed(Unchecked.send(s.first.port(), A, ulr));
      keepBusy(s, 75);
      s.succeed(Unchecked.send(s.first.port(), C, ulr.markRetransmitted()));
    });
  }

  @Test
  void aFailoverAfterAMinuteSucceeds() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      MessageWriter lost = Unchecked.ulr(s.first, ALICE).markRetransmitted();
      keepBusy(s, 64);
      s.succeed(Unchecked.send(s.first.port(), C, lost));
    });
  }

  @Test
  void anMmeThatRestartsItsCounterLowerIsServed() {
    tell(s -> {
      MessageWriter lowId = Unchecked.ulr(s.first, ALICE);
      keepBusy(s, 3);
      s.run(75_000);
      s.succeed(Unchecked.send(s.first.port(), C, lowId));
      // The checker has not followed that ULR.
      s.succeed(s.first.register(ALICE, A));
    });
  }

  @Test
  void theSecondOfAHeldQueueDoesNotTakeThePhoneBack() {
    tell(s -> {
      Port relay = Unchecked.connectRelay(s.world, List.of(s.agent(A)));
      MessageWriter first = Unchecked.pur(s.first, BOB);
      MessageWriter second = Unchecked.ulr(s.first, ALICE);
      s.succeed(s.second.register(ALICE, B));
      keepBusy(s, 5);
      Unchecked.send(relay, A, first);
      s.run(100);
      assertThat(Unchecked.summary(s.await(Unchecked.send(relay, A, second))))
          .as("the second of the queue")
          .isEqualTo("3002");
    });
  }

  private static void keepBusy(Story s, int seconds) {
    for (int i = 0; i < 4 * seconds; i++) {
      Unchecked.send(s.first.port(), B, Unchecked.pur(s.first, BOB));
      s.run(250);
    }
  }
}
