package io.kestrel.raft;

import static io.kestrel.codec.LittleEndian.getInt;
import static io.kestrel.codec.LittleEndian.putInt;

import java.util.Arrays;

/**
 * The layout of an array that holds 64 consecutive entries of an {@link EntryLog}. An entry ends
 * where the next slot's starts.
 *
 * <pre>0 where each slot's entry starts, and where the last ends   260 the entries</pre>
 */
final class EntryPage {
  static final int SHIFT = 6;
  static final int SLOTS = 1 << SHIFT;
  static final int HEAD_BYTES = (SLOTS + 1) * Integer.BYTES;
  static final int USUAL_BYTES = HEAD_BYTES + SLOTS * 112;

  private EntryPage() {}

  static int slotOf(long index) {
    return (int) index & SLOTS - 1;
  }

  static int start(byte[] page, int slot) {
    return getInt(page, slot * Integer.BYTES);
  }

  /** Empties a page whose first entry will have this slot. */
  static void begin(byte[] page, int slot) {
    putInt(page, slot * Integer.BYTES, HEAD_BYTES);
  }

  /** Makes an entry the last. It must fit. */
  static void put(byte[] page, int slot, int start, Entry entry) {
    entry.copyTo(page, start);
    putInt(page, (slot + 1) * Integer.BYTES, start + entry.size());
  }

  static byte[] enlarged(byte[] page, int leastBytes) {
    return Arrays.copyOf(page, Math.max(leastBytes, 2 * page.length));
  }
}
