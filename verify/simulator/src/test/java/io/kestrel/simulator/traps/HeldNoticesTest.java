package io.kestrel.simulator.traps;

import static io.kestrel.check.TestSubscribers.imsi;
import static io.kestrel.check.TestSubscribers.packedImsi;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Result;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Maintenance;
import io.kestrel.simulator.traffic.Port;
import io.kestrel.simulator.traffic.Unchecked;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Agents hold back the withdrawals and bars of a range that is routed away. */
class HeldNoticesTest {
  private static final int ROUTED = 40;
  private static final int MANY = 90;

  @Test
  void theyDoNotDelayTheRepeatOfAnother() {
    tell(
        1,
        Tuning.DEFAULT,
        ROUTED + 1,
        s -> {
          IntStream.rangeClosed(0, ROUTED).forEach(phone -> s.succeed(s.first.register(phone, A)));
          IntStream.of(A, B, C).forEach(site -> s.agent(site).routeAway(imsi(0), imsi(ROUTED - 1)));
          s.run(100);
          IntStream.range(0, ROUTED).forEach(phone -> cancel(s, phone));
          Unchecked.refuseFirst(s.first, 1, Result.TOO_BUSY);
          cancel(s, ROUTED);
          s.run(4000);
          assertThat(s.first.belief(ROUTED).serves()).as("still served").isFalse();
          endRoute(s, ROUTED + 1);
        });
  }

  @Test
  void norDoThoseThatWereParkedBeforeAnyAgentCouldHoldThem() {
    tell(
        1,
        Tuning.DEFAULT,
        MANY + 2,
        s -> {
          attachAndRoute(s, MANY + 2, MANY - 1);
          Unchecked.answerFor(s.first, MANY + 1, Result.TOO_BUSY);
          cancel(s, MANY + 1);
          s.run(300);
          s.first.port().setAway(true);
          IntStream.rangeClosed(0, MANY).forEach(phone -> cancel(s, phone));
          s.first.port().setAway(false);
          s.run(8000);
          assertThat(s.first.belief(MANY).serves()).as("still served").isFalse();
          Unchecked.refuseFirst(s.first, 0, Result.TOO_BUSY);
          endRoute(s, MANY + 2);
        });
  }

  @Test
  void oneWhoseRouteHasGoneDoesNotWaitBehindTheRest() {
    tell(
        1,
        Tuning.DEFAULT,
        ROUTED + 2,
        s -> {
          attachAndRoute(s, ROUTED + 2, ROUTED);
          Unchecked.answerFor(s.first, ROUTED + 1, Result.TOO_BUSY);
          IntStream.range(0, ROUTED + 2).forEach(phone -> cancel(s, phone));
          s.run(10_000);
          route(s, ROUTED - 1);
          s.run(6000);
          assertThat(IntStream.rangeClosed(0, ROUTED).filter(p -> !s.first.belief(p).serves()))
              .containsExactly(ROUTED);
          Unchecked.refuseFirst(s.first, 0, Result.TOO_BUSY);
          endRoute(s, ROUTED + 2);
        });
  }

  @Test
  void norOnceARelayThatHadLostItsMmeLeadsToItAgain() {
    tell(
        1,
        Tuning.DEFAULT,
        MANY + 2,
        s -> {
          Port relay = Unchecked.connectRelay(s.world, s.cluster.agents());
          attachAndRoute(s, MANY + 2, MANY);
          s.run(3000);
          s.first.port().setAway(true);
          s.run(500);
          IntStream.range(0, MANY + 2).forEach(phone -> cancel(s, phone));
          s.run(15_000);
          Unchecked.deliver(relay, s.first);
          route(s, MANY - 1);
          s.run(15_000);
          assertThat(IntStream.range(0, MANY + 2).filter(p -> !s.first.belief(p).serves()))
              .containsExactly(MANY, MANY + 1);
          s.first.port().setAway(false);
          endRoute(s, MANY + 2);
        });
  }

  @Test
  void anMmeThatRefusesAllIsStillSparedBesideThem() {
    tell(
        1,
        Tuning.DEFAULT,
        2 * ROUTED,
        s -> {
          attachAndRoute(s, 2 * ROUTED, ROUTED - 1);
          Unchecked.refuseFirst(s.first, Integer.MAX_VALUE, Result.TOO_BUSY);
          IntStream.range(0, 2 * ROUTED).forEach(phone -> cancel(s, phone));
          s.run(2000);
          long before = s.cluster.total("notices_refused_total");
          s.run(10_000);
          // Each of three replicas counts each refusal, and may claim one copy a second.
          assertThat(s.cluster.total("notices_refused_total") - before).isBetween(1L, 3L * 3 * 11);
          Unchecked.refuseFirst(s.first, 0, Result.TOO_BUSY);
          endRoute(s, 2 * ROUTED);
        });
  }

  private static void attachAndRoute(Story s, int phones, int last) {
    IntStream.range(0, phones).forEach(phone -> s.succeed(s.first.register(phone, A)));
    route(s, last);
  }

  private static void route(Story s, int last) {
    IntStream.of(A, B, C).forEach(site -> s.agent(site).routeAway(imsi(0), imsi(last)));
    s.run(100);
  }

  /** The held cancels go out. The phones then attach, since the record knows of no cancel. */
  private static void endRoute(Story s, int phones) {
    IntStream.of(A, B, C).forEach(site -> s.agent(site).routeAway("999", "999"));
    s.run(12_000);
    assertThat(IntStream.range(0, phones)).noneMatch(phone -> s.first.belief(phone).serves());
    IntStream.range(0, phones).forEach(phone -> s.succeed(s.first.register(phone, A)));
  }

  private static void cancel(Story s, int phone) {
    s.succeed(s.operator.call(A, new Maintenance.Cancel(packedImsi(phone))));
  }
}
