package io.kestrel.load.peer;

import org.jspecify.annotations.Nullable;

/** The requests that wait on one connection, in a ring by their rising Hop-by-Hop ids. */
final class Pending<T> {
  private @Nullable Object[] ring = new Object[1 << 10];

  /** The ids from the first, which is the oldest's, to before the end may be pending. */
  private int firstId;

  private int endId;
  private int size;

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  int firstId() {
    return firstId;
  }

  /** The id must follow all that are pending. */
  void add(int id, T request) {
    if (size++ == 0) {
      firstId = id;
      endId = id;
    }
    while (id - firstId >= ring.length) {
      grow();
    }
    ring[id & ring.length - 1] = request;
    endId = id + 1;
  }

  @SuppressWarnings("unchecked")
  @Nullable T get(int id) {
    return (T) peek(id);
  }

  /** Without the cast, which waits for the request's memory. */
  @Nullable Object peek(int id) {
    return Integer.compareUnsigned(id - firstId, endId - firstId) < 0
        ? ring[id & ring.length - 1]
        : null;
  }

  @Nullable T remove(int id) {
    T request = get(id);
    if (request != null) {
      ring[id & ring.length - 1] = null;
      size--;
      while (firstId != endId && ring[firstId & ring.length - 1] == null) {
        firstId++;
      }
    }
    return request;
  }

  private void grow() {
    @Nullable Object[] larger = new Object[2 * ring.length];
    for (int id = firstId; id != endId; id++) {
      larger[id & larger.length - 1] = ring[id & ring.length - 1];
    }
    ring = larger;
  }
}
