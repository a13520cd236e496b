package io.kestrel.agent.overload;

import io.kestrel.codec.BigEndian;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Messages in order, each with a few numbers as its tags. One peer's differ in little more than
 * their ids and their subscriber, so each is kept as what differs from the one before. That is a
 * sixth of the memory, and of the cache misses.
 *
 * <pre>
 * a bit for each tag that differs (1) | those tags (8 each) | one of:
 *     minus the length (4) | the whole message
 *     a count (4) | so many times: an offset (2), and the bytes from there (8)
 * </pre>
 */
final class MessageQueue {
  /** A longer one is kept whole, and its copies do not outlast it. */
  private static final int USUAL_BYTES = 2048;

  private static final int PATCH_BYTES = Short.BYTES + Long.BYTES;
  private static final int USUAL_PLACES = Long.BYTES;
  private static final byte[] NONE = {};

  private final ArrayDeque<ByteBuffer> blocks = new ArrayDeque<>(1);
  private final long[] newestTags;
  private final long[] oldestTags;
  private byte[] newest = NONE;
  private byte[] oldest = NONE;
  private int newestLength;
  private int oldestLength;

  /** The last places at which a difference was found, in fours of bytes and a byte each. */
  private long usualPlaces;

  /** Where the one after the oldest begins, in the first block. */
  private int head;

  private int size;
  private long usedBytes;

  MessageQueue(int tags) {
    newestTags = new long[tags];
    oldestTags = new long[tags];
  }

  int size() {
    return size;
  }

  long usedBytes() {
    return usedBytes;
  }

  /** This and the next two describe the oldest, until it is removed. */
  long tag(int index) {
    return oldestTags[index];
  }

  byte[] bytes() {
    return oldest;
  }

  int length() {
    return oldestLength;
  }

  void add(long[] tags, byte[] bytes, int offset, int length, Blocks memory) {
    boolean whole = length != newestLength;
    int most =
        1
            + tags.length * Long.BYTES
            + Integer.BYTES
            + (whole ? length : (Math.ceilDiv(length, Long.BYTES) + USUAL_PLACES) * PATCH_BYTES);
    if (size == 0 || blocks.getLast().remaining() < most) {
      blocks.add(memory.take(most));
      usedBytes += blocks.getLast().capacity();
    }
    ByteBuffer block = blocks.getLast();
    int at = putTags(block, block.position(), tags);
    block.position(
        whole
            ? putWhole(block, at, bytes, offset, length)
            : putPatches(block, at, bytes, offset, length));
    if (size++ == 0) {
      readOldest();
    }
  }

  /** For bytes that have nothing in common with the last. */
  void addWhole(long[] tags, byte[] bytes, int length, Blocks memory) {
    newestLength = 0;
    add(tags, bytes, 0, length, memory);
  }

  void remove(Blocks memory) {
    ByteBuffer block = blocks.getFirst();
    if (head == block.position()) {
      head = 0;
      usedBytes -= block.capacity();
      memory.give(blocks.remove());
    }
    oldest = oldest.length > USUAL_BYTES ? NONE : oldest;
    if (--size > 0) {
      readOldest();
    }
  }

  private int putTags(ByteBuffer block, int start, long[] tags) {
    int at = start + 1;
    int bits = 0;
    for (int i = 0; i < tags.length; i++) {
      if (tags[i] != newestTags[i]) {
        newestTags[i] = tags[i];
        bits |= 1 << i;
        block.putLong(at, tags[i]);
        at += Long.BYTES;
      }
    }
    block.put(start, (byte) bits);
    return at;
  }

  private int putWhole(ByteBuffer block, int at, byte[] bytes, int offset, int length) {
    usualPlaces = 0;
    newestLength = length > USUAL_BYTES ? 0 : length;
    newest = newest.length < newestLength ? new byte[newestLength] : newest;
    System.arraycopy(bytes, offset, newest, 0, newestLength);
    block.putInt(at, -length).put(at + Integer.BYTES, bytes, offset, length);
    return at + Integer.BYTES + length;
  }

  /** With the usual places done first, one comparison mostly shows that nothing else differs. */
  private int putPatches(ByteBuffer block, int start, byte[] bytes, int offset, int length) {
    int at = start + Integer.BYTES;
    for (long places = usualPlaces; places != 0; places >>>= Byte.SIZE) {
      at = putPatch(block, at, bytes, offset, ((int) places & 0xff) * Integer.BYTES);
    }
    for (int from = 0; ; ) {
      int same = Arrays.mismatch(bytes, offset + from, offset + length, newest, from, length);
      if (same < 0) {
        block.putInt(start, (at - start - Integer.BYTES) / PATCH_BYTES);
        return at;
      }
      int place = Math.min(from + same & -Integer.BYTES, length - Long.BYTES);
      at = putPatch(block, at, bytes, offset, place);
      usualPlaces = usualPlaces << Byte.SIZE | Math.min(place / Integer.BYTES, 0xff);
      from = place + Long.BYTES;
    }
  }

  /** Returns where the next goes, which is over this one if it changes nothing. */
  private int putPatch(ByteBuffer block, int at, byte[] bytes, int offset, int place) {
    long patch = BigEndian.getLong(bytes, offset + place);
    long change = patch ^ BigEndian.getLong(newest, place);
    BigEndian.putLong(newest, place, patch);
    block.putShort(at, (short) place).putLong(at + Short.BYTES, patch);
    return at + (PATCH_BYTES & (int) ((change | -change) >> Long.SIZE - 1));
  }

  private void readOldest() {
    ByteBuffer block = blocks.getFirst();
    int at = head + 1;
    for (int bits = block.get(head); bits != 0; bits &= bits - 1, at += Long.BYTES) {
      oldestTags[Integer.numberOfTrailingZeros(bits)] = block.getLong(at);
    }
    int count = block.getInt(at);
    at += Integer.BYTES;
    if (count < 0) {
      oldestLength = -count;
      oldest = oldest.length < oldestLength ? new byte[oldestLength] : oldest;
      block.get(at, oldest, 0, oldestLength);
      at += oldestLength;
    }
    for (; count > 0; count--, at += PATCH_BYTES) {
      BigEndian.putLong(oldest, block.getShort(at), block.getLong(at + Short.BYTES));
    }
    head = at;
  }
}
