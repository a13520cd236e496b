package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotsTest {
  private static final int MOST_BYTES = 14 * Slots.CELL_BYTES;

  private record Held(int slot, byte[] bytes) {}

  private final Slots slots = new Slots();

  @ParameterizedTest
  @ValueSource(ints = {1, 50, 5000})
  void slotsOfAnySizeShareNoByteAndTheirMemoryIsUsedAgain(int open) {
    var random = new SplittableRandom(open);
    List<Held> held = new ArrayList<>();
    for (int i = 0; i < open; i++) {
      held.add(claim(random));
    }
    for (int i = 0; i < 200_000; i++) {
      // Some stay for long.
      int place = random.nextInt(1 + random.nextInt(open));
      Held old = held.get(place);
      int at = Slots.startOf(old.slot);
      assertThat(Arrays.copyOfRange(slots.array(old.slot), at, at + old.bytes.length))
          .isEqualTo(old.bytes);
      slots.fetch(new int[] {old.slot}, 1);
      slots.giveBack(old.slot);
      held.set(place, claim(random));
    }
    assertThat(slots.limit() * Slots.CELL_BYTES).isLessThan(4 * open * MOST_BYTES + (64 << 10));
  }

  private Held claim(SplittableRandom random) {
    byte[] bytes = new byte[1 + random.nextInt(MOST_BYTES)];
    random.nextBytes(bytes);
    int slot = slots.claim(bytes.length);
    assertThat(slot).isBetween(0, slots.limit() - 1);
    System.arraycopy(bytes, 0, slots.array(slot), Slots.startOf(slot), bytes.length);
    return new Held(slot, bytes);
  }
}
