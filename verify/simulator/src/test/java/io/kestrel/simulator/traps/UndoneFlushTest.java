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

/** After a reboot, a spool reads as it did before its last flush, which the disk had confirmed. */
class UndoneFlushTest {
  private static final String SPOOL = "spool-0000000000";

  @Test
  void itIsDamageOnceTheNodeHasBeenIdleForADrain() {
    tell(s -> {
      var watch = new Watch(s);
      watch.register();
      while (watch.idleMillis < 125) {
        watch.step();
      }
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
    int idleMillis;

    Watch(Story story) {
      this.story = story;
      latest = read();
      before = latest;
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
      byte[] now = read();
      if (!Arrays.equals(now, latest)) {
        before = latest;
        latest = now;
        idleMillis = 0;
      }
    }

    boolean hasSeenAFlush() {
      return !Arrays.equals(before, latest);
    }

    void undoAndRequireDamage() {
      story.node(C).losePower();
      List<Disk.Copy> disks = story.node(C).copyDisks();
      disks.getFirst().files().put(SPOOL, before);
      story.network.isolate(C); // Another site may know that the disk had come further.
      story.restore(C, disks);
      story.run(300);
      assertThat(story.cluster.total("disk_damaged_lately")).as("damaged disks").isEqualTo(1);
    }

    private byte[] read() {
      return story.node(C).copyDisks().getFirst().files().get(SPOOL);
    }
  }
}
