package io.kestrel.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link Encoder} wrote. Reading past the end throws {@link MalformedException}. */
public final class Decoder {
  private static final byte[] NOTHING = {};

  private byte[] bytes;
  private int end;
  private int position;
  private byte[] lastShared = NOTHING;

  /** Reads nothing until it is {@linkplain #wrap wrapped} round some bytes. */
  public Decoder() {
    this(NOTHING);
  }

  public Decoder(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public Decoder(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.end = offset + length;
  }

  @SuppressWarnings("ReferenceEquality")
  public Decoder wrap(byte[] source, int offset, int length) {
    // A reference store costs a collector's barrier, and most calls bring the same array.
    if (bytes != source) {
      bytes = source;
    }
    position = offset;
    end = offset + length;
    return this;
  }

  /** An unsigned byte. */
  public int getByte() {
    return bytes[take(1)] & 0xff;
  }

  /** Reads the next byte if it is this tag, and returns whether it was. */
  public boolean takeIf(int tag) {
    if (position == end || bytes[position] != (byte) tag) {
      return false;
    }
    position++;
    return true;
  }

  public boolean getBoolean() {
    return getByte() != 0;
  }

  public <E extends Enum<E>> E getEnum(E[] constants) {
    int ordinal = getByte();
    if (ordinal >= constants.length) {
      throw MalformedException.unknown("constant", ordinal);
    }
    return constants[ordinal];
  }

  /** An unsigned 16-bit value. */
  public int getShort() {
    return (short) LittleEndian.SHORT.get(bytes, take(Short.BYTES)) & 0xffff;
  }

  public int getInt() {
    return (int) LittleEndian.INT.get(bytes, take(Integer.BYTES));
  }

  public long getLong() {
    return (long) LittleEndian.LONG.get(bytes, take(Long.BYTES));
  }

  /** Reads what {@link Encoder#putVarLong} wrote. */
  public long getVarLong() {
    long value = 0;
    int whole = 0;
    if (end - position >= Long.BYTES) {
      long word = LittleEndian.getLong(bytes, position);
      long lasts = ~word & VarLongs.MORE;
      value = VarLongs.gather(word & (lasts ^ lasts - 1));
      if (lasts != 0) {
        position += Long.numberOfTrailingZeros(lasts) / Byte.SIZE + 1;
        return value;
      }
      whole = Long.BYTES;
    }
    for (int shift = 7 * whole, at = position + whole; shift < Long.SIZE; shift += 7, at++) {
      int next = at < end ? bytes[at] : 0;
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        take(at + 1 - position);
        return value;
      }
    }
    throw new MalformedException("a number has more than 64 bits");
  }

  public byte[] getBytes() {
    return getRaw(getInt());
  }

  /** A copy of bytes that were skipped, and that messages keep repeating. Do not change it. */
  public byte[] shared(int start, int length) {
    if (!Arrays.equals(bytes, start, start + length, lastShared, 0, lastShared.length)) {
      lastShared = Arrays.copyOfRange(bytes, start, start + length);
    }
    return lastShared;
  }

  public byte[] getRaw(int length) {
    int at = take(length);
    return length == 0 ? NOTHING : Arrays.copyOfRange(bytes, at, at + length);
  }

  public String getString() {
    int length = getInt();
    return new String(bytes, take(length), length, UTF_8);
  }

  public <T> List<T> getAll(Function<Decoder, T> each) {
    int count = getInt();
    if (count < 0 || count > remaining()) {
      throw new MalformedException("a list of " + count + " does not fit its message");
    }
    if (count <= 1) {
      return count == 0 ? List.of() : List.of(each.apply(this));
    }
    List<T> values = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      values.add(each.apply(this));
    }
    return values;
  }

  /** A decoder of the next value that was written with {@link Encoder#putSized}. */
  public Decoder getSized() {
    return getSized(new Decoder());
  }

  /** The same, in a decoder that the caller reuses. */
  public Decoder getSized(Decoder reused) {
    int length = getInt();
    return reused.wrap(bytes, take(length), length);
  }

  /**
   * Finds what {@link Encoder#putAdded} wrote, once all other fields have been read. The position
   * stays, so each part of a message can look for its own.
   */
  public long getAdded(int field, long absent) {
    int tail = position;
    long value = seekAdded(field) < 0 ? absent : getVarLong();
    position = tail;
    return value;
  }

  /** The same for text. */
  public String getAdded(int field, String absent) {
    int tail = position;
    int length = seekAdded(field);
    String value = length < 0 ? absent : new String(bytes, take(length), length, UTF_8);
    position = tail;
    return value;
  }

  /** The same for a value of any layout. */
  public <T> T getAdded(int field, Function<Decoder, T> read, T absent) {
    T value = getAddedOrNull(field, read);
    return value == null ? absent : value;
  }

  public <T> @Nullable T getAddedOrNull(int field, Function<Decoder, T> read) {
    int tail = position;
    int length = seekAdded(field);
    T value = length < 0 ? null : read.apply(new Decoder(bytes, position, length));
    position = tail;
    return value;
  }

  public void skip(int length) {
    take(length);
  }

  /** The array in which {@link #position} counts. */
  public byte[] array() {
    return bytes;
  }

  public int position() {
    return position;
  }

  /** Goes back to an earlier {@link #position}. */
  public void rewind(int earlier) {
    position = earlier;
  }

  /** Whether these are the bytes that were read since an earlier {@link #position}. */
  public boolean hasRead(int earlier, byte[] expected) {
    return Arrays.equals(bytes, earlier, position, expected, 0, expected.length);
  }

  public int remaining() {
    return end - position;
  }

  /** Goes to the field's value and returns its length, or -1. */
  private int seekAdded(int field) {
    while (position < end) {
      int found = getByte();
      int length = position < end && bytes[position] >= 0 ? getByte() : (int) getVarLong();
      int value = take(length);
      if (found == field) {
        position = value;
        return length;
      }
    }
    return -1;
  }

  private int take(int length) {
    if (length < 0 || length > end - position) {
      throw new MalformedException("a field of " + length + " bytes does not fit its message");
    }
    position += length;
    return position - length;
  }
}
