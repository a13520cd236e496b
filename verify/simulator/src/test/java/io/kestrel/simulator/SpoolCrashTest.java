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
import io.kestrel.store.Spool;
import io.kestrel.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Three stores share a small spool. Their threads' jobs interleave in any way, and they are killed
 * or lose power at any step of any job.
 */
class SpoolCrashTest {
  private static final Keyring KEYS = new Keyring(new byte[Keyring.KEY_BYTES], List.of());

  private final class Counter implements Replay {
    final Disk disk = new Disk(world);
    Store store;
    long replayed;
    long acknowledged;
    boolean vouched;
    boolean busy;

    @Override
    public void snapshot(int partition, long position, Iterator<Decoder> chunks) {
      throw new AssertionError("none was written");
    }

    @Override
    public void batch(long number, Decoder records) {
      assertThat(records.getLong()).isEqualTo(number).isEqualTo(++replayed);
    }

    void open() {
      replayed = 0;
      Opened opened = store.open(this);
      if (mayBeDamaged && !opened.damage().isEmpty()) {
        return;
      }
      assertThat(opened.damage()).isEmpty();
      assertThat(replayed).isBetween(acknowledged, acknowledged + 1);
      assertThat(!vouched || opened.vouched()).isTrue();
      acknowledged = replayed;
      busy = !opened.vouched();
      if (busy) {
        store.vouch(() -> {
          vouched = true;
          busy = false;
        });
      }
    }

    void act() {
      store.raise(acknowledged < 3 ? Level.V8 : Level.LATEST);
      if (world.chance(0.1)) {
        store.drain();
      } else if (!busy) {
        busy = true;
        Encoder batch = new Encoder().putLong(acknowledged + 1);
        batch.claim((int) world.roughly(1, 40_000));
        store.append(batch.array(), batch.size(), this::onDurable);
      }
    }

    private void onDurable() {
      acknowledged++;
      busy = false;
    }
  }

  private final List<Queue<Runnable>> threads = new ArrayList<>();
  private final BitSet running = new BitSet();
  private World world;
  private Disk spoolDisk;
  private List<Counter> counters;
  private boolean mayBeDamaged;

  @Test
  void nothingAcknowledgedIsLostAndNoCrashCountsAsDamage() {
    for (long seed = 0; seed < 200; seed++) {
      begin(seed);
      for (int life = 0; life < 10; life++) {
        liveAndDie();
        if (world.chance(0.5)) {
          losePower();
        }
      }
      assertThat(counters.stream().mapToLong(counter -> counter.acknowledged).sum()).isPositive();
    }
  }

  @Test
  void noDamageToTheSpoolLosesABatchUnnoticed() {
    for (long seed = 0; seed < 300; seed++) {
      begin(seed);
      liveAndDie();
      losePower();
      if (world.chance(0.5)) {
        spoolDisk.undoSpoolReceipt();
      }
      spoolDisk.damageSpoolEnd();
      mayBeDamaged = true;
      start();
    }
  }

  @Test
  void noFlushesThatTheDiskUndoesLoseABatchUnnoticed() {
    for (long seed = 0; seed < 300; seed++) {
      begin(seed);
      liveAndDie();
      losePower();
      spoolDisk.undoSpoolEnd();
      mayBeDamaged = true;
      start();
    }
  }

  private void begin(long seed) {
    world = new World(seed, null);
    spoolDisk = new Disk(world);
    counters = Stream.generate(Counter::new).limit(3).toList();
    mayBeDamaged = false;
  }

  private void liveAndDie() {
    Disk fatal = world.chance(0.5) ? spoolDisk : world.pick(counters).disk;
    assertThat(fatal.interrupt(world.between(0, 100), this::live)).isFalse();
  }

  private void losePower() {
    spoolDisk.losePower();
    for (Counter counter : counters) {
      counter.disk.losePower();
      counter.vouched = false;
    }
  }

  private void live() {
    start();
    interleave(() -> {
      // Now and then a step takes so long that the spool goes round.
      for (int turns = world.chance(0.05) ? 30 : world.between(0, 1); turns > 0; turns--) {
        turn();
      }
    });
    while (true) {
      turn();
    }
  }

  private void turn() {
    world.pick(counters).act();
    for (int jobs = 0; jobs < 4; jobs++) {
      int thread = world.between(0, threads.size() - 1);
      if (!threads.get(thread).isEmpty() && !running.get(thread)) {
        running.set(thread);
        threads.get(thread).remove().run();
        running.clear(thread);
      }
    }
  }

  private void interleave(Runnable others) {
    spoolDisk.interleave(others);
    counters.forEach(counter -> counter.disk.interleave(others));
  }

  private void start() {
    interleave(() -> {});
    threads.clear();
    running.clear();
    for (Counter one : counters) {
      one.store =
          new Store(
              one.disk, one.disk, KEYS, world.random(), thread(), thread(), thread(), 100_000);
    }
    new Spool(spoolDisk, 64 << 10, world.random(), thread())
        .open(counters.stream().map(counter -> counter.store).toList());
    counters.forEach(Counter::open);
  }

  private Executor thread() {
    threads.add(new ArrayDeque<>());
    return threads.getLast()::add;
  }
}
