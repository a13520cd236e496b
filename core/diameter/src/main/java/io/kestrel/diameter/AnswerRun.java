package io.kestrel.diameter;

import io.kestrel.codec.LittleEndian;

/**
 * What differs among the answers to a run of requests that are alike: their ids, and some words of
 * their Session-Ids. With any one of those answers, it gives them all.
 *
 * <pre>
 * answers (4) | places (4) | for each place: its offset in an answer (4), each answer's word (8)
 * </pre>
 */
public final class AnswerRun {
  public static final int MOST_BYTES = 2048;

  private static final int COUNT = 0;
  private static final int PLACES = 4;
  private static final int COLUMNS = 8;

  private final byte[] bytes = new byte[MOST_BYTES];

  /** A run of one. */
  public AnswerRun() {
    begin(1);
  }

  /** How many answers fit, if they differ in so many places. */
  static int roomFor(int places) {
    return ((MOST_BYTES - COLUMNS) / places - Integer.BYTES) / Long.BYTES;
  }

  /** Makes it a run of one, in which nothing differs. */
  public AnswerRun ofOne() {
    begin(1);
    return this;
  }

  /** Takes what {@link #array} has had. */
  public AnswerRun copy(byte[] from, int length) {
    System.arraycopy(from, 0, bytes, 0, length);
    return this;
  }

  public int count() {
    return LittleEndian.getInt(bytes, COUNT);
  }

  /** Of a run of several, whose first place is that of the ids. */
  public int endToEndId(int answer) {
    long ids = LittleEndian.getLong(bytes, COLUMNS + Integer.BYTES + answer * Long.BYTES);
    return (int) Long.reverseBytes(ids);
  }

  /** Turns any of the answers, which begins at {@code start}, into the one with this number. */
  public void address(int answer, byte[] to, int start) {
    for (int at = COLUMNS, step = columnBytes(), end = length(); at < end; at += step) {
      long word = LittleEndian.getLong(bytes, at + Integer.BYTES + answer * Long.BYTES);
      LittleEndian.putLong(to, start + LittleEndian.getInt(bytes, at), word);
    }
  }

  /** Its first {@link #length} bytes count. */
  public byte[] array() {
    return bytes;
  }

  public int length() {
    return COLUMNS + LittleEndian.getInt(bytes, PLACES) * columnBytes();
  }

  void begin(int count) {
    LittleEndian.putInt(bytes, COUNT, count);
    LittleEndian.putInt(bytes, PLACES, 0);
  }

  /** Adds a place, whose words lie {@code stride} apart in the requests. */
  void add(int place, byte[] requests, int first, int stride, long littleEndianMask) {
    int at = length();
    LittleEndian.putInt(bytes, PLACES, LittleEndian.getInt(bytes, PLACES) + 1);
    LittleEndian.putInt(bytes, at, place);
    for (int i = 0, count = count(); i < count; i++) {
      long word = LittleEndian.getLong(requests, first + i * stride);
      LittleEndian.putLong(bytes, at + Integer.BYTES + i * Long.BYTES, word & littleEndianMask);
    }
  }

  private int columnBytes() {
    return Integer.BYTES + count() * Long.BYTES;
  }
}
