package io.kestrel.state.table;

import java.util.Arrays;
import org.agrona.collections.Long2LongHashMap;

/**
 * Makes maps for keys that all of a shard's partitions have, such as those of the MMEs. One hash
 * table numbers the keys for all, so each map is a short array. A hash table for each partition
 * would not stay in the processor's cache.
 */
public final class PeerKeys {
  /** Peers choose the keys. Those that come after so many go into a table of each map's own. */
  static final int MAX_NUMBERED = 8192;

  private static final int UNNUMBERED = -1;
  private static final int IDS_A_LINE = 32;

  private final Long2LongHashMap numbers = new Long2LongHashMap(UNNUMBERED);

  // A request asks for one key several times.
  private long lastKey;
  private int lastNumber = UNNUMBERED;

  public Ids newMap() {
    return new Ids();
  }

  private int numberOf(long key) {
    if (key != lastKey || lastNumber == UNNUMBERED) {
      lastKey = key;
      lastNumber = (int) numbers.get(key);
    }
    return lastNumber;
  }

  /** From a key to an id of 16 bits. A key that was never put has id 0. */
  public final class Ids {
    private final Long2LongHashMap others = new Long2LongHashMap(0);
    private char[] byNumber = {};

    private Ids() {}

    public int get(long key) {
      int number = numberOf(key);
      if (number == UNNUMBERED) {
        return (int) others.get(key);
      }
      return number < byNumber.length ? byNumber[number] : 0;
    }

    /** Reads each cache line of the numbered keys' ids, and returns a sum that means nothing. */
    int fetch() {
      int sum = 0;
      for (int number = 0; number < byNumber.length; number += IDS_A_LINE) {
        sum += byNumber[number];
      }
      return sum;
    }

    public void put(long key, int id) {
      int number = numberOf(key);
      if (number == UNNUMBERED) {
        if (numbers.size() == MAX_NUMBERED) {
          others.put(key, id);
          return;
        }
        number = numbers.size();
        numbers.put(key, number);
      }
      if (number >= byNumber.length) {
        byNumber = Arrays.copyOf(byNumber, number + 1 + number / 2);
      }
      byNumber[number] = (char) id;
    }

    public void remove(long key) {
      int number = numberOf(key);
      if (number == UNNUMBERED) {
        others.remove(key);
      } else if (number < byNumber.length) {
        byNumber[number] = 0;
      }
    }
  }
}
