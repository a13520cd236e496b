package io.kestrel.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Brings what a batch will read into the processor's cache. Misses that are awaited together cost a
 * twentieth of those that follow each other. So it goes in waves: a key's slot leads to its row,
 * and a waiting request's record to its parts.
 *
 * <p>It pays for what was last touched a round trip ago or more. No table may change between the
 * first {@link #add} and {@link #fetch}.
 */
public final class Lookahead {
  private static final int MOST_KEYS = 64;
  private static final int MOST_LINES = 256;
  private static final int FIRST_BYTE = UnsafeApi.arrayBaseOffset(byte[].class);
  private static final int FIRST_INT = UnsafeApi.arrayBaseOffset(int[].class);

  /** Something that says what else to fetch, once it is in the cache itself. */
  public interface Lead {
    default void expect(Lookahead lookahead) {}
  }

  private final Memory memory;
  private final @Nullable KeyIndex[] indexes = new KeyIndex[MOST_KEYS];
  private final @Nullable Rows[] besides = new Rows[MOST_KEYS];
  private final long[] keys = new long[MOST_KEYS];
  private final int[] lengths = new int[MOST_KEYS];
  private int count;

  // Places on the heap.
  private final @Nullable Object[] objects = new Object[MOST_LINES];
  private final long[] offsets = new long[MOST_LINES];
  private int lines;
  private final List<Lead> leads = new ArrayList<>();

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  public Lookahead(Memory memory) {
    this.memory = memory;
  }

  /**
   * Only the first {@code bytes} of the row are fetched. {@code beside} is another table with the
   * same row numbers.
   */
  public void add(KeyIndex index, long key, int bytes, @Nullable Rows beside) {
    if (count == MOST_KEYS) {
      fetchWave();
    }
    index.expect(key);
    indexes[count] = index;
    besides[count] = beside;
    lengths[count] = bytes;
    keys[count++] = key;
  }

  /** A whole row, if there is such a row. */
  public void add(Rows rows, int row) {
    rows.expect(row, Integer.MAX_VALUE);
  }

  public void add(int[] array, int index) {
    addLine(array, FIRST_INT + (long) Integer.BYTES * Objects.checkIndex(index, array.length));
  }

  public void add(byte[] array, int from, int to) {
    Objects.checkFromToIndex(from, to, array.length);
    for (int at = from; at < to; at += Memory.CACHE_LINE_BYTES) {
      addLine(array, (long) FIRST_BYTE + at);
    }
    addLine(array, FIRST_BYTE - 1L + to);
  }

  /** The start of an object. */
  public void addObject(Object object) {
    addLine(Objects.requireNonNull(object), 0);
  }

  /** Asks the lead for more, once it and all that has been added so far are fetched. */
  public void follow(Lead lead) {
    addObject(lead);
    leads.add(lead);
  }

  public void fetch() {
    for (int followed = 0; followed < leads.size() || count > 0; ) {
      fetchWave();
      for (int end = leads.size(); followed < end; followed++) {
        leads.get(followed).expect(this);
      }
    }
    leads.clear();
    fetchWave();
  }

  private void fetchWave() {
    int sum = 0;
    for (int i = 0, end = lines; i < end; i++) {
      sum += UnsafeApi.getByte(Objects.requireNonNull(objects[i]), offsets[i]);
    }
    memory.fetchExpected();
    fetched = sum;
    Arrays.fill(objects, 0, lines, null);
    lines = 0;
    for (int i = 0; i < count; i++) {
      Objects.requireNonNull(indexes[i]).expectRow(keys[i], lengths[i], besides[i]);
    }
    count = 0;
  }

  private void addLine(Object object, long offset) {
    if (lines == MOST_LINES) {
      fetchWave();
    }
    objects[lines] = object;
    offsets[lines++] = offset;
  }
}
