package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.CancelTrapsTest.returnThrough;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;

import org.junit.jupiter.api.Test;

/** Freezes and stalls that outlast the 12 s after which the log counts a message as gone. */
class LimitTrapsTest {
  @Test
  void anAgentThatThawsWritesNoOldUla() {
    tell(s -> {
      s.first.register(ALICE, A);
      s.run(10);
      s.agent(A).pause();
      s.run(300);
      s.succeed(s.second.register(ALICE, B));
      s.run(15_000);
      s.assertServedOnlyBy(s.second);
    });
  }

  @Test
  void aReplicaThatCatchesUpSendsNoOldCancel() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, B));
      s.network.isolate(B);
      s.succeed(s.second.register(ALICE, A));
      returnThrough(s, C);
      s.assertServedOnlyBy(s.first);
    });
  }

  @Test
  void theKernelOfAFrozenAgentDropsAStalledCancel() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.stallTo(s.first, A);
      s.succeed(s.second.register(ALICE, B));
      s.run(100);
      s.agent(A).pause();
      returnThrough(s, C);
      s.network.sockets().forEach(socket -> socket.setStalled(false));
      s.run(100); // The agent is still frozen.
      s.assertServedOnlyBy(s.first);
    });
  }
}
