package io.kestrel.load.peer;

import org.jspecify.annotations.Nullable;

/** The transactions that wait on one connection, in a ring by their rising Hop-by-Hop ids. */
final class Pending {
  private @Nullable Transaction[] ring = new Transaction[1 << 10];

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
  void add(int id, Transaction transaction) {
    if (size++ == 0) {
      firstId = id;
      endId = id;
    }
    while (id - firstId >= ring.length) {
      grow();
    }
    ring[id & ring.length - 1] = transaction;
    endId = id + 1;
  }

  @Nullable Transaction get(int id) {
    return Integer.compareUnsigned(id - firstId, endId - firstId) < 0
        ? ring[id & ring.length - 1]
        : null;
  }

  @Nullable Transaction remove(int id) {
    Transaction transaction = get(id);
    if (transaction != null) {
      ring[id & ring.length - 1] = null;
      size--;
      while (firstId != endId && ring[firstId & ring.length - 1] == null) {
        firstId++;
      }
    }
    return transaction;
  }

  private void grow() {
    @Nullable Transaction[] larger = new Transaction[2 * ring.length];
    for (int id = firstId; id != endId; id++) {
      larger[id & larger.length - 1] = ring[id & ring.length - 1];
    }
    ring = larger;
  }
}
