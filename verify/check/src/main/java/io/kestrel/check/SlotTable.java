package io.kestrel.check;

import io.kestrel.aka.Sqn;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A few words for each subscriber and IND, at fixed places off the heap, so that nothing grows or
 * moves. A site uses five of its INDs at a time, and each five have a plane with a row for every
 * subscriber. Only the planes in use take memory.
 */
final class SlotTable {
  private static final int ROW_SLOTS = 5;
  private static final int PLANES_OF_A_SITE = 2;

  private final Range subscribers;
  private final int words;
  private final Executor background;
  private final @Nullable Words[] planes = new Words[Math.ceilDiv(Sqn.IND_COUNT, ROW_SLOTS)];
  private final ArrayDeque<Words> blank = new ArrayDeque<>();
  private int taken;
  private int inds;

  SlotTable(Range subscribers, int words, Executor background) {
    this.background = background;
    this.subscribers = subscribers;
    this.words = words;
  }

  /** The word, or 0 if it was never put. */
  long get(int subscriber, int ind, int word) {
    Words plane = planes[ind / ROW_SLOTS];
    return plane == null ? 0 : plane.get(slot(subscriber, ind) + word);
  }

  void put(int subscriber, int ind, int word, long value) {
    inds |= 1 << ind;
    plane(ind).set(slot(subscriber, ind) + word, value);
  }

  /** A bit for each IND that was put for any subscriber. */
  int inds() {
    return inds;
  }

  /** A bit for each of these INDs whose first word is not 0. */
  int used(int subscriber, int among) {
    int used = 0;
    for (int rest = among; rest != 0; rest &= rest - 1) {
      int ind = Integer.numberOfTrailingZeros(rest);
      used |= get(subscriber, ind, 0) == 0 ? 0 : 1 << ind;
    }
    return used;
  }

  /** See {@link Checker#prefetchVectors}. A row lies in two cache lines at most. */
  long prefetch(int[] wanted, int[] sites, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long row = slot(wanted[i], 0);
      for (int half = 0; half < PLANES_OF_A_SITE; half++) {
        Words plane = planes[PLANES_OF_A_SITE * sites[i] + half];
        sum += plane == null ? 0 : plane.get(row) + plane.get(row + (long) ROW_SLOTS * words - 1);
      }
    }
    return sum;
  }

  /** Begins to take the memory for this many planes in all, whichever INDs they will hold. */
  void reserve(int count) {
    while (taken < count) {
      blank.add(take(Words::new));
    }
  }

  private Words take(LongFunction<Words> memory) {
    taken++;
    Words plane = memory.apply((long) subscribers.count() * ROW_SLOTS * words);
    background.execute(plane::makeResident);
    return plane;
  }

  private long slot(int subscriber, int ind) {
    return ((long) (subscriber - subscribers.first()) * ROW_SLOTS + ind % ROW_SLOTS) * words;
  }

  private Words plane(int ind) {
    Words plane = planes[ind / ROW_SLOTS];
    if (plane == null) {
      plane = blank.isEmpty() ? take(Words::onSmallPages) : blank.remove();
      planes[ind / ROW_SLOTS] = plane;
    }
    return plane;
  }
}
