package io.kestrel.backup;

import java.util.function.LongPredicate;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.MutableLong;

/** Of a subscriber that was read several times, only the last row counts. */
public final class LastRows {
  private static final long ONLY_ONCE = -1;

  private final Long2LongHashMap places = new Long2LongHashMap(ONLY_ONCE);
  private long rows;

  /** Takes each row in turn. One that is known to be its subscriber's first costs no memory. */
  public void add(long imsi, boolean mayRecur) {
    if (mayRecur) {
      places.put(imsi, rows);
    }
    rows++;
  }

  /** For one more pass over the rows: given each IMSI in turn, it says whether that row counts. */
  public LongPredicate filter() {
    var next = new MutableLong();
    return imsi -> {
      long place = next.getAndIncrement();
      return places.getOrDefault(imsi, place) == place;
    };
  }
}
