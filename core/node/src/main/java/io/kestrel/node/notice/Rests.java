package io.kestrel.node.notice;

import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Timings;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The notices that rest before their next copy. A rest lasts 0, 1, 2, 4 seconds and so on by its
 * level, and each length has a queue of its own, which is thus in order of time.
 */
final class Rests {
  private static final long SECOND = 1_000_000_000L;

  /** In place of 16 s: until every earlier ULA is quiet. It also outlasts a phone's T3411. */
  private static final int QUIET_LEVEL = 5;

  private static final int LAST_LEVEL = 9;
  private static final int HOPEFUL_COPIES = 32;

  private final long quietNanos;

  /** Pairs of a time and a notice, by level. */
  private final @Nullable LongArrayQueue[] queues = new LongArrayQueue[LAST_LEVEL + 1];

  private int size;

  Rests(Timings timings) {
    quietNanos = timings.quietNanos() + SECOND / 4;
  }

  /** The level after a copy has ended so, and {@code failures} before it. */
  static int level(CopyOutcome last, int failures, boolean awaited) {
    int level =
        switch (last) {
          case ACCEPTED, REJECTED -> QUIET_LEVEL; // It may have overtaken a ULA.
          case REFUSED, BUSY -> Math.min(failures / 2 + 1, LAST_LEVEL);
          case UNWRITTEN, HELD -> Math.min(failures, 3);
          // Its MME's ULRs are refused for as long as each copy lives. Give them their turn.
          case UNANSWERED, UNDELIVERED ->
              awaited && failures > 0 ? QUIET_LEVEL : Math.min(failures, 4);
        };
    return Math.max(level, awaited ? 1 : 0);
  }

  /** After about ten minutes the rests get long, since each copy can hold a SAR back. */
  static int levelOfIgnored(int failures) {
    return failures < HOPEFUL_COPIES ? level(CopyOutcome.UNANSWERED, failures, false) : LAST_LEVEL;
  }

  void add(long notice, int level, long nowNanos) {
    LongArrayQueue queue = queues[level];
    if (queue == null) {
      queue = new LongArrayQueue();
      queues[level] = queue;
    }
    long restNanos = level == QUIET_LEVEL ? quietNanos : (1L << level >> 1) * SECOND;
    queue.addLong(nowNanos + restNanos);
    queue.addLong(notice);
    size++;
  }

  void poll(long nowNanos, LongConsumer rested) {
    for (int level = 0; size > 0 && level < queues.length; level++) {
      LongArrayQueue queue = queues[level];
      while (queue != null && nowNanos - queue.peekLong() >= 0) {
        queue.removeLong();
        size--;
        rested.accept(queue.removeLong());
        if (queue.isEmpty()) {
          queue = null;
          queues[level] = null;
        }
      }
    }
  }

  void clear() {
    Arrays.fill(queues, null);
    size = 0;
  }
}
