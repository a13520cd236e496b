package io.kestrel.operator.transfer;

import org.agrona.collections.Long2LongHashMap;

/** A set of packed numbers. They come in ranges, so neighbours share a word of bits. */
final class SeenNumbers {
  private final Long2LongHashMap words = new Long2LongHashMap(0);

  /** Whether the number is new. */
  boolean add(long number) {
    long word = words.get(number / Long.SIZE);
    long bit = 1L << number % Long.SIZE;
    words.put(number / Long.SIZE, word | bit);
    return (word & bit) == 0;
  }
}
