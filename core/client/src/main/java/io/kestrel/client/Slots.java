package io.kestrel.client;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Values under ids that never repeat. An id names its slot, and the slot freed last is used first,
 * so the table stays in the cache. When it is full, a new value pushes another out.
 */
final class Slots<T> {
  private static final int SLOT_BITS = 17;
  static final int CAPACITY = 1 << SLOT_BITS;

  private @Nullable Object[] values = new Object[16];
  private long[] ids = new long[values.length];
  private int[] free = new int[values.length];
  private int freeCount;
  private int used;
  private int evicted;
  private long serial;

  long add(T value) {
    int slot = freeCount > 0 ? free[--freeCount] : claim();
    values[slot] = value;
    ids[slot] = ++serial << SLOT_BITS | slot;
    return ids[slot];
  }

  // Only add() stores values.
  @SuppressWarnings("unchecked")
  @Nullable T get(long id) {
    int slot = slotOf(id);
    return slot < used && ids[slot] == id ? (T) values[slot] : null;
  }

  @Nullable T remove(long id) {
    T value = get(id);
    if (value != null) {
      values[slotOf(id)] = null;
      free[freeCount++] = slotOf(id);
    }
    return value;
  }

  private int claim() {
    if (used == CAPACITY) {
      return slotOf(evicted++);
    }
    if (used == values.length) {
      values = Arrays.copyOf(values, 2 * used);
      ids = Arrays.copyOf(ids, 2 * used);
      free = Arrays.copyOf(free, 2 * used);
    }
    return used++;
  }

  private static int slotOf(long id) {
    return (int) id & CAPACITY - 1;
  }
}
