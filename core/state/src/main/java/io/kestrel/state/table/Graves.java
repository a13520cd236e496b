package io.kestrel.state.table;

import io.kestrel.codec.Decoder;
import io.kestrel.protocol.Digits;
import io.kestrel.state.part.Chunks;
import io.kestrel.store.Column;
import io.kestrel.store.KeyIndex;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;

/**
 * What release 0.9.0 has kept of the deleted subscribers whose rows it freed. No later one digs
 * any. A grave keeps its number for good, and is out of date while its IMSI has a row again. See
 * journal/graves.md.
 */
public final class Graves {
  public static final int NONE = -1;

  // The kinds of its chunks.
  private static final int ROWS = 216;
  private static final int TOUCHES = 217;

  private static final int GRAVES_A_MARK = 64;

  private static final Column IMSI = Column.at(0, Digits.BITS);
  static final Column MARKS = IMSI.next(3);
  static final Column VERSION = MARKS.next(28);

  /** As the row had it. */
  static final Column OFFSET = VERSION.next(46);

  /** The row of {@link LastWrites}. */
  static final Column LAST_WRITE = OFFSET.next(Long.SIZE);

  final Rows rows;
  private final KeyIndex index;

  /** The last entry that wrote any of some neighbours. A backup may not have seen their rows. */
  private final Rows touches;

  Graves(Memory memory) {
    rows = new Rows(LAST_WRITE.end(), memory);
    index = new KeyIndex(rows, IMSI, memory);
    touches = new Rows(Long.BYTES, memory);
  }

  public int size() {
    return rows.size();
  }

  public int find(long imsi) {
    return rows.size() == 0 ? NONE : index.find(imsi);
  }

  public long imsi(int grave) {
    return rows.get(grave, IMSI);
  }

  /** Only the part that has set them knows what they mean. */
  public int marks(int grave) {
    return (int) rows.get(grave, MARKS);
  }

  public long offset(int grave) {
    return rows.get(grave, OFFSET) + SubscriberTable.NO_OFFSET;
  }

  public boolean hasOffset(int grave) {
    return offset(grave) != SubscriberTable.NO_OFFSET;
  }

  public int version(int grave) {
    return (int) rows.get(grave, VERSION);
  }

  public long lastWriteIndex(int grave) {
    return LastWrites.indexIn(rows.get(grave, LAST_WRITE));
  }

  public long touchedIndex(int grave) {
    return touches.getLong(grave / GRAVES_A_MARK, 0);
  }

  /** The grave to write for this IMSI. */
  int dig(long imsi, long entryIndex) {
    int grave = index.find(imsi);
    if (grave == NONE) {
      grave = index.add(imsi);
    }
    touches.growTo(grave / GRAVES_A_MARK + 1);
    touches.putLong(grave / GRAVES_A_MARK, 0, entryIndex);
    return grave;
  }

  public void save(Chunks chunks) {
    chunks.addRows(ROWS, rows);
    chunks.addRows(TOUCHES, touches);
  }

  /** Returns false if the kind of chunk is another's. */
  public boolean load(int kind, Decoder in) {
    if (kind == ROWS) {
      rows.load(in);
      index.addLoaded();
    } else if (kind == TOUCHES) {
      touches.load(in);
    }
    return kind == ROWS || kind == TOUCHES;
  }

  public long bytes() {
    return size() == 0 ? 0 : (long) size() * LAST_WRITE.end() + index.bytes();
  }

  public void close() {
    index.close();
    rows.close();
    touches.close();
  }
}
