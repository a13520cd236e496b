package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.simulator.world.Disk;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a reboot, a spool reads as it did before its last flush, which the disk had confirmed. */
class UndoneFlushTest {
  private static final String SPOOL = "spool-0000000000";
  private static final String RECEIPT = "receipt-0000000001";

  /** By then the shard's own receipt knows of the flush. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsDamageOnceTheNodeHasBeenIdleForADrain(boolean withItsReceipt) {
    tell(s -> {
      var watch = new Watch(s);
      watch.register();
      while (watch.idleMillis < 125) {
        watch.step();
      }
      watch.undoesTheReceipt = withItsReceipt;
      watch.undoAndRequireDamage();
    });
  }

  @Test
  void itIsDamageAfterAnOrderlyStopUnderLoad() {
    tell(s -> {
      var watch = new Watch(s);
      s.node(C).stop();
      while (s.node(C).isUp()) {
        watch.register();
      }
      watch.undoAndRequireDamage();
    });
  }

  @Test
  void itIsDamageAfterASuddenPowerCut() {
    tell(s -> {
      var watch = new Watch(s);
      watch.register();
      while (!watch.hasSeenAFlush()) { // The other two sites may have been quicker.
        watch.step();
      }
      watch.undoAndRequireDamage();
    });
  }

  /** Follows the spool of site c. */
  private static final class Watch {
    private final Story story;
    private byte[] before;
    private byte[] latest;
    private byte[] receiptBefore;
    private byte[] latestReceipt;
    int idleMillis;
    boolean undoesTheReceipt;

    Watch(Story story) {
      this.story = story;
      latest = read(SPOOL);
      before = latest;
      latestReceipt = read(RECEIPT);
      receiptBefore = latestReceipt;
    }

    void register() {
      var reply = story.first.register(ALICE, B);
      while (!reply.hasEnded()) {
        step();
      }
      story.succeed(reply);
    }

    void step() {
      story.run(1);
      idleMillis++;
      byte[] now = read(SPOOL);
      if (!Arrays.equals(now, latest)) {
        before = latest;
        receiptBefore = latestReceipt;
        latest = now;
        idleMillis = 0;
      }
      latestReceipt = read(RECEIPT);
    }

    boolean hasSeenAFlush() {
      return !Arrays.equals(before, latest);
    }

    void undoAndRequireDamage() {
      story.node(C).losePower();
      List<Disk.Copy> disks = story.node(C).copyDisks();
      disks.getFirst().files().put(SPOOL, before);
      if (undoesTheReceipt) {
        disks.getFirst().files().put(RECEIPT, receiptBefore);
      }
      story.network.isolate(C); // Another site may know that the disk had come further.
      story.restore(C, disks);
      story.run(300);
      assertThat(story.cluster.total("disk_damaged_lately")).as("damaged disks").isEqualTo(1);
    }

    private byte[] read(String file) {
      return story.node(C).copyDisks().getFirst().files().get(file);
    }
  }
}
