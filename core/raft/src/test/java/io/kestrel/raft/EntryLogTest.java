package io.kestrel.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Encoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryLogTest {
  @Test
  void reusesItsPagesWhileItsLengthVaries() {
    var random = new Random(1);
    var log = new EntryLog();
    var entry = new Entry(1, 1, false, new byte[80]);
    var arrays = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int round = 0; round < 200; round++) {
      for (int left = random.nextInt(300); left > 0; left--) {
        log.put(log.lastIndex() + 1, entry);
        arrays.add(log.run(log.lastIndex() - 1, log.lastIndex(), new Entries()).bytes());
      }
      log.trimTo(log.lastIndex());
    }
    assertThat(arrays.size()).isLessThanOrEqualTo(6);
  }

  /** Applying an entry may append another. */
  @Test
  void aViewOfAnyEntryOutlastsAnAppend() {
    var log = new EntryLog();
    List<Entry> views = new ArrayList<>();
    for (long index = 1; index < 5000; index++) {
      views.clear();
      for (long old = 64; old < index; old += 64) {
        views.add(log.get(old));
      }
      log.put(index, new Entry(1, index, false, new byte[8]));
      for (int i = 0; i < views.size(); i++) {
        assertThat(views.get(i).proposalId()).isEqualTo(64L * (i + 1));
      }
    }
  }

  /** With fewer cuts the log grows long, and its older pages leave the heap. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 10_000, 40_000})
  void agreesWithAMapThroughOverwritesTrimsAndResets(int actions) {
    var random = new Random(1);
    var log = new EntryLog();
    var model = new TreeMap<Long, Entry>();
    for (int step = 0; step < Math.min(20 * actions, 200_000); step++) {
      long anyKept = random.nextLong(log.baseIndex(), log.lastIndex() + 1);
      int action = random.nextInt(actions);
      if (action == 0) {
        log.reset(new Position(step, log.lastIndex() + random.nextInt(200)), List.of());
        model.clear();
      } else if (action < 6) {
        long term = log.termAt(anyKept);
        log.trimTo(anyKept);
        model.headMap(anyKept, true).clear();
        assertThat(log.positionAt(log.baseIndex())).isEqualTo(new Position(term, anyKept));
      } else {
        long index = 1 + (action < 10 ? anyKept : log.lastIndex());
        byte[] command = new byte[random.nextInt(step / 1000 % 8 == 0 ? 3000 : 300)];
        random.nextBytes(command);
        model.tailMap(index).clear();
        model.put(index, new Entry(step / 50, random.nextLong(), random.nextBoolean(), command));
        log.put(index, model.get(index));
      }
      assertThat(log.lastIndex() - log.baseIndex()).isEqualTo(model.size());
      if (!model.isEmpty()) {
        long index = random.nextLong(model.firstKey(), model.lastKey() + 1);
        assertThat(Encoder.bytesOf(log.get(index))).isEqualTo(Encoder.bytesOf(model.get(index)));
        Entries run =
            log.run(index - 1, random.nextLong(index, model.lastKey() + 1), new Entries());
        var expected = new Encoder().putByte(run.count());
        model.subMap(index, index + run.count()).values().forEach(expected::put);
        assertThat(run.count()).isPositive();
        assertThat(Encoder.bytesOf(run)).isEqualTo(expected.toBytes());
        assertThat(log.termAt(index)).isEqualTo(model.get(index).term());
      }
    }
  }
}
