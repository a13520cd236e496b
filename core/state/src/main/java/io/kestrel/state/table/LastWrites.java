package io.kestrel.state.table;

import io.kestrel.protocol.WriteDate;
import io.kestrel.store.Column;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;

/**
 * The last put or deletion of each subscriber, by the number of its row. It is a table apart, so
 * that no AIR, ULR or SRR fetches it. A write from before level 7 counts as that of entry 0.
 */
public final class LastWrites {
  private static final Column INDEX = Column.at(0, 44);
  private static final Column WRITER = INDEX.next(WriteDate.WRITER_BITS);

  public final Rows rows;

  LastWrites(Memory memory) {
    rows = new Rows(WRITER.end(), memory);
  }

  /**
   * Its rows alone. A whole page would make a small partition keep a longer log on a tight disk.
   */
  public long bytes() {
    return (long) rows.size() * WRITER.end();
  }

  public long index(int row) {
    return row < rows.size() ? rows.get(row, INDEX) : 0;
  }

  /** Whether another writer has written the row since this date. */
  public boolean hasOvertaken(int row, WriteDate date) {
    int friend = date.writer() == WriteDate.AFTER_SWAP ? WriteDate.SWAP : date.writer();
    return index(row) > date.index()
        && (friend == WriteDate.NOBODY || friend != rows.get(row, WRITER));
  }

  /** A write that was overtaken keeps no writer, so that its load's next row still yields. */
  public void note(int row, long index, WriteDate date) {
    rows.growTo(row + 1);
    boolean nameless = date.writer() == WriteDate.AFTER_SWAP || hasOvertaken(row, date);
    rows.put(row, WRITER, nameless ? WriteDate.NOBODY : date.writer());
    rows.put(row, INDEX, index);
  }

  /** All that it has of a row. */
  long word(int row) {
    return row < rows.size() ? rows.getLong(row, 0) : 0;
  }

  void setWord(int row, long word) {
    rows.growTo(row + 1);
    rows.putLong(row, 0, word);
  }

  static long indexIn(long word) {
    return INDEX.in(word);
  }
}
