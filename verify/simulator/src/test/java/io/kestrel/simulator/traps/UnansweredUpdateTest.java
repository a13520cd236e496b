package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Command;
import io.kestrel.node.Tuning;
import io.kestrel.simulator.world.Socket;
import io.kestrel.simulator.world.World;
import org.junit.jupiter.api.Test;

/** Three IDRs without an answer cancel a phone. The checker excuses that only after faults. */
class UnansweredUpdateTest {
  @Test
  void anAnsweredOneCostsNoRegistration() {
    Story.tellOnce(
        1,
        Tuning.DEFAULT,
        s -> {
          changeAlicesRate(s);
          s.run(60_000);
          s.assertRegisteredAt(s.first);
        });
  }

  @Test
  void threeAnswersThatAreLostDo() {
    Story.tellOnce(
        1,
        Tuning.DEFAULT,
        s -> {
          s.first
              .port()
              .setDelays(message -> {
                if (message.command() == Command.INSERT_SUBSCRIBER_DATA) {
                  loseTheAnswer(s);
                }
                return 0;
              });
          changeAlicesRate(s);
          s.run(60_000);
          assertThat(s.first.belief(ALICE).serves()).isFalse();
          s.heal();
          assertThat(s.succeed(s.query(B)).value()).isNotEqualTo(s.first.number());
        });
  }

  private static void loseTheAnswer(Story s) {
    for (int site : s.first.port().sites()) {
      for (Socket socket : s.first.port().sockets(site)) {
        socket.setStalled(true);
        s.world.after(
            100 * World.MS,
            () -> {
              socket.reset();
              socket.setStalled(false);
            });
      }
    }
  }

  private static void changeAlicesRate(Story s) {
    s.succeed(s.first.register(ALICE, A));
    s.run(13_000);
    s.succeed(s.operator.setUplink(0, A, 12_345));
  }
}
