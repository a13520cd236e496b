package io.kestrel.store;

import java.util.NoSuchElementException;

/**
 * {@link Rows} as they were at one moment, read a page at a time. A page that changes before it has
 * been read is copied first, so no step takes long.
 */
public final class Image implements AutoCloseable {
  private final Rows rows;
  private final int size;
  private final byte[][] saved;
  private int next;

  Image(Rows rows, int size, int pages) {
    this.rows = rows;
    this.size = size;
    saved = new byte[pages][];
  }

  /** How many chunks there are in all. */
  public int chunks() {
    return saved.length;
  }

  public boolean hasNext() {
    return next < saved.length;
  }

  /** The used part of the next page, for {@link Rows#load}. */
  public byte[] next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    int page = next++;
    byte[] chunk = saved[page];
    saved[page] = null;
    return chunk == null ? rows.copy(page, size) : chunk;
  }

  @Override
  public void close() {
    next = saved.length;
    rows.forget(this);
  }

  void preserve(int page) {
    if (page >= next && page < saved.length && saved[page] == null) {
      saved[page] = rows.copy(page, size);
    }
  }
}
