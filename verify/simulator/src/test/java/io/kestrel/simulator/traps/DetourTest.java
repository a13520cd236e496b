package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.simulator.traffic.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Site a's answers reach the agent at c by two ways: its own link, and its node's. */
class DetourTest {
  @Test
  void vectorsLeaveInOrderAsTheAgentRegainsItsLink() {
    tell(s -> {
      s.network.cut(B, C);
      s.node(C).setFull(true);
      List<Reply> replies = new ArrayList<>();
      for (int millis = 0; millis <= 150; millis += 25) {
        s.stall(s.agent(C), s.node(A));
        s.run(400);
        release(s);
        keepFetching(s, millis, replies);
        s.stall(s.node(A), s.node(C));
        keepFetching(s, 50, replies);
        release(s);
        s.run(300);
      }
      s.node(C).setFull(false);
      assertThat(replies).allMatch(Reply::succeeded);
      assertThat(replies.stream().map(Reply::value).filter(sqn -> Sqn.ind(sqn) / 10 == A))
          .as("the order of issue")
          .isNotEmpty()
          .isSorted();
    });
  }

  /** The links fall silent, and then bring old heartbeats for a round trip. */
  @Test
  void anAirWaitsWhileALinkThatHasJustSlowedDownProvesItself() {
    tell(s -> {
      s.node(C).setFull(true);
      s.run(2000);
      List<Reply> replies = new ArrayList<>();
      s.network.setDetour(C, 230 * MS);
      keepFetching(s, 1500, replies);
      s.run(2000);
      s.network.setDetour(C, 0);
      s.node(C).setFull(false);
      assertThat(replies).hasSize(150).filteredOn(reply -> !reply.succeeded()).isEmpty();
    });
  }

  /** Adds the replies as they come. */
  private static void keepFetching(Story s, int millis, List<Reply> replies) {
    for (int passed = 0; passed < millis; passed += 10) {
      s.first.fetch(ALICE, C, 1).then(replies::add);
      s.run(10);
    }
  }

  private static void release(Story s) {
    s.network.sockets().forEach(socket -> socket.setStalled(false));
  }
}
