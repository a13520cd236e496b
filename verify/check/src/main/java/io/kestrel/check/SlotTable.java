package io.kestrel.check;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.kestrel.aka.Sqn;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.concurrent.Executor;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * A few words for each subscriber and IND, at fixed places off the heap, so that nothing grows or
 * moves. A site uses five of its INDs at a time, and each five have a plane with a row for every
 * subscriber. Only the planes in use take memory.
 */
final class SlotTable {
  private static final int ROW_SLOTS = 5;
  private static final long PAGE_BYTES = 4096;
  private static final VarHandle WORDS = JAVA_LONG.varHandle();

  private final Range subscribers;
  private final int words;
  private final Executor background;

  /** For each subscriber, a bit for each IND that was ever put. Other slots hold rubbish. */
  private final int[] used;

  private final @Nullable MemorySegment[] planes =
      new MemorySegment[Math.ceilDiv(Sqn.IND_COUNT, ROW_SLOTS)];

  SlotTable(Range subscribers, int words, Executor background) {
    this.background = background;
    this.subscribers = subscribers;
    this.words = words;
    used = new int[subscribers.count()];
  }

  /** A bit for each IND that was ever put. */
  int used(int subscriber) {
    return used[subscriber - subscribers.first()];
  }

  /** The word, or 0 if it was never put. */
  long get(int subscriber, int ind, int word) {
    return (used(subscriber) >>> ind & 1) == 0
        ? 0
        : plane(ind).getAtIndex(JAVA_LONG, slot(subscriber, ind) + word);
  }

  void put(int subscriber, int ind, int word, long value) {
    MemorySegment plane = plane(ind);
    long slot = slot(subscriber, ind);
    if ((used(subscriber) >>> ind & 1) == 0) {
      used[subscriber - subscribers.first()] |= 1 << ind;
      for (int i = 0; i < words; i++) {
        plane.setAtIndex(JAVA_LONG, slot + i, 0);
      }
    }
    plane.setAtIndex(JAVA_LONG, slot + word, value);
  }

  /** Begins to take the memory for these INDs, a bit for each. */
  void prepare(int inds) {
    for (; inds != 0; inds &= inds - 1) {
      plane(Integer.numberOfTrailingZeros(inds));
    }
  }

  private long slot(int subscriber, int ind) {
    return ((long) (subscriber - subscribers.first()) * ROW_SLOTS + ind % ROW_SLOTS) * words;
  }

  private MemorySegment plane(int ind) {
    MemorySegment plane = planes[ind / ROW_SLOTS];
    if (plane == null) {
      MemorySegment fresh = untouched((long) subscribers.count() * ROW_SLOTS * words * Long.BYTES);
      planes[ind / ROW_SLOTS] = fresh;
      background.execute(() -> touch(fresh));
      return fresh;
    }
    return plane;
  }

  /** The first touch of a page takes as long as a whole request, and longer on a busy host. */
  private static void touch(MemorySegment plane) {
    for (long at = 0; at < plane.byteSize(); at += PAGE_BYTES) {
      var _ = (long) WORDS.getAndAdd(plane, at, 0L);
    }
  }

  /** An arena's own memory is cleared at once, which would stall the traffic for a second. */
  @SuppressWarnings("restricted")
  private static MemorySegment untouched(long bytes) {
    return MemorySegment.ofAddress(UnsafeApi.allocateMemory(bytes))
        .reinterpret(bytes, Arena.ofAuto(), memory -> UnsafeApi.freeMemory(memory.address()));
  }
}
