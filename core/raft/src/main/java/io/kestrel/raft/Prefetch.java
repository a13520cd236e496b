package io.kestrel.raft;

import org.jspecify.annotations.Nullable;

/**
 * Brings bytes into the processor's cache. Java has no prefetch instruction, and only the misses of
 * a very short loop overlap, so the places are gathered first.
 */
final class Prefetch {
  static final int LINE_BYTES = 64;
  private static final int CAPACITY = 1024;

  /** Many more would be out of the cache again by their turn. */
  private static final int ENOUGH_LINES = 256;

  private final byte[][] arrays = new byte[CAPACITY][];
  private final int[] offsets = new int[CAPACITY];
  private int count;

  private @Nullable Object[] objects = {};
  private final int[] places = new int[CAPACITY];
  private int placeCount;

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  boolean hasEnough() {
    return count >= ENOUGH_LINES;
  }

  /** What exceeds the capacity is left out. */
  void add(byte[] array, int start, int end) {
    int next = count;
    for (int at = start; at < end && next < CAPACITY; at += LINE_BYTES) {
      arrays[next] = array;
      offsets[next++] = at;
    }
    count = next;
  }

  /** The array is the same each time, or a longer copy. */
  @SuppressWarnings("ReferenceEquality")
  void add(@Nullable Object[] array, int place) {
    if (objects != array) {
      objects = array;
    }
    if (placeCount < CAPACITY) {
      places[placeCount++] = place;
    }
  }

  void run() {
    long sum = 0;
    for (int i = 0; i < placeCount; i++) {
      sum += objects[places[i]] == null ? 0 : 1;
    }
    placeCount = 0;
    for (int i = 0; i < count; i++) {
      sum += arrays[i][offsets[i]];
    }
    fetched = sum;
    count = 0;
  }
}
