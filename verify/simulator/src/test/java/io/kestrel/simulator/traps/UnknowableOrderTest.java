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
import io.kestrel.simulator.traffic.Port;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Unchecked;
import io.kestrel.testing.FailsOnlyWith;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs. Each needs an order of events that no message shows; journal/ has the arguments. */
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
  @ExpectedToFail(
      value = "A ULR that got 3002 may take effect",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("the registered MME.*expected: 1L.*but was: 2L")
  void aUlrThatFailedDoesNotTakeThePhone() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.node(B).pause();
      s.node(C).pause();
      Reply doubted = s.await(s.second.register(ALICE, A));
      s.heal();
      s.run(2000);
      s.assertServedOnlyBy(doubted.succeeded() ? s.second : s.first);
    });
  }

  @Test
  @ExpectedToFail(
      value = "A ULR that a relay has held looks new",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("LATEST_REGISTRATION .* found #1 .#2 from earlier]")
  void aUlrThatARelayHeldDoesNotTakeThePhoneBack() {
    tell(s -> {
      Port relay = Unchecked.connectRelay(s.world, List.of(s.agent(A)));
      MessageWriter held = Unchecked.ulr(s.first, ALICE);
      s.run(3000);
      s.succeed(s.second.register(ALICE, B));
      s.run(2000);
      s.await(Unchecked.send(relay, A, held));
      s.assertServedOnlyBy(s.second);
    });
  }

  @Test
  @ExpectedToFail(
      value = "A retransmission after 70 s looks new",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("LATEST_REGISTRATION .* found #2 .#1 from earlier]")
  void aVeryLateRetransmissionDoesNotTakeThePhoneBack() {
    tell(s -> {
      MessageWriter lost = Unchecked.ulr(s.second, ALICE).markRetransmitted();
      s.run(3000);
      s.succeed(s.first.register(ALICE, B));
      s.run(75_000);
      s.await(Unchecked.send(s.second.port(), C, lost));
      s.assertServedOnlyBy(s.first);
    });
  }

  @Test
  @ExpectedToFail(
      value = "A retransmission yields to any registration of the last 70 s",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the failover].*but was: IN_DOUBT")
  void aFailoverReplacesARegistrationThatCameBeforeItsOriginal() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, C));
      s.run(10_000);
      s.cluster.hosts(B).forEach(host -> host.losePower());
      Reply failover = s.await(s.second.register(ALICE, List.of(B, C), 3 * SECOND));
      assertThat(failover.outcome()).as("the failover").isEqualTo(Outcome.SUCCESS);
    });
  }

  @Test
  @ExpectedToFail(
      value = "A retransmission changes no registration for SMS within 70 s of its MME's last ULR",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the failover].*but was: IN_DOUBT")
  void aFailoverBeginsARegistrationForSms() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, C));
      MessageWriter removal = Unchecked.nor(s.first, ALICE).putInt32(Avp.NOR_FLAGS, 1 << 9);
      s.succeed(Unchecked.send(s.first.port(), C, removal));
      s.run(10_000);
      s.cluster.hosts(B).forEach(host -> host.losePower());
      Reply failover = s.await(s.first.register(ALICE, List.of(B, C), 3 * SECOND));
      assertThat(failover.outcome()).as("the failover").isEqualTo(Outcome.SUCCESS);
    });
  }

  @Test
  @ExpectedToFail(
      value = "A CLR that a relay holds for over 12 s cancels the winner",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("still served.*but was: false")
  void aVeryLateCancelDoesNotFollowTheUlaOfAReturn() {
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
      Reply back = s.await(s.first.register(ALICE, C));
      s.run(15_000);
      assertThat(s.first.belief(ALICE).serves()).as("still served").isEqualTo(back.succeeded());
    });
  }
}
