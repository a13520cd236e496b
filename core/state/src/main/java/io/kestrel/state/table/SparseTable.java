package io.kestrel.state.table;

import io.kestrel.codec.Decoder;
import io.kestrel.store.Column;
import io.kestrel.store.KeyIndex;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;

/** Rows for some keys, off the heap. A key without a row has 0 in every column. */
public final class SparseTable {
  /** The other columns follow it. */
  public static final Column KEY = Column.FIRST_LONG;

  public final Rows rows;
  private final KeyIndex index;
  private final int rowBytes;

  public SparseTable(Column last, Memory memory) {
    rowBytes = last.end();
    rows = new Rows(rowBytes, memory);
    index = new KeyIndex(rows, KEY, memory);
  }

  public long get(long key, Column column) {
    int row = index.find(key);
    return row < 0 ? 0 : rows.get(row, column);
  }

  public void put(long key, Column column, long value) {
    int row = index.find(key);
    if (row >= 0 || value != 0) {
      rows.put(row < 0 ? index.add(key) : row, column, value);
    }
  }

  public void remove(long key) {
    int row = index.find(key);
    if (row >= 0) {
      index.remove(row);
    }
  }

  public void load(Decoder page) {
    rows.load(page);
    index.addLoaded();
  }

  /** The same for rows that each hold a value of the catalogue, by its id in this column. */
  public void load(Decoder page, Column id, Catalogue<?> catalogue) {
    int first = rows.size();
    load(page);
    for (int row = first; row < rows.size(); row++) {
      catalogue.hold((int) rows.get(row, id));
    }
  }

  /** What a snapshot holds of it. */
  public long bytes() {
    return (long) rows.size() * rowBytes;
  }

  public void close() {
    index.close();
    rows.close();
  }
}
