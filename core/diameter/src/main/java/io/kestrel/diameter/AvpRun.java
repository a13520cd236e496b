package io.kestrel.diameter;

import java.util.Arrays;

/** A copy of some adjacent AVPs, by which one comparison finds the same ones in a later message. */
public final class AvpRun {
  private static final int MOST_AVPS = 8;
  private static final int MOST_BYTES = 512;

  private final byte[] bytes = new byte[MOST_BYTES];
  private final Avp[] avps = new Avp[MOST_AVPS];
  private int length;
  private int count;

  /** Where it begins in the message in hand. */
  private int start;

  /**
   * Has the reader pass over the run, if that begins with its AVP. If not, a new run begins there,
   * and the result is false.
   */
  public boolean skipOrRestart(AvpReader reader) {
    start = reader.offset();
    if (count > 0
        && reader.hasBytes(length)
        && Arrays.equals(reader.array(), start, start + length, bytes, 0, length)) {
      reader.continueAt(start + length);
      return true;
    }
    length = 0;
    count = 0;
    return false;
  }

  /** Adds the reader's AVP if it follows the run directly, and fits. */
  public void offer(AvpReader reader) {
    int added = reader.paddedLength();
    if (reader.offset() == start + length
        && reader.hasBytes(added)
        && count < MOST_AVPS
        && length + added <= MOST_BYTES) {
      System.arraycopy(reader.array(), reader.offset(), bytes, length, added);
      length += added;
      avps[count++] = reader.avp();
    }
  }

  public int count() {
    return count;
  }

  public Avp avp(int place) {
    return avps[place];
  }
}
