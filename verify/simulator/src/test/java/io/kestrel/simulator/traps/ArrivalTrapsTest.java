package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;

import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Unchecked;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ways to misjudge which registrations came before a request. */
class ArrivalTrapsTest {
  private static final int BOB = ALICE - 1;

  @Test
  void entriesThatADeposedOwnerLosesDoNotDateAPur() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.run(500);
      for (int other : List.of(B, C)) {
        s.stall(s.node(A), s.node(other));
        s.stall(s.node(other), s.node(A));
      }
      for (int i = 0; i < 30; i++) {
        Unchecked.send(s.second.port(), A, Unchecked.pur(s.second, BOB));
      }
      s.run(60);
      Unchecked.send(s.first.port(), A, Unchecked.pur(s.first, ALICE));
      s.run(100);
      Reply back = s.first.register(ALICE, B);
      s.run(120);
      s.runUpTo(100);
      s.heal();
      s.succeed(back);
      s.run(2000);
      s.assertServedOnlyBy(s.first);
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {A, B, C})
  void aPurRightAfterItsUlaSucceedsAtAnySite(int site) {
    tell(s -> {
      s.succeed(s.first.register(ALICE, B));
      s.run(5);
      s.succeed(s.first.purge(ALICE, site));
    });
  }

  @Test
  void ulrsThatWereAnsweredBeforeAnotherWasSentDoNotOvertakeIt() {
    tell(s -> {
      Mme third = s.clients.mmes().getFirst();
      s.succeed(third.register(ALICE, B));
      List<Reply> four =
          IntStream.range(0, 4)
              .mapToObj(_ -> Unchecked.send(third.port(), B, Unchecked.ulr(third, ALICE)))
              .toList();
      four.forEach(s::succeed);
      s.run(15);
      s.succeed(s.first.register(ALICE, B));
    });
  }
}
