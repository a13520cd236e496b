package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.simulator.world.Disk;
import io.kestrel.simulator.world.World;
import io.kestrel.store.Keyring;
import io.kestrel.store.Opened;
import io.kestrel.store.Replay;
import io.kestrel.store.SnapshotWriter;
import io.kestrel.store.Store;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A store alone keeps a count, and is killed or loses power at any step of any job. */
class StoreCrashTest {
  private static final Keyring KEYS = new Keyring(new byte[Keyring.KEY_BYTES], List.of());

  private static final class Count implements Replay {
    long value;

    @Override
    public void snapshot(int partition, long position, Iterator<Decoder> chunks) {
      value = chunks.next().getLong();
    }

    @Override
    public void batch(long number, Decoder records) {
      assertThat(records.getLong()).isEqualTo(number).isLessThanOrEqualTo(value + 1);
      value = Math.max(value, number);
    }
  }

  private World world;
  private Disk disk;
  private long acknowledged;
  private boolean vouched;

  @Test
  void nothingAcknowledgedIsLostAndNoCrashCountsAsDamage() {
    for (long seed = 0; seed < 300; seed++) {
      world = new World(seed, null);
      disk = new Disk(world);
      acknowledged = 0;
      vouched = false;
      for (int life = 0; life < 20; life++) {
        assertThat(disk.interrupt(world.between(0, 80), this::live)).isFalse();
        if (world.chance(0.3)) {
          disk.losePower();
          vouched = false;
        }
      }
      assertThat(acknowledged).isPositive();
    }
  }

  private void live() {
    Store store =
        new Store(
            disk, disk, KEYS, world.random(), Runnable::run, Runnable::run, Runnable::run, 60);
    Count count = new Count();
    Opened opened = store.open(count);
    assertThat(opened.damage()).isEmpty();
    assertThat(opened.vouched()).isEqualTo(vouched);
    assertThat(count.value).isEqualTo(opened.lastBatch()).isBetween(acknowledged, acknowledged + 1);
    acknowledged = count.value;
    if (!vouched) {
      store.vouch(() -> vouched = true);
    }
    for (int step = 0; step < 100; step++) {
      if (acknowledged >= 10) {
        store.raise(Level.LATEST);
      }
      byte[] next = new Encoder().putLong(acknowledged + 1).toBytes();
      store.append(next, next.length, () -> acknowledged++);
      if (world.chance(0.2)) {
        SnapshotWriter snapshot = store.beginSnapshot(0, acknowledged);
        snapshot.write(next, next.length, () -> {});
        snapshot.finish(() -> store.truncate(acknowledged));
      }
    }
  }
}
