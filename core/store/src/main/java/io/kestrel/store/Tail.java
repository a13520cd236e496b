package io.kestrel.store;

import static io.kestrel.store.FrameCipher.MAX_LENGTH;
import static io.kestrel.store.FrameCipher.OVERHEAD_BYTES;

import io.kestrel.codec.LittleEndian;
import java.util.stream.IntStream;

/**
 * What follows the last sound frame of the log. Each batch is synced before the next is written, so
 * a power cut leaves part of one batch, with zeros where the rest would be.
 */
enum Tail {
  /** Nothing, or part of one frame. */
  END,
  /** More than one frame's worth, but a single torn batch may look so. */
  DOUBTFUL,
  /** No power cut leaves this, so the bad frame had been synced. */
  DAMAGED;

  /** No more than this is read, and a tail that is longer counts as damaged. */
  static final int MAX_BYTES = 16 << 20;

  /** The frames of one batch lie this far apart. */
  private static final int STRIDE = MAX_LENGTH + OVERHEAD_BYTES;

  static Tail of(byte[] bytes) {
    int used = bytes.length;
    while (used > 0 && bytes[used - 1] == 0) {
      used--;
    }
    int length = FrameCipher.length(wordAt(bytes, 0));
    if (bytes.length >= MAX_BYTES || length > MAX_LENGTH) {
      return DAMAGED;
    }
    for (int at = OVERHEAD_BYTES; at < used; at++) {
      if (at % STRIDE != 0 && beginsAFrame(bytes, at)) {
        return DAMAGED; // It is of a later batch.
      }
    }
    return used > length + OVERHEAD_BYTES ? DOUBTFUL : END;
  }

  /**
   * A frame whose index is unknown cannot be opened, so this goes by its shape: a possible word at
   * each end, and no gap between them. Ciphertext has that at about one place in 2^34.
   */
  private static boolean beginsAFrame(byte[] bytes, int at) {
    int word = wordAt(bytes, at);
    int end = at + FrameCipher.length(word) + OVERHEAD_BYTES;
    return FrameCipher.kind(word) != 0
        && FrameCipher.length(word) <= MAX_LENGTH
        && FrameCipher.length(wordAt(bytes, end)) <= MAX_LENGTH
        && IntStream.rangeClosed(at + Integer.BYTES, end - Integer.BYTES)
            .noneMatch(inside -> wordAt(bytes, inside) == 0);
  }

  private static int wordAt(byte[] bytes, int at) {
    return at + Integer.BYTES <= bytes.length ? LittleEndian.getInt(bytes, at) : 0;
  }
}
