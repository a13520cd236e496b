package io.kestrel.store;

import static io.kestrel.store.Chunks.HUGE_PAGE_BYTES;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Counts what is in use of each of the system's huge pages under a {@link Memory}, and gives back
 * those that stay empty. Any smaller piece would split a huge page, which slows all its tables.
 */
final class HugePages {
  /** What a checkpoint has copied is soon needed again. */
  static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Each takes up to a tenth of a millisecond. */
  private static final int AT_ONCE = 4;

  private static final long UNKNOWN = -1;

  // All three go by a huge page's address.
  private final Long2LongHashMap usedBytes = new Long2LongHashMap(UNKNOWN);
  private final SequencedMap<Long, Long> emptiedNanos = new LinkedHashMap<>();
  private final LongHashSet resident = new LongHashSet();
  private long nowNanos;

  void add(long chunk, long bytes) {
    for (long at = chunk; bytes > HUGE_PAGE_BYTES && at < chunk + bytes; at += HUGE_PAGE_BYTES) {
      usedBytes.put(at, 0);
    }
  }

  /** {@code sign} is 1 for a page that is taken, and -1 for one that is freed. */
  void count(long page, int bytes, int sign) {
    for (long at = page & -HUGE_PAGE_BYTES; at < page + bytes; at += HUGE_PAGE_BYTES) {
      long before = usedBytes.get(at);
      if (before != UNKNOWN) {
        long share = Math.min(page + bytes, at + HUGE_PAGE_BYTES) - Math.max(page, at);
        usedBytes.put(at, before + sign * share);
        if (before == 0) {
          emptiedNanos.remove(at);
          resident.add(at);
        } else if (before + sign * share == 0) {
          emptiedNanos.put(at, nowNanos);
        }
      }
    }
  }

  void giveBack(long nanos) {
    if (nowNanos == 0) {
      emptiedNanos.replaceAll((_, _) -> nanos); // A replay has no clock.
    }
    nowNanos = nanos;
    for (int left = AT_ONCE; left > 0 && isFirstDue(); left--) {
      long empty = emptiedNanos.pollFirstEntry().getKey();
      resident.remove(empty);
      Chunks.discard(empty, HUGE_PAGE_BYTES);
    }
  }

  long residentBytes() {
    return resident.size() * HUGE_PAGE_BYTES;
  }

  private boolean isFirstDue() {
    return !emptiedNanos.isEmpty()
        && nowNanos - emptiedNanos.firstEntry().getValue() >= PATIENCE_NANOS;
  }
}
