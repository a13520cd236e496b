package io.kestrel.codec;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records that one thread uses again. They have left the processor's cache by then, so several are
 * fetched together.
 *
 * @param <T> the kind of record
 */
public final class Spares<T> {
  private static final int MOST = 4096;
  private static final int FETCHED_AT_ONCE = 12;

  private final Supplier<T> maker;
  private final @Nullable Object[] records = new Object[MOST];
  private int count;

  /** Those from here to the top are in the cache. */
  private int fetchedFrom;

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  public Spares(Supplier<T> maker) {
    this.maker = maker;
  }

  @SuppressWarnings("unchecked")
  public T take() {
    if (count == 0) {
      return maker.get();
    }
    if (count <= fetchedFrom) {
      fetch();
    }
    Object record = Objects.requireNonNull(records[--count]);
    records[count] = null;
    return (T) record;
  }

  /** Nothing may hold it any longer. */
  public void giveBack(T record) {
    if (count < MOST) {
      records[count++] = record;
      fetchedFrom = count;
    }
  }

  private void fetch() {
    fetchedFrom = Math.max(0, count - FETCHED_AT_ONCE);
    int sum = 0;
    for (int i = fetchedFrom; i < count; i++) {
      sum += records[i] instanceof String ? 1 : 0; // It reads the record's header.
    }
    fetched = sum;
  }
}
