package io.kestrel.raft;

import static io.kestrel.codec.Invariant.check;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * The entries that are still in memory. They are packed into pages, so that the millions which wait
 * for an absent site cost the collector nothing.
 */
final class EntryLog {
  private static final int PAGE_SHIFT = 6;
  private static final int PAGE_ENTRIES = 1 << PAGE_SHIFT;
  private static final int USUAL_ENTRY_BYTES = 112;

  private static final class Page {
    final Encoder bytes = new Encoder(PAGE_ENTRIES * USUAL_ENTRY_BYTES);
    final int[] starts = new int[PAGE_ENTRIES];
  }

  /** The first holds the entry after the base. */
  private final List<Page> pages = new ArrayList<>();

  private long baseIndex;
  private long baseTerm;
  private long lastIndex;

  /** The index just before the first entry that is kept. */
  long baseIndex() {
    return baseIndex;
  }

  long lastIndex() {
    return lastIndex;
  }

  Position last() {
    return positionAt(lastIndex);
  }

  Position positionAt(long index) {
    return new Position(termAt(index), index);
  }

  long termAt(long index) {
    return index == baseIndex ? baseTerm : Entry.termOf(read(index));
  }

  boolean contains(Position position) {
    return position.index() >= baseIndex
        && position.index() <= lastIndex
        && termAt(position.index()) == position.term();
  }

  Entry get(long index) {
    return Entry.decode(read(index));
  }

  /** The entries after one index, up to and including another. */
  List<Entry> between(long afterIndex, long toIndex) {
    List<Entry> entries = new ArrayList<>((int) (toIndex - afterIndex));
    for (long index = afterIndex + 1; index <= toIndex; index++) {
      entries.add(get(index));
    }
    return entries;
  }

  /** Puts an entry at an index, dropping those from there on. */
  void put(long index, Entry entry) {
    check(index > baseIndex && index <= lastIndex + 1, "a log has no gap");
    int place = placeOf(index);
    if (place == pages.size()) {
      pages.add(new Page());
    }
    Page page = pages.get(place);
    if (index <= lastIndex) {
      pages.subList(place + 1, pages.size()).clear();
      page.bytes.truncate(page.starts[slotOf(index)]);
    }
    page.starts[slotOf(index)] = page.bytes.size();
    page.bytes.put(entry);
    if (slotOf(index) == PAGE_ENTRIES - 1) {
      page.bytes.shrink();
    }
    lastIndex = index;
  }

  void trimTo(long index) {
    if (index > baseIndex) {
      baseTerm = termAt(index);
      pages.subList(0, placeOf(index + 1)).clear();
      baseIndex = index;
    }
  }

  void reset(Position base) {
    pages.clear();
    baseIndex = base.index();
    baseTerm = base.term();
    lastIndex = baseIndex;
  }

  private Decoder read(long index) {
    check(index > baseIndex && index <= lastIndex, "an entry is read only while it is kept");
    Page page = pages.get(placeOf(index));
    int start = page.starts[slotOf(index)];
    return new Decoder(page.bytes.array(), start, page.bytes.size() - start);
  }

  private int placeOf(long index) {
    return (int) ((index >> PAGE_SHIFT) - (baseIndex + 1 >> PAGE_SHIFT));
  }

  private static int slotOf(long index) {
    return (int) index & PAGE_ENTRIES - 1;
  }
}
