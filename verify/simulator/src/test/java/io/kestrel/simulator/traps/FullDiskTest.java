package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Outcome;
import io.kestrel.protocol.Readiness;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.world.Disk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that has only its reserve left. */
class FullDiskTest {
  /** Its node hears a site that serves, and its agent does not. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAirReachesASiteThatOnlyTheFullNodeHears(boolean othersCommit) {
    tell(s -> {
      s.stall(s.agent(C), s.node(A));
      s.network.cut(B, C);
      if (!othersCommit) {
        s.network.isolate(B);
      }
      s.runUpTo(500);
      s.node(C).setFull(true);
      for (int round = 0; round < 30; round++) {
        s.succeed(s.first.fetch(ALICE, C, 1));
        s.run(20);
      }
      s.node(C).setFull(false);
    });
  }

  @Test
  void itTakesNoEntryAndEveryRequestSucceedsThroughTheOtherSites() {
    tell(s -> {
      s.node(A).setFull(true);
      s.succeed(s.first.register(ALICE, A));
      s.run(500);
      long bytes = bytesOnDisk(s);
      for (int round = 0; round < 5; round++) {
        s.succeed(s.first.authenticate(ALICE, A, 1));
        s.succeed(s.first.register(ALICE, A));
        s.succeed(s.query(A));
        s.run(200);
      }
      // A is not yet suspended, so a deletion takes effect without being acknowledged.
      assertThat(s.await(s.operator.delete(ALICE, A)).outcome()).isEqualTo(Outcome.IN_DOUBT);
      assertThat(s.await(s.first.fetch(ALICE, A, 1)).outcome()).isEqualTo(Outcome.USER_UNKNOWN);
      assertThat(bytesOnDisk(s)).isEqualTo(bytes);
      s.node(A).setFull(false);
    });
  }

  @Test
  void withRoomAgainItGivesNoVectorOfASimThatWasDeletedMeanwhile() {
    tell(s -> {
      s.node(A).setFull(true);
      s.succeed(s.first.register(ALICE, A));
      s.run(500);
      assertThat(s.await(s.operator.delete(ALICE, B)).outcome()).isEqualTo(Outcome.IN_DOUBT);
      s.run(3000);
      s.node(A).setFull(false);
      List<Reply> replies = new ArrayList<>();
      for (int step = 0; step < 300; step++) {
        replies.add(s.first.fetch(ALICE, A, 1));
        s.run(5);
      }
      assertThat(replies).allMatch(reply -> s.await(reply).outcome() == Outcome.USER_UNKNOWN);
    });
  }

  @Test
  void aloneItAuthenticatesEvenAfterARestart() {
    tell(s -> {
      s.node(A).setFull(true);
      s.network.isolate(A);
      s.run(700);
      long before = s.seqFrom(A);
      s.restart(A);
      assertThat(s.seqFrom(A)).isGreaterThan(before);
      s.node(A).setFull(false);
    });
  }

  @Test
  void withEveryDiskFullChangesAreRefusedAndVectorsGiven() {
    tell(s -> {
      s.cluster.nodes().forEach(node -> node.setFull(true));
      s.run(100);
      assertThat(s.await(s.first.register(ALICE, B)).outcome()).isEqualTo(Outcome.REFUSED);
      List.of(A, B, C).forEach(s::seqFrom);
      s.cluster.nodes().forEach(node -> node.setFull(false));
    });
  }

  @Test
  void aNodeWhoseOwnLogHasFilledItsDiskMakesRoomAndServesAgain() {
    tell(s -> {
      register(s, 40);
      disk(s).setCapacity(bytesOnDisk(s) / 2);
      s.run(2000);
      assertThat(disk(s).isFull()).isFalse();
      assertThat(s.replica(A).readiness()).isEqualTo(Readiness.SERVING);
      disk(s).setCapacity(Long.MAX_VALUE);
    });
  }

  @Test
  void theLogKeepsToTheRoomThatItHas() {
    tell(s -> {
      register(s, 40);
      long bytesOf40 = bytesOnDisk(s);
      disk(s).setCapacity(5 * bytesOf40);
      for (int i = 0; i < 240; i++) {
        register(s, 1);
        assertThat(disk(s).isFull()).isFalse();
      }
      disk(s).setCapacity(Long.MAX_VALUE);
    });
  }

  private static void register(Story s, int times) {
    for (int i = 0; i < times; i++) {
      s.succeed(s.first.register(ALICE, B));
    }
  }

  private static Disk disk(Story s) {
    return s.node(A).disks().getFirst();
  }

  private static long bytesOnDisk(Story s) {
    return disk(s).usedBytes();
  }
}
