package io.kestrel.store;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Invariant;
import io.kestrel.codec.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A table of fixed-size rows off the Java heap. New rows are zero. */
public final class Rows {
  private static final int MAX_PAGE_BYTES = 64 << 10;
  private static final long NO_ROW = Long.MIN_VALUE;
  private static final int RUN_SHIFT = 5;
  private static final long SCATTERED = 0;

  final int rowBytes;
  @Nullable KeyIndex index;
  private final Memory memory;
  private final int pageShift;
  private final int rowMask;
  private final List<View> views = new ArrayList<>();
  private long[] pages = new long[1];

  /**
   * Where each 32 pages begin, if they lie side by side, as those of a loaded table do. The list of
   * all pages is too long to stay in the processor's cache.
   */
  private long[] runs = new long[1];

  private int size;
  private boolean imaged;

  /** Whether it has the pages of a closed table, until the last of its views is closed. */
  private boolean isOnlyViewed;

  // A request reads and writes one row dozens of times. No int equals the value for none.
  private long lastRow = NO_ROW;
  private long lastStart;

  /** The last row too, if no view needs its page as it is. */
  private long writableRow = NO_ROW;

  public Rows(int rowBytes, Memory memory) {
    Invariant.check(rowBytes > 0 && rowBytes <= MAX_PAGE_BYTES, "a row fits a page");
    this.rowBytes = rowBytes;
    this.memory = memory;
    int rowsPerPage = Integer.highestOneBit(MAX_PAGE_BYTES / rowBytes);
    pageShift = Integer.numberOfTrailingZeros(rowsPerPage);
    rowMask = rowsPerPage - 1;
  }

  public int size() {
    return size;
  }

  /** The memory that the table holds. */
  public long bytes() {
    return (long) pageCount() * pageBytes();
  }

  /** Adds a row and returns its number. */
  public int append() {
    growTo(size + 1);
    return size - 1;
  }

  /** Adds rows until there are at least {@code newSize}. */
  public void growTo(int newSize) {
    while (size < newSize) {
      int count = Math.min(newSize - size, roomInPage());
      memory.zero(extend(count), count * rowBytes);
    }
  }

  /** The address of a row's first byte. */
  long start(int row) {
    Objects.checkIndex(row, size);
    memory.work++;
    long run = runs[row >>> pageShift + RUN_SHIFT];
    return run != SCATTERED
        ? run + (long) (row & (1 << pageShift + RUN_SHIFT) - 1) * rowBytes
        : pages[row >>> pageShift] + (long) (row & rowMask) * rowBytes;
  }

  public long get(int row, Column column) {
    return column.in(getLong(row, column.offset()));
  }

  /** Stores as many of the value's low bits as the column has. */
  public void put(int row, Column column, long value) {
    long address = writable(row, column.offset(), Long.BYTES);
    Memory.putLong(this, address, column.into(Memory.getLong(this, address), value));
  }

  public long getLong(int row, int offset) {
    return Memory.getLong(this, address(row, offset, Long.BYTES));
  }

  public int getInt(int row, int offset) {
    return Memory.getInt(this, address(row, offset, Integer.BYTES));
  }

  /** An unsigned 16-bit value. */
  public int getShort(int row, int offset) {
    return Memory.getShort(this, address(row, offset, Short.BYTES)) & 0xffff;
  }

  public void getBytes(int row, int offset, byte[] into, int length) {
    memory.getBytes(address(row, offset, length), into, 0, length);
  }

  public void putLong(int row, int offset, long value) {
    Memory.putLong(this, writable(row, offset, Long.BYTES), value);
  }

  public void putInt(int row, int offset, int value) {
    Memory.putInt(this, writable(row, offset, Integer.BYTES), value);
  }

  public void putShort(int row, int offset, int value) {
    Memory.putShort(this, writable(row, offset, Short.BYTES), (short) value);
  }

  public void putBytes(int row, int offset, byte[] from) {
    memory.putBytes(writable(row, offset, from.length), from, 0, from.length);
  }

  /** Makes a row as a new one is, if the table has it. */
  public void clear(int row) {
    if (row < size) {
      memory.zero(writable(row, 0, rowBytes), rowBytes);
    }
  }

  /** The last row takes the place of this one. */
  void replaceByLast(int row) {
    int last = size - 1;
    long from = writable(last, 0, rowBytes); // An open view must not see the next row here.
    memory.copy(from, writable(row, 0, rowBytes), rowBytes);
    if ((last & rowMask) == 0) {
      memory.release(pages[last >>> pageShift], pageBytes());
    }
    size = last;
    forgetLastRow();
  }

  /** A view of the rows as they are now. Several may be open. */
  public Image image() {
    return open(new Image(this, memory, size, pageCount()));
  }

  /** Begins to sum up the rows as they are now. */
  public Checksum checksum() {
    return open(new Checksum(this, memory, size, pageCount()));
  }

  /** Appends the rows of one chunk of an {@link Image}. */
  public void load(Decoder chunk) {
    if (chunk.remaining() % rowBytes != 0) {
      throw new MalformedException(chunk.remaining() + " bytes are not rows of " + rowBytes);
    }
    while (chunk.remaining() > 0) {
      int count = Math.min(chunk.remaining() / rowBytes, roomInPage());
      memory.putBytes(extend(count), chunk.array(), chunk.position(), count * rowBytes);
      chunk.skip(count * rowBytes);
    }
  }

  /** Gives the memory back. Open images stay whole. */
  public void close() {
    if (imaged) {
      leavePagesToViews();
    } else {
      for (int page = 0; page < pageCount(); page++) {
        memory.release(pages[page], pageBytes());
      }
    }
    size = 0;
    forgetLastRow();
  }

  /** The part of a page that a table of {@code rows} rows uses. */
  int usedBytes(int page, int rows) {
    return Math.min(rows - (page << pageShift), rowMask + 1) * rowBytes;
  }

  long pageAddress(int page) {
    return pages[page];
  }

  int pageBytes() {
    return rowBytes << pageShift;
  }

  void forget(View view) {
    views.remove(view);
    imaged = !views.isEmpty();
    if (isOnlyViewed && !imaged) {
      close();
    }
  }

  /** Copying what they have yet to read would take as long as the table is large. */
  private void leavePagesToViews() {
    var rest = new Rows(rowBytes, memory);
    rest.pages = pages.clone();
    rest.size = size;
    rest.isOnlyViewed = true;
    views.forEach(view -> rest.open(view).rows = rest);
    views.clear();
    imaged = false;
  }

  private <V extends View> V open(V view) {
    views.add(view);
    imaged = true;
    forgetLastRow();
    return view;
  }

  private long address(int row, int offset, int length) {
    if (row != lastRow) {
      turnTo(row);
    }
    return field(offset, length);
  }

  private long writable(int row, int offset, int length) {
    if (row != writableRow) {
      turnToWritable(row);
    }
    return field(offset, length);
  }

  private long field(int offset, int length) {
    // Nearly all offsets and lengths are constants, which leaves one comparison.
    if ((offset | length | offset + length) < 0 || offset + length > rowBytes) {
      throw new IndexOutOfBoundsException("a field lies outside its row");
    }
    return lastStart + offset;
  }

  // The launcher keeps the compiler from inlining these two, by their names.

  private void turnTo(int row) {
    lastStart = start(row);
    lastRow = row;
    writableRow = imaged ? NO_ROW : row;
  }

  private void turnToWritable(int row) {
    if (row != lastRow) {
      turnTo(row);
    }
    for (int i = 0; imaged && i < views.size(); i++) {
      views.get(i).preserve(row >>> pageShift);
    }
    writableRow = row;
  }

  private void forgetLastRow() {
    lastRow = NO_ROW;
    writableRow = NO_ROW;
  }

  /** Adds rows, with any contents, within one page, and returns the address of the first. */
  private long extend(int count) {
    int first = size;
    if ((first & rowMask) == 0) {
      int page = first >>> pageShift;
      if (page == pages.length) {
        pages = Arrays.copyOf(pages, 2 * page);
      }
      pages[page] = memory.allocate(pageBytes());
      noteRun(page);
    }
    size = Math.addExact(first, count);
    return address(first, 0, rowBytes);
  }

  private void noteRun(int page) {
    int run = page >>> RUN_SHIFT;
    if (run == runs.length) {
      runs = Arrays.copyOf(runs, 2 * run);
    }
    if (page == run << RUN_SHIFT) {
      runs[run] = pages[page];
    } else if (pages[page] != pages[page - 1] + pageBytes()) {
      runs[run] = SCATTERED;
    }
  }

  private int roomInPage() {
    return rowMask + 1 - (size & rowMask);
  }

  private int pageCount() {
    return size + rowMask >>> pageShift;
  }
}
