package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.PeerReport.DeliveryCause;
import io.kestrel.protocol.Readiness;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.SmsCentre;
import io.kestrel.simulator.traffic.Unchecked;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is back after a moment costs no request. */
class ShortAbsenceTest {
  @ParameterizedTest
  @ValueSource(ints = {A, B})
  void aSiteThatHasPausedDoesNotTakeItselfForCutOff(int site) {
    tell(s -> {
      s.succeed(s.first.register(ALICE, site));
      for (int pause = 0; pause < 20; pause++) { // Only some begin with the queued heartbeats.
        Reply underWay = s.query(site);
        s.run(10);
        s.cluster.hosts(site).forEach(Host::pause);
        s.run(700);
        s.cluster.hosts(site).forEach(Host::resume);
        for (int millis = 0; millis < 50; millis++) {
          s.run(1);
          assertThat(s.replica(site).readiness()).isEqualTo(Readiness.SERVING);
        }
        s.succeed(underWay);
        s.run(7000); // Ownership returns.
      }
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {A, B})
  void aPauseOfASecondCostsNoUlr(int site) {
    tell(s -> {
      for (int pause = 0; pause < 10; pause++) {
        s.cluster.hosts(site).forEach(Host::pause);
        s.run(10);
        Reply ulr = s.first.register(ALICE, site);
        s.run(1000);
        s.cluster.hosts(site).forEach(Host::resume);
        assertThat(s.await(ulr).succeeded()).as("the ULR of the pause").isTrue();
        s.run(7000);
      }
    });
  }

  @Test
  void aPauseOfAnAgentCostsNoPur() {
    tell(s -> s.succeed(sendInAPause(s, () -> s.first.purge(ALICE, B))));
  }

  @ParameterizedTest
  @EnumSource(names = {"ABSENT", "MEMORY_FULL"})
  void aPauseOfAnAgentCostsNoReportOfAFailedText(DeliveryCause cause) {
    tell(s -> {
      SmsCentre centre = s.clients.centre();
      s.succeed(
          sendInAPause(
              s, () -> Unchecked.send(centre.port(), B, Unchecked.rdr(centre, ALICE, cause))));
      s.assertRegisteredAt(s.first); // The text may still have failed before that ULR.
    });
  }

  @Test
  void aPauseOfAnAgentCostsNoRemovalFromSms() {
    tell(s -> {
      s.succeed(sendInAPause(s, () -> Unchecked.send(s.first.port(), B, removal(s))));
      s.succeed(s.first.register(ALICE, A));
    });
  }

  @Test
  void aPauseOfAnAgentCostsNoUlrThatRegistersForSms() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.succeed(Unchecked.send(s.first.port(), A, removal(s)));
      s.run(3000);
      s.agent(B).pause();
      s.run(10);
      Reply ulr = s.first.register(ALICE, B);
      s.run(560);
      s.agent(B).resume();
      s.succeed(ulr);
      s.assertServedOnlyBy(s.first);
    });
  }

  @Test
  void aRemovalThatAPauseHeldUpYieldsToTheNextUlr() {
    tell(s -> assertYieldsToTheNextUlr(s, () -> removal(s)));
  }

  @Test
  void aPurThatAPauseHeldUpYieldsToTheNextUlr() {
    tell(s -> assertYieldsToTheNextUlr(s, () -> Unchecked.pur(s.first, ALICE)));
  }

  private static Reply sendInAPause(Story s, Supplier<Reply> request) {
    s.succeed(s.first.register(ALICE, A));
    s.run(3000);
    s.agent(B).pause();
    s.run(10);
    Reply reply = request.get();
    s.run(560);
    s.agent(B).resume();
    return reply;
  }

  private static void assertYieldsToTheNextUlr(Story s, Supplier<MessageWriter> request) {
    s.succeed(s.first.register(ALICE, A));
    s.run(3000);
    s.first.port().sockets(B).forEach(socket -> socket.setStalled(true));
    Reply held = Unchecked.send(s.first.port(), B, request.get());
    s.run(10);
    s.succeed(s.first.register(ALICE, A));
    s.run(500);
    s.agent(B).pause();
    s.run(570);
    s.heal();
    s.assertFails(held);
    s.assertServedOnlyBy(s.first);
  }

  private static MessageWriter removal(Story s) {
    return Unchecked.nor(s.first, ALICE).putInt32(Avp.NOR_FLAGS, 1 << 9);
  }

  /** It may have been sent at any time since its MME's last DWA. */
  @Test
  void aMoveThatWaitedInAPauseMayYieldAndItsRepeatIsServed() {
    List<Boolean> served = new ArrayList<>();
    tell(s -> {
      s.agent(B).pause();
      s.succeed(s.second.register(ALICE, A));
      Reply move = s.first.register(ALICE, B);
      s.run(500);
      s.agent(B).resume();
      served.add(s.await(move).succeeded());
      s.assertServedOnlyBy(served.getLast() ? s.first : s.second);
      s.run(10_000); // T3411
      s.succeed(s.first.register(ALICE, B));
      s.assertServedOnlyBy(s.first);
    });
    assertThat(served).contains(false);
  }

  @Test
  void aNodeThatHasYetToHearTheOtherSitesLeavesANewSubscriberToThem() {
    tell(s -> {
      s.succeed(s.operator.delete(ALICE, A));
      s.run(500);
      s.node(C).kill();
      s.run(500);
      s.succeed(s.operator.create(ALICE, A));
      s.node(C).start();
      for (int step = 0; step < 1000; step++) {
        s.stall(s.node(A), s.node(C));
        s.stall(s.node(B), s.node(C));
        s.run(1);
      }
      s.succeed(s.first.fetch(ALICE, C, 1));
    });
  }
}
