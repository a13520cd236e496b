package io.kestrel.node.notice;

import io.kestrel.node.context.Context;
import io.kestrel.protocol.Hashes;
import org.agrona.collections.Long2LongHashMap;

/**
 * When the last copy of an ended notice can no longer reach its MME. Entries age out a whole
 * generation at a time.
 */
final class QuietTimes {
  private static final long NONE = Long.MIN_VALUE;

  private final Context context;
  private Long2LongHashMap recent = new Long2LongHashMap(NONE);
  private Long2LongHashMap older = new Long2LongHashMap(NONE);
  private long recentSinceNanos;

  QuietTimes(Context context) {
    this.context = context;
  }

  void onEnded(long imsi, long hostKey) {
    if (recent.isEmpty()) {
      recentSinceNanos = context.nowNanos();
    }
    recent.put(key(imsi, hostKey), context.nowNanos() + context.timings.noticeNanos());
  }

  /** A time that may have passed already. */
  long quietNanos(long imsi, long hostKey) {
    long key = key(imsi, hostKey);
    long nanos = recent.get(key);
    nanos = nanos == NONE ? older.get(key) : nanos;
    return nanos == NONE ? context.nowNanos() : nanos;
  }

  void tick() {
    if (!recent.isEmpty() && context.nanosSince(recentSinceNanos) > context.timings.noticeNanos()) {
      Long2LongHashMap spent = older;
      spent.clear();
      older = recent;
      recent = spent;
    }
  }

  private static long key(long imsi, long hostKey) {
    return Hashes.mix(imsi) ^ hostKey;
  }
}
