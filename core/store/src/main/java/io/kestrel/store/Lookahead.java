package io.kestrel.store;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Brings the rows of a batch of keys into the processor's cache. A look-up misses it twice, for its
 * slot and then for its row. Here all slots are awaited together, and then all rows.
 *
 * <p>No table may change between the first {@link #add} and {@link #fetch}.
 */
public final class Lookahead {
  private static final int CAPACITY = 64;

  private final Memory memory;
  private final @Nullable KeyIndex[] indexes = new KeyIndex[CAPACITY];
  private final @Nullable Rows[] besides = new Rows[CAPACITY];
  private final long[] keys = new long[CAPACITY];
  private final int[] lengths = new int[CAPACITY];
  private final int[] rows = new int[CAPACITY];
  private int count;

  public Lookahead(Memory memory) {
    this.memory = memory;
  }

  /**
   * Only the first {@code bytes} of the row are fetched. {@code beside} is another table with the
   * same row numbers.
   */
  public void add(KeyIndex index, long key, int bytes, @Nullable Rows beside) {
    if (count == CAPACITY) {
      fetch();
    }
    index.expect(key);
    indexes[count] = index;
    besides[count] = beside;
    lengths[count] = bytes;
    keys[count++] = key;
  }

  public void fetch() {
    memory.fetchExpected();
    for (int i = 0; i < count; i++) {
      rows[i] = requireNonNull(indexes[i]).likelyRow(keys[i]);
    }
    // A loop of its own, so that the misses in the tables of pages overlap too.
    for (int i = 0; i < count; i++) {
      requireNonNull(indexes[i]).rows.expect(rows[i], lengths[i]);
      Rows beside = besides[i];
      if (beside != null) {
        beside.expect(rows[i], Integer.MAX_VALUE);
      }
    }
    memory.fetchExpected();
    Arrays.fill(indexes, 0, count, null);
    count = 0;
  }
}
