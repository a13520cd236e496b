package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.standIn;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.TestSubscribers;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.state.entry.Command;
import io.kestrel.testing.FailsOnlyWith;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A pass over these partitions touches more rows than the simulator allows one turn. */
class LongTurnsTest {
  private static final int FIRST = 1000;
  private static final int SUBSCRIBERS = 60_000;
  private static final int CHANGES_A_STEP = 2000;
  private static final int MANY_MMES = 40;

  @Test
  void aNodeThatReturnsTakesItsLostStandInsIndsFromTheLogInSteps() {
    Story.tellOnce(
        2,
        QUICK,
        s -> {
          add(s);
          s.node(A).kill();
          s.run(12_000);
          NodeHost standIn = standIn(s, A);
          for (int row = 0; row < SUBSCRIBERS; row++) {
            standIn.laneOf(0).storeSlot(row, 77, () -> {});
            s.run(row % 500 == 0 ? 100 : 0);
          }
          s.run(1000);
          standIn.wipe();
          standIn.start();
          s.node(A).start();
          s.heal();
          s.seqFrom(A);
          delete(s);
        });
  }

  @Test
  void manyOwedNoticesAreSavedComparedAndQueuedInSteps() {
    Story.tellOnce(
        1,
        Tuning.DEFAULT,
        s -> {
          owe(s, MANY_MMES);
          s.succeed(s.operator.call(A, new Maintenance.Compare(0)));
          s.wipe(C);
          s.heal();
          s.run(2000);
          assertThat(s.replica(C).noticesOwed()).isEqualTo(2 * SUBSCRIBERS);
          assertThat(s.cluster.total("notices_queued")).isEqualTo(3 * 2 * SUBSCRIBERS);
          s.succeed(s.operator.call(A, new Maintenance.Compare(0)));
          s.run(3000);
          assertThat(s.replica(C).likeness().reportedSites()).isEqualTo(0b111);
          assertThat(s.replica(C).likeness().differingPairs()).isZero();
          forget(s, MANY_MMES);
          delete(s);
        });
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/long-turns.md", withExceptions = AssertionError.class)
  @FailsOnlyWith("STALL")
  void allThatOneMmeIsOwedIsForgottenInSteps() {
    Story.tellOnce(
        1,
        Tuning.DEFAULT,
        s -> {
          owe(s, 2);
          forget(s, 2);
          delete(s);
        });
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/long-turns.md", withExceptions = AssertionError.class)
  @FailsOnlyWith("STALL")
  void aStateThatReplacesAnOddOneIsCheckedInSteps() {
    Story.tellOnce(
        1,
        Tuning.DEFAULT,
        s -> {
          add(s);
          s.cluster.tamper(B, 0, state -> state.subscribers.setAmf(SUBSCRIBERS, 1));
          s.succeed(s.operator.call(A, new Maintenance.Compare(0)));
          s.run(3000);
          s.succeed(s.operator.call(A, new Maintenance.Rebuild(0, B)));
          s.run(6000);
          delete(s);
        });
  }

  /** Each subscriber gets two cancels, for MMEs that never come. */
  private static void owe(Story s, int mmes) {
    add(s);
    s.succeed(s.operator.call(A, new Maintenance.Suspect(0, List.of())));
    change(
        s,
        n ->
            new Maintenance.Cancel(
                TestSubscribers.packedImsi(n), List.of(mme(n % mmes), mme((n + 1) % mmes))));
    s.run(8000);
  }

  private static void forget(Story s, int mmes) {
    for (int n = 0; n < mmes; n++) {
      s.succeed(s.operator.call(A, new Maintenance.Forget(0, mme(n).key())));
    }
  }

  private static Host mme(int n) {
    return new Host("absent" + n, "epc");
  }

  private static void add(Story s) {
    change(s, n -> new Provision.Put(subscriber(n), 0));
    assertThat(s.replica(B).subscribers()).isGreaterThan(SUBSCRIBERS);
  }

  /** The checker expects no subscriber but its own at the end. */
  private static void delete(Story s) {
    var table = s.cluster.memory(A, 0).orElseThrow().subscribers;
    change(
        s,
        n -> {
          long imsi = TestSubscribers.packedImsi(n);
          return new Provision.Delete(imsi, table.versionOf(imsi));
        });
  }

  private static void change(Story s, IntFunction<Request.Change> change) {
    for (int n = FIRST; n < FIRST + SUBSCRIBERS; n++) {
      s.node(A).propose(0, new Command.Call(A, change.apply(n)));
      s.run(n % CHANGES_A_STEP == 0 ? 300 : n % 100 == 0 ? 1 : 0);
    }
    s.world.run(SECOND);
  }

  private static Subscriber subscriber(int n) {
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    return new Subscriber(
        TestSubscribers.packedImsi(n), Digits.NONE, keys, 0, 0, "default", false, List.of());
  }
}
