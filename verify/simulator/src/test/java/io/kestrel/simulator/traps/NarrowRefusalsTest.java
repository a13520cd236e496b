package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.MessageWriter;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Unchecked;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ULR is refused for safety only where no evidence shows it to be harmless. */
class NarrowRefusalsTest {
  private static final int BOB = ALICE - 1;

  @Test
  void aReturnThatWaitsLongForItsClaIsNoStraggler() {
    tell(s -> {
      leaveBehindAStall(s);
      Reply back = s.first.register(ALICE, C);
      s.run(700);
      endStall(s);
      s.succeed(back);
      s.assertServedOnlyBy(s.first);
    });
  }

  @Test
  void aReturnThatIsOvertakenSucceedsAndIsCancelled() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.first.port().sockets(A).forEach(socket -> socket.setStalled(true)); // The CLA.
      s.succeed(s.second.register(ALICE, A));
      s.awaitCancel(s.first);
      Reply back = s.first.register(ALICE, C);
      s.run(600);
      s.succeed(third(s).register(ALICE, B));
      s.succeed(back);
      s.assertServedOnlyBy(third(s));
      assertThat(s.cluster.total("updates_overtaken_total")).isOne();
    });
  }

  /** Its agent gave up on a paused node, which then submits the call too. */
  @Test
  void anotherCopyOfAReturnThatWasOvertakenTakesNoEffect() {
    tell(s -> {
      leaveBehindAStall(s);
      s.node(C).pause();
      s.run(170);
      Reply back = s.first.register(ALICE, C);
      s.run(100);
      s.succeed(third(s).register(ALICE, A));
      endStall(s);
      s.succeed(back);
      s.node(C).resume();
      s.run(500);
      s.assertServedOnlyBy(third(s));
    });
  }

  @Test
  void aReturnDoesNotGiveWayToARetransmissionThatIsOlder() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.stallTo(s.first, A);
      s.succeed(s.second.register(ALICE, B));
      MessageWriter lost = Unchecked.ulr(s.second, ALICE).markRetransmitted();
      s.run(2000);
      Reply back = s.first.register(ALICE, C);
      s.run(100);
      s.succeed(Unchecked.send(s.second.port(), B, lost));
      endStall(s);
      s.succeed(back);
      s.assertServedOnlyBy(s.first);
    });
  }

  @Test
  void aRetransmissionFromADeadSiteReplacesWhatCameBeforeItsOriginal() {
    tell(s -> {
      s.succeed(s.second.register(ALICE, C));
      keepBusy(s, 3000);
      s.cluster.hosts(B).forEach(host -> host.losePower());
      s.succeed(s.first.register(ALICE, List.of(B, C), 3000 * MS));
      s.assertServedOnlyBy(s.first);
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 3000, 60_000})
  void aRetransmissionDoesNotReplaceWhatCameAfterItsOriginal(int millis) {
    tell(s -> {
      keepBusy(s, 2000);
      MessageWriter lost = Unchecked.ulr(s.first, ALICE).markRetransmitted();
      s.succeed(s.second.register(ALICE, C));
      keepBusy(s, millis);
      assertThat(Unchecked.summary(s.await(Unchecked.send(s.first.port(), C, lost))))
          .isEqualTo("3002");
      s.assertServedOnlyBy(s.second);
      assertThat(s.cluster.total("updates_refused_retransmitted_total")).isOne();
    });
  }

  /** Only the first MME has the setting. This one's two processes began a few ids apart. */
  @Test
  void theIdsOfAnMmeDateNothingUnlessItIsKnownToHaveOneCounter() {
    tell(s -> {
      var ofOneProcess = Stream.generate(() -> Unchecked.pur(s.second, BOB)).limit(20).toList();
      MessageWriter lost = Unchecked.ulr(s.second, ALICE).markRetransmitted();
      s.succeed(s.first.register(ALICE, A));
      for (MessageWriter request : ofOneProcess) {
        Unchecked.send(s.second.port(), B, request);
        s.run(250);
      }
      assertThat(Unchecked.summary(s.await(Unchecked.send(s.second.port(), C, lost))))
          .isEqualTo("3002");
      s.assertServedOnlyBy(s.first);
    });
  }

  @Test
  void aSiteThatHasBegunToFadeIsGivenNoCancel() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, B));
      s.cluster.hosts(B).forEach(host -> host.losePower());
      s.run(140);
      s.succeed(s.second.register(ALICE, A));
      s.succeed(s.first.register(ALICE, C));
      s.assertServedOnlyBy(s.first);
    });
  }

  @Test
  void aReturnPastACancelWithNoEvidenceIsRefusedAndCounted() {
    tell(s -> {
      leaveBehindAStall(s);
      s.assertFails(s.first.register(ALICE, C));
      assertThat(s.cluster.total("updates_refused_notice_in_flight_total")).isOne();
    });
  }

  private static void leaveBehindAStall(Story s) {
    s.succeed(s.first.register(ALICE, A));
    s.stallTo(s.first, A);
    s.run(200);
    s.succeed(s.second.register(ALICE, A));
  }

  private static void endStall(Story s) {
    s.first.port().sockets(A).forEach(socket -> socket.peer().setStalled(false));
  }

  /** The first MME uses End-to-End ids at site b. */
  private static void keepBusy(Story s, int millis) {
    for (int spent = 0; spent < millis; spent += 250) {
      s.first.register(BOB, B);
      s.run(250);
    }
  }

  private static Mme third(Story s) {
    return s.clients.mmes().getFirst();
  }
}
