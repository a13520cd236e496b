package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Outcome;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.traffic.Port;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Unchecked;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Where no message shows the order of events, the phone's next ULR mends it
 * (docs/development/limits.md).
 */
class UnknowableOrderTest {
  /** It has the bytes of a retransmission that is over 70 s late, so that cannot be refused. */
  @Test
  void aFailoverReplacesAnOldRegistration() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, C));
      s.run(75_000);
      s.cluster.hosts(B).forEach(host -> host.losePower());
      s.succeed(s.second.register(ALICE, List.of(B, C), 3 * SECOND));
    });
  }

  @Test
  void allSitesAgreeOnAUlrInDoubtAndItsRepeatSettlesIt() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.node(B).pause();
      s.node(C).pause();
      assertThat(s.await(s.second.register(ALICE, A)).outcome()).isEqualTo(Outcome.IN_DOUBT);
      s.heal();
      s.run(2000);
      s.assertRegisteredAt(s.second);
      s.awaitCancel(s.first);
      assertMendedByTheNextUlr(s, s.second);
    });
  }

  /** The checker knows the true order, so this is a phone that it does not watch. */
  @ParameterizedTest
  @CsvSource({"2000, false", "75000, true"})
  void aLateUlrCountsAsAReturnAndTheOtherMmeIsTold(int lateMillis, boolean retransmitted) {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      List.of(s.first, s.second)
          .forEach(mme -> Unchecked.answerFor(mme, Card.INDEX, Result.SUCCESS));
      List<String> heard = new ArrayList<>();
      Unchecked.listen(s.second, s.second.port(), heard);
      MessageWriter held = Unchecked.ulr(s.first, Card.INDEX);
      s.run(3000);
      s.succeed(RevokedSimTest.register(s.second));
      s.run(lateMillis);
      s.succeed(Unchecked.send(s.first.port(), C, retransmitted ? held.markRetransmitted() : held));
      s.run(1000);
      assertThat(heard).containsExactly("CLR");
      RevokedSimTest.assertRoutedTo(s.first, card);

      s.succeed(RevokedSimTest.register(s.second));
      RevokedSimTest.assertRoutedTo(s.second, card);
      card.delete();
    });
  }

  @Test
  void aFailoverYieldsToARecentRegistration() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, C));
      s.run(10_000);
      s.cluster.hosts(B).forEach(host -> host.losePower());
      Reply failover = s.await(s.second.register(ALICE, List.of(B, C), 3 * SECOND));
      assertThat(failover.outcome()).as("the failover").isEqualTo(Outcome.IN_DOUBT);
      s.assertServedOnlyBy(s.first);
      assertMendedByTheNextUlr(s, s.second);
    });
  }

  @Test
  void andToARecentRemovalFromSms() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, C));
      MessageWriter removal = Unchecked.nor(s.first, ALICE).putInt32(Avp.NOR_FLAGS, 1 << 9);
      s.succeed(Unchecked.send(s.first.port(), C, removal));
      s.run(10_000);
      s.cluster.hosts(B).forEach(host -> host.losePower());
      Reply failover = s.await(s.first.register(ALICE, List.of(B, C), 3 * SECOND));
      assertThat(failover.outcome()).as("the failover").isEqualTo(Outcome.IN_DOUBT);
      assertMendedByTheNextUlr(s, s.first);
    });
  }

  @Test
  void aVeryLateCancelDetachesAPhoneButLeavesItsRegistration() {
    tell(s -> {
      Port relay = Unchecked.connectRelay(s.world, List.of(s.agent(A)));
      Unchecked.listen(s.first, relay, new ArrayList<>());
      Unchecked.delay(relay, Command.CANCEL_LOCATION, 40 * SECOND);
      s.run(500);
      s.succeed(Unchecked.send(relay, A, Unchecked.ulr(s.first, ALICE)));
      s.succeed(s.second.register(ALICE, B));
      s.run(1000);
      Unchecked.delay(relay, Command.CANCEL_LOCATION, 0);
      s.run(30_000);
      s.succeed(s.first.register(ALICE, C));
      s.run(15_000);
      assertThat(s.first.belief(ALICE).serves()).as("still served").isFalse();
      s.assertRegisteredAt(s.first);
      assertMendedByTheNextUlr(s, s.first);
    });
  }

  private static void assertMendedByTheNextUlr(Story s, Mme mme) {
    s.succeed(mme.register(ALICE, C));
    s.assertServedOnlyBy(mme);
  }
}
