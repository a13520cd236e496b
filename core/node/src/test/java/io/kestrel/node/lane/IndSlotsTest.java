package io.kestrel.node.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.state.table.PeerKeys;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.collections.Long2LongHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndSlotsTest implements LaneDisk {
  private final List<byte[]> disk = new ArrayList<>();
  private boolean leavesIndsToHlr;

  @Override
  public void keep(Encodable record) {
    disk.add(Encoder.bytesOf(record));
  }

  @Override
  public void write(Encodable record, Runnable durable) {
    keep(record);
  }

  private IndSlots restart() {
    Rows rows = new Rows(IndSlots.BYTES, new Memory());
    rows.growTo(2);
    IndSlots slots = new IndSlots(rows, 0, this, new PeerKeys(), leavesIndsToHlr);
    for (byte[] bytes : disk) {
      switch (LaneRecord.decode(new Decoder(bytes))) {
        case LaneRecord.Slots changed -> slots.replay(changed);
        case LaneRecord.MmeId mme -> slots.replay(mme);
        case LaneRecord.Epoch _, LaneRecord.Damaged _ -> throw new AssertionError();
      }
    }
    return slots;
  }

  /** As a rebuild does. */
  private void keepOnlyTheRecordsOf(IndSlots slots) {
    disk.clear();
    for (Decoder in = new Decoder(Encoder.bytesOf(out -> slots.putRecords(out, 0, 1)));
        in.remaining() > 0; ) {
      keep(LaneRecord.decode(in));
    }
  }

  @Test
  void anOrderThatLacksASlotDoesNotFreeIt() {
    IndSlots slots = restart();
    slots.take(0, 0, false, 1);
    int logged = slots.orders(0);
    int held = slots.take(0, 0, false, 2);
    slots.reorder(0, 0, logged);
    IndSlots restarted = restart();
    for (long mme = 3; mme <= 5; mme++) {
      assertThat(restarted.take(0, 0, false, mme)).isGreaterThan(held);
    }
  }

  /** Each name is new, and fetches for another subscriber. One home MME is busy, and one idle. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100, 30_000})
  void noMmeGetsAnothersSlotHoweverManyNamesHaveCome(int namesATick) {
    IndSlots slots = restart();
    int busy = slots.take(0, 0, false, 1);
    int idle = slots.take(0, 0, false, 2);
    for (int name = 10; name < 3 * MmeIds.MAX_ID; name++) {
      slots.take(1, 0, false, name);
      if (name % namesATick == 0) {
        slots.freeIds();
      }
      if (name % 300 == 0) {
        assertThat(slots.take(0, 0, false, 1)).as("the busy MME's slot").isEqualTo(busy);
      }
      LaneRecord.Slots home = slots.recordOf(0, 0);
      int id = slots.recordOf(1, 0).entry(0) >>> 3;
      assertThat(
              slots.ids.isUnknown(id) || (id != home.entry(0) >>> 3 && id != home.entry(1) >>> 3))
          .as("name %d has an id of its own", name)
          .isTrue();
    }
    slots = restart();
    for (long mme = 3; mme <= 5; mme++) {
      assertThat(slots.take(0, 0, false, mme)).isNotIn(busy, idle);
    }
  }

  @Property(tries = 100, seed = "1")
  void anMmeKeepsItsSlotToItselfWhileFourOthersFetch(@ForAll long seed) {
    disk.clear();
    Random random = new Random(seed);
    IndSlots slots = restart();
    int half = 0;
    List<Long> mmes = new ArrayList<>();
    List<Integer> taken = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      if (random.nextInt(20) == 0) {
        if (random.nextBoolean()) {
          keepOnlyTheRecordsOf(slots);
        }
        slots = restart();
        half ^= 1;
      }
      long mme = 1L + random.nextInt(9);
      int slot = slots.take(0, half, random.nextBoolean(), mme);
      assertThat(slot / IndSlots.HALF_SLOTS).isEqualTo(half);
      mmes.add(mme);
      int earlier = taken.lastIndexOf(slot);
      if (earlier >= 0 && mmes.get(earlier) != mme) {
        assertThat(new HashSet<>(mmes.subList(earlier, mmes.size()))).hasSizeGreaterThan(5);
      }
      taken.add(slot);
    }
  }

  /** The table is first filled without the setting, to any depth and from either end. */
  @Property(tries = 200, seed = "1")
  void besideAnHlrItDoesSoWhileThreeFetchAndTheLastSlotIsNeverGiven(@ForAll long seed) {
    disk.clear();
    leavesIndsToHlr = false;
    Random random = new Random(seed);
    IndSlots slots = restart();
    int turnedOn = random.nextInt(12);
    List<Long> mmes = new ArrayList<>();
    List<Integer> taken = new ArrayList<>();
    for (int step = 0; step < 100; step++) {
      leavesIndsToHlr = step >= turnedOn;
      if (step == turnedOn || random.nextInt(20) == 0) {
        slots = restart();
      }
      long mme = 1L + random.nextInt(6);
      int slot = slots.take(0, 0, random.nextBoolean(), mme);
      assertThat(slot).isLessThan(leavesIndsToHlr ? 4 : 5);
      mmes.add(mme);
      int earlier = taken.lastIndexOf(slot);
      if (earlier >= 0 && mmes.get(earlier) != mme) {
        assertThat(new HashSet<>(mmes.subList(earlier, mmes.size()))).hasSizeGreaterThan(4);
      }
      taken.add(slot);
    }
    leavesIndsToHlr = false;
  }

  @Test
  void aMergeAddsOnlyEntriesWhoseMmeAndSlotAreBothFree() {
    disk.clear();
    IndSlots slots = restart();
    assertThat(slots.take(0, 0, true, 102)).isEqualTo(4);
    var formerHostKeys = new Long2LongHashMap(0);
    long first = 0;
    // MME 101 had slot 4, MME 102 slot 3, and so on down to MME 105 in slot 0.
    for (int id = 1; id <= 5; id++) {
      formerHostKeys.put(id, 100 + id);
      first |= id < 5 ? (long) (id << 3 | 5 - id) << 16 * (id - 1) : 0;
    }
    slots.merge(new LaneRecord.Slots(0, 0, first, 5 << 3), formerHostKeys, false);

    slots = restart();
    assertThat(slots.take(0, 0, false, 106)).as("the slot that MME 102 has left").isEqualTo(3);
    assertThat(slots.take(0, 0, true, 107)).as("the least recently used").isZero();
    assertThat(slots.take(0, 0, true, 104)).isEqualTo(1);
    assertThat(slots.take(0, 0, true, 103)).isEqualTo(2);
    assertThat(slots.take(0, 0, true, 102)).isEqualTo(4);
  }
}
