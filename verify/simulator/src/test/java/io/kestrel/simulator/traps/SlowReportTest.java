package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.PeerReport.DeliveryCause;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Unchecked;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A NOR or RDR that takes over half a second is refused only if it could undo something. */
class SlowReportTest {
  @ParameterizedTest
  @EnumSource(names = {"ABSENT", "MEMORY_FULL"})
  void aFailedTextBesideAUlrIsServedAndHidesNoPhone(DeliveryCause cause) {
    tell(s -> {
      Reply slow = slowBeside(s, _ -> report(s, C, cause), _ -> s.first.register(ALICE, A));
      assertThat(Unchecked.summary(slow)).isEqualTo("2001");
      s.assertRegisteredAt(s.first);
    });
  }

  @Test
  void aNorWithReadyForSmBesideAUlrIsServed() {
    tell(s -> {
      Reply slow =
          slowBeside(
              s, _ -> s.first.notifyReadyForSm(ALICE, C, false), _ -> s.first.register(ALICE, A));
      assertThat(slow.succeeded()).isTrue();
    });
  }

  @Test
  void aFailedTextYieldsToADeliveredOneThatAUlrHides() {
    tell(s -> {
      Reply slow =
          slowBeside(
              s,
              _ -> report(s, C, DeliveryCause.MEMORY_FULL),
              _ -> {
                s.succeed(report(s, A, DeliveryCause.DELIVERED));
                return s.first.register(ALICE, A);
              });
      assertThat(Unchecked.summary(slow)).isEqualTo("3004");
    });
  }

  private static Reply report(Story s, int site, DeliveryCause cause) {
    return Unchecked.send(
        s.clients.centre().port(), site, Unchecked.rdr(s.clients.centre(), ALICE, cause));
  }

  /** The pause is too short to count as a hold-up, and the way to the owner adds to it. */
  private static Reply slowBeside(
      Story s, Function<Story, Reply> slow, Function<Story, Reply> other) {
    s.succeed(s.first.register(ALICE, A));
    s.run(3000);
    s.agent(C).pause();
    Reply reply = slow.apply(s);
    long startNanos = s.world.nowNanos();
    s.succeed(other.apply(s));
    s.run(470 - (s.world.nowNanos() - startNanos) / MS);
    s.agent(C).resume();
    return s.await(reply);
  }
}
