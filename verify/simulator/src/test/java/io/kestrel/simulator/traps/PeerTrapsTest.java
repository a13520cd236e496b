package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Maintenance;
import io.kestrel.simulator.traffic.Port;
import io.kestrel.simulator.traffic.Unchecked;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Peers that fail over late, throttle us, or die behind a relay. */
class PeerTrapsTest {
  @Test
  void everyAgentHearsOfAPeerThatIsForgotten() {
    tell(s -> {
      List<Long> retired = new ArrayList<>();
      s.agent(C).administer((client, _) -> client.onRetired(retired::add), _ -> {});
      s.succeed(s.operator.call(A, new Maintenance.Forget(0, 77)));
      s.run(100);
      assertThat(retired).contains(77L);
    });
  }

  private static final int PHONES = 60;

  @Test
  void aRetransmittedPurDoesNotPurgeALaterRegistration() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.run(200);
      MessageWriter pur = Unchecked.pur(s.first, ALICE);
      assertThat(send(s, s.first.port(), A, pur)).isEqualTo("2001");
      assertThat(send(s, s.first.port(), C, pur.markRetransmitted())).isEqualTo("2001");
      s.run(3000);
      s.succeed(s.first.register(ALICE, B));
      s.run(3000);
      assertThat(send(s, s.first.port(), B, pur)).isEqualTo("3002");
      assertThat(route(s)).isEqualTo("2001 at 1");
    });
  }

  @Test
  void aUlrThatFailsOverAfterTwoWatchdogPeriodsDoesNotWin() {
    tell(s -> {
      MessageWriter lost = Unchecked.ulr(s.first, ALICE);
      s.run(1000);
      s.succeed(s.second.register(ALICE, B));
      s.run(63_000);
      assertThat(send(s, s.first.port(), C, lost.markRetransmitted())).isEqualTo("3002");
      assertThat(route(s)).isEqualTo("2001 at 2");
    });
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 78000", "false, 0", "false, 20000", "false, 78000"})
  void aUlrThatIsHeldUpBeforeTheAgentDoesNotWin(boolean owedACancel, int millis) {
    tell(s -> {
      int bob = ALICE - 1;
      s.succeed(s.first.register(bob, A));
      s.run(1200);
      s.first.port().sockets(A).forEach(socket -> socket.setStalled(true));
      if (owedACancel) {
        s.succeed(s.second.register(bob, B));
      }
      s.assertFails(s.first.register(ALICE, A));
      s.succeed(s.second.register(ALICE, B));
      s.run(millis);
      s.assertServedOnlyBy(s.second);
      s.run(500);
      s.succeed(s.first.register(ALICE, A));
    });
  }

  @Test
  void anUpdateFromBeforeAPurgeDoesNotFollowTheNextUla() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.run(3000);
      s.stallTo(s.first, A);
      s.operator.setUplink(0, A, 1000);
      while (s.replica(A).noticesOwed() == 0) {
        s.run(1);
      }
      s.first.purge(ALICE, B);
      s.run(35);
      s.succeed(s.operator.setUplink(0, A, 2000));
      s.run(180);
      var ulr = s.first.register(ALICE, B);
      s.run(90);
      s.heal();
      s.succeed(ulr);
    });
  }

  @Test
  void aCancelThatIsThrottledIsSentAgain() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      Unchecked.refuseFirst(s.first, 5, Result.UNABLE_TO_COMPLY);
      s.succeed(s.second.register(ALICE, B));
      s.run(1000);
      assertThat(s.replica(A).noticesOwed()).isEqualTo(1);
      s.run(15_000);
      assertThat(s.replica(A).noticesOwed()).isZero();
    });
  }

  @Test
  void anMmeThatIsDeadBehindARelayGetsOnlyProbes() {
    tell(s -> {
      Unchecked.connectRelay(s.world, s.cluster.agents());
      s.succeed(s.first.register(ALICE, A));
      s.run(3000);
      s.first.port().setAway(true);
      s.run(500);
      s.succeed(s.second.register(ALICE, B));
      s.run(15_000);
      long sent = s.cluster.total("notices_sent_total");
      s.run(15_000);
      assertThat(s.cluster.total("notices_sent_total") - sent).isBetween(1L, 3L);
      s.first.port().setAway(false);
    });
  }

  @Test
  void aCancelFollowsAProxyThatHasReconnected() {
    tell(s -> {
      Port proxy = Unchecked.connectProxy(s.world, List.of(s.agent(A)));
      Unchecked.deliver(proxy, s.first);
      registerThrough(s, proxy);
      proxy.setAway(true);
      s.run(100);
      proxy.setAway(false);
      assertCancelledWithin(s, 2000);
    });
  }

  @Test
  void aCancelLeavesARelayThatHasLostItsMme() {
    tell(s -> {
      Port lost = Unchecked.connectRelay(s.world, "lost", List.of(s.agent(A)));
      Port sound = Unchecked.connectRelay(s.world, "sound", List.of(s.agent(A)));
      Unchecked.deliver(sound, s.first);
      registerThrough(s, lost);
      assertCancelledWithin(s, 15_000);
    });
  }

  /** The first MME has no other way afterwards. */
  private static void registerThrough(Story s, Port relay) {
    s.succeed(s.first.register(ALICE, C));
    s.run(1000);
    s.succeed(Unchecked.send(relay, A, Unchecked.ulr(s.first, ALICE)));
    s.first.port().setAway(true);
    s.run(14_000);
  }

  private static void assertCancelledWithin(Story s, long millis) {
    s.succeed(s.second.register(ALICE, B));
    s.run(millis);
    assertThat(s.first.belief(ALICE).serves()).as("the first MME serves").isFalse();
    s.first.port().setAway(false);
  }

  @Test
  void anSmsProxyDrawsNoneOfAnAbsentMmesCancels() {
    tell(1, Tuning.DEFAULT, PHONES, s -> assertThat(claimsBesideAnSmsProxy(s)).isZero());
  }

  /** In ten seconds, while an MME is away and owed the cancels of all subscribers. */
  private static long claimsBesideAnSmsProxy(Story s) {
    Port proxy = Unchecked.connectSmsProxy(s.world, s.cluster.agents());
    s.run(1000);
    send(s, proxy, A, Unchecked.srr(ALICE));
    IntStream.range(ALICE, PHONES).forEach(phone -> s.succeed(s.first.register(phone, A)));
    s.run(3000);
    s.first.port().setAway(true);
    s.run(500);
    IntStream.range(ALICE, PHONES).forEach(phone -> s.succeed(s.second.register(phone, B)));
    s.run(15_000);
    long before = s.cluster.total("notices_claimed_total");
    s.run(10_000);
    long claims = s.cluster.total("notices_claimed_total") - before;
    s.first.port().setAway(false);
    return claims;
  }

  private static String route(Story s) {
    return send(s, s.clients.ports().getLast(), A, Unchecked.srr(ALICE));
  }

  private static String send(Story s, Port port, int site, MessageWriter request) {
    return Unchecked.summary(s.await(Unchecked.send(port, site, request)));
  }
}
