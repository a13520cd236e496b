package io.kestrel.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Appends little-endian fields to a growing array. {@link Decoder} reads them back. */
public final class Encoder {
  private static final int NO_FRAME = -1;

  private byte[] bytes;
  private int size;
  private int frameAt = NO_FRAME;

  public Encoder() {
    this(128);
  }

  public Encoder(int initialBytes) {
    this(new byte[initialBytes]);
  }

  /** Writes over an array that is no longer needed. */
  public Encoder(byte[] room) {
    bytes = room;
  }

  /** The bytes of one value. */
  public static byte[] bytesOf(Encodable value) {
    return new Encoder().put(value).toBytes();
  }

  public Encoder put(Encodable value) {
    value.encode(this);
    return this;
  }

  /** Writes whether there is a value, and then that value. */
  public Encoder putOptional(@Nullable Encodable value) {
    return value == null ? putBoolean(false) : putBoolean(true).put(value);
  }

  public Encoder putByte(int value) {
    int at = claim(1);
    bytes[at] = (byte) value;
    return this;
  }

  public Encoder putBoolean(boolean value) {
    return putByte(value ? 1 : 0);
  }

  /** Writes the constant's position: new constants go last. */
  public Encoder putEnum(Enum<?> value) {
    return putByte(value.ordinal());
  }

  public Encoder putShort(int value) {
    int at = claim(Short.BYTES);
    LittleEndian.SHORT.set(bytes, at, (short) value);
    return this;
  }

  public Encoder putInt(int value) {
    int at = claim(Integer.BYTES);
    LittleEndian.INT.set(bytes, at, value);
    return this;
  }

  public Encoder putLong(long value) {
    int at = claim(Long.BYTES);
    LittleEndian.LONG.set(bytes, at, value);
    return this;
  }

  /** Seven bits a byte, the lowest first, so that small numbers are short. */
  public Encoder putVarLong(long value) {
    int length = varLongBytes(value);
    return fillVarLong(claim(length), length, value);
  }

  private static int varLongBytes(long value) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  private Encoder fillVarLong(int start, int length, long value) {
    int at = start;
    long rest = value;
    if (length >= Long.BYTES) {
      // A device, a visit or a number: eight bytes at once.
      long more = length > Long.BYTES ? VarLongs.MORE : VarLongs.MORE >>> Byte.SIZE;
      LittleEndian.putLong(bytes, at, VarLongs.spread(value) | more);
      if (length == Long.BYTES) {
        return this;
      }
      at += Long.BYTES;
      rest >>>= 7 * Long.BYTES;
    }
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      bytes[at++] = (byte) (rest | 0x80);
    }
    bytes[at] = (byte) rest;
    return this;
  }

  /** Writes the bytes behind their length. */
  public Encoder putBytes(byte[] value) {
    return putInt(value.length).putRaw(value, 0, value.length);
  }

  /** Writes the bytes alone. */
  public Encoder putRaw(byte[] source, int offset, int length) {
    int at = claim(length);
    System.arraycopy(source, offset, bytes, at, length);
    return this;
  }

  public Encoder putString(String value) {
    int length = value.length();
    int at = putInt(length).claim(length);
    int bits = 0;
    for (int i = 0; i < length; i++) {
      bits |= value.charAt(i);
      bytes[at + i] = (byte) value.charAt(i);
    }
    if (bits < 0x80) {
      return this; // Nearly all are ASCII, and leave no garbage.
    }
    size = at - Integer.BYTES;
    return putBytes(value.getBytes(UTF_8));
  }

  /** Writes the count, then has {@code each} write every element. */
  public <T> Encoder putAll(Collection<T> values, Consumer<T> each) {
    putInt(values.size());
    if (!values.isEmpty()) { // Spares each ULA an iterator.
      values.forEach(each);
    }
    return this;
  }

  /** Begins what {@link #putSized} writes, and returns the argument for {@link #endSized}. */
  public int beginSized() {
    return claim(Integer.BYTES);
  }

  public Encoder endSized(int at) {
    LittleEndian.INT.set(bytes, at, size - at - Integer.BYTES);
    return this;
  }

  /** Like {@link #beginSized}, for an outermost value. The encoder remembers where it began. */
  public Encoder beginFrame() {
    frameAt = beginSized();
    return this;
  }

  public void endFrame() {
    endSized(frameAt);
    frameAt = NO_FRAME;
  }

  /** Drops a frame that has begun and not ended. */
  public void abandonFrame() {
    if (frameAt != NO_FRAME) {
      truncate(frameAt);
      frameAt = NO_FRAME;
    }
  }

  /** Writes the value behind its length, so that a reader can skip it. */
  public Encoder putSized(Encodable value) {
    int at = beginSized();
    value.encode(this);
    return endSized(at);
  }

  /**
   * Writes a field that older readers do not know, unless it has the value that a reader takes for
   * an absent one. Such fields follow all others of a message, each behind its number and length.
   *
   * @param field from 1 to 255, and used by no other part of the same message
   */
  public Encoder putAdded(int field, long value, long absent) {
    return value == absent ? this : putNumbered(field, value);
  }

  private Encoder putNumbered(int field, long value) {
    int length = varLongBytes(value);
    int at = claim(Short.BYTES + length);
    LittleEndian.SHORT.set(bytes, at, (short) (field | length << Byte.SIZE));
    return fillVarLong(at + Short.BYTES, length, value);
  }

  /** The same for text. */
  public Encoder putAdded(int field, String value, String absent) {
    return value.equals(absent) ? this : putAdded(field, value.getBytes(UTF_8));
  }

  /** The same for bytes, which are always written. */
  public Encoder putAdded(int field, byte[] value) {
    return putByte(field).putVarLong(value.length).putRaw(value, 0, value.length);
  }

  public int size() {
    return size;
  }

  /** The backing array, whose first {@link #size} bytes are valid until the next write. */
  public byte[] array() {
    return bytes;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  public void clear() {
    size = 0;
  }

  /** Keeps the first {@code keptBytes} alone. */
  public void truncate(int keptBytes) {
    size = Math.min(size, keptBytes);
  }

  /** Adds bytes that the caller fills in, and returns where {@link #array} then has them. */
  public int claim(int length) {
    int at = size;
    size += length;
    if (size > bytes.length) {
      grow();
    }
    return at;
  }

  private void grow() {
    bytes = Arrays.copyOf(bytes, Math.max(size, 2 * bytes.length));
  }
}
