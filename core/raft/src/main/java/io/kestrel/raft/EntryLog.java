package io.kestrel.raft;

import static io.kestrel.codec.Invariant.check;
import static io.kestrel.raft.EntryPage.SHIFT;
import static io.kestrel.raft.EntryPage.SLOTS;
import static io.kestrel.raft.EntryPage.slotOf;

import io.kestrel.store.Shelf;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The entries that are still in memory, in a ring of {@link EntryPage}s. All but the newest pages
 * are off the heap, so that the millions which wait for an absent site cost the collector nothing.
 * A view of an entry lasts until the log next changes.
 */
final class EntryLog {
  /** Enough for the entries of a few round trips at the highest rate. */
  private static final int OPEN_PAGES = 32;

  /** A page that is dropped and made anew lives long enough for the collector to copy it. */
  private static final int MOST_SPARES = OPEN_PAGES;

  private static final int LINE_BYTES = 64;

  /** About what a busy partition appends between two flushes. */
  private static final int AHEAD_BYTES = 6 * LINE_BYTES;

  private static final byte[] NO_PAGE = {};

  final Shelf shelf = new Shelf();
  private long baseIndex;
  private long baseTerm;
  private long lastIndex;

  /** The entries after this index have the last one's term, which spares most look-ups a page. */
  private long lastTermAfter;

  private long lastTerm;
  private long oversizeBytes;

  /** The one that has the last entry, if that is kept, and where that entry ends. */
  private byte[] lastPage = NO_PAGE;

  private int lastEnd;
  private int fetchedEnd;

  // By a page's number, modulo their length. A page that is kept is in one of the two.
  private byte[] @Nullable [] pages = new byte[4][];
  private Shelf.@Nullable Block[] shelved = new Shelf.Block[4];

  private final ArrayDeque<byte[]> spares = new ArrayDeque<>();
  private final Eras eras = new Eras();
  private Shelf.@Nullable Block lastRead;
  private byte[] lastReadPage = NO_PAGE;

  /** The index just before the first entry that is kept. */
  long baseIndex() {
    return baseIndex;
  }

  long lastIndex() {
    return lastIndex;
  }

  /** By how much pages exceed 1 KiB an entry, without the entries that are trimmed. */
  long oversizeBytes() {
    if (oversizeBytes == 0 || baseIndex == lastIndex) {
      return 0;
    }
    byte[] first = pages[placeOf(firstNumber())];
    return first == null
        ? oversizeBytes
        : oversizeBytes
            - Math.min(
                excess(endOf(firstNumber(), first)),
                EntryPage.start(first, slotOf(baseIndex + 1)) - EntryPage.HEAD_BYTES);
  }

  Position last() {
    return positionAt(lastIndex);
  }

  Position positionAt(long index) {
    return new Position(termAt(index), index);
  }

  long termAt(long index) {
    if (index == baseIndex) {
      return baseTerm;
    }
    return index > Math.max(baseIndex, lastTermAfter) && index <= lastIndex
        ? lastTerm
        : get(index).term();
  }

  boolean contains(Position position) {
    return contains(position.term(), position.index());
  }

  boolean contains(long term, long index) {
    return index >= baseIndex && index <= lastIndex && termAt(index) == term;
  }

  /** Whether it is known not to have had an entry that another replica has committed. */
  boolean lacks(Position committed) {
    return committed.index() >= baseIndex ? !contains(committed) : eras.endedBefore(committed);
  }

  List<Position> eraEndsBefore(long index) {
    return eras.endsBefore(index);
  }

  Entry get(long index) {
    return get(index, new Entry());
  }

  Entry get(long index, Entry reused) {
    byte[] page = pageOf(index);
    return reused.moveTo(page, EntryPage.start(page, slotOf(index)));
  }

  /** The entries after one index and up to another, as far as one page has them. */
  Entries run(long afterIndex, long toIndex, Entries reused) {
    long endIndex = Math.min(toIndex, afterIndex + 1 | SLOTS - 1);
    byte[] page = pageOf(afterIndex + 1);
    return reused.moveTo(
        page,
        EntryPage.start(page, slotOf(afterIndex + 1)),
        EntryPage.start(page, slotOf(endIndex) + 1),
        (int) (endIndex - afterIndex));
  }

  /**
   * Brings the same entries into the processor's cache, and the room for the next few that will be
   * appended. Java has no prefetch instruction, and only the misses of a very short loop overlap.
   * Returns a sum that means nothing.
   */
  int fetch(long afterIndex, long toIndex) {
    int ahead = Math.min(lastEnd + AHEAD_BYTES, lastPage.length);
    int sum = fetch(lastPage, Math.max(lastEnd, fetchedEnd), ahead);
    fetchedEnd = ahead;
    for (long index = afterIndex + 1; index <= toIndex; index = (index | SLOTS - 1) + 1) {
      byte[] page = pages[placeOf(index >> SHIFT)];
      if (page != null) {
        int end = EntryPage.start(page, slotOf(Math.min(toIndex, index | SLOTS - 1)) + 1);
        sum += fetch(page, EntryPage.start(page, slotOf(index)), end) + page[end - 1];
      }
    }
    return sum;
  }

  private static int fetch(byte[] page, int start, int end) {
    int sum = 0;
    for (int at = start; at < end; at += LINE_BYTES) {
      sum += page[at];
    }
    return sum;
  }

  /** Puts an entry at an index, dropping those from there on. */
  void put(long index, Entry entry) {
    check(index > baseIndex && index <= lastIndex + 1, "a log has no gap");
    long term = entry.term();
    if (index <= lastIndex || term != lastTerm) {
      eras.onPut(positionAt(index - 1), term);
      lastTermAfter = index - 1;
      lastTerm = term;
    }
    if (index <= lastIndex) {
      cutAt(index);
    } else if (slotOf(index) == 0 || lastPage.length == 0) {
      addPage(index);
    }
    int end = lastEnd + entry.size();
    if (end > lastPage.length) {
      lastPage = EntryPage.enlarged(lastPage, end);
      pages[placeOf(index >> SHIFT)] = lastPage;
    }
    EntryPage.put(lastPage, slotOf(index), lastEnd, entry);
    oversizeBytes += excess(end) - excess(lastEnd);
    lastEnd = end;
    lastIndex = index;
  }

  void trimTo(long index) {
    if (index > baseIndex) {
      baseTerm = termAt(index);
      drop(firstNumber(), index + 1 >> SHIFT);
      baseIndex = index;
    }
  }

  void reset(Position base, List<Position> eraEnds) {
    eras.reset(eraEnds);
    drop(firstNumber(), (lastIndex >> SHIFT) + 1);
    lastTerm = base.term();
    lastTermAfter = base.index();
    baseIndex = base.index();
    baseTerm = base.term();
    lastIndex = baseIndex;
  }

  private byte[] pageOf(long index) {
    check(index > baseIndex && index <= lastIndex, "an entry is read only while it is kept");
    if (index >> SHIFT == lastIndex >> SHIFT) {
      return lastPage;
    }
    byte[] page = pages[placeOf(index >> SHIFT)];
    return page != null ? page : readShelved(placeOf(index >> SHIFT));
  }

  @SuppressWarnings("ReferenceEquality")
  private byte[] readShelved(int place) {
    Shelf.Block block = Objects.requireNonNull(shelved[place]);
    if (block != lastRead) {
      lastRead = block;
      lastReadPage = shelf.read(block);
    }
    return lastReadPage;
  }

  /** Makes the page of this index the last, with nothing from that index on. */
  private void cutAt(long index) {
    byte[] cut = pageOf(index).clone();
    drop(index >> SHIFT, (lastIndex >> SHIFT) + 1);
    pages[placeOf(index >> SHIFT)] = cut;
    lastPage = cut;
    lastEnd = EntryPage.start(cut, slotOf(index));
    oversizeBytes += excess(lastEnd);
  }

  private void addPage(long index) {
    long number = index >> SHIFT;
    if (number - firstNumber() == pages.length) {
      widenRing();
    }
    // The spare comes first, since the page that is shelved may have the entry being applied.
    lastPage = spares.isEmpty() ? new byte[EntryPage.USUAL_BYTES] : spares.removeLast();
    if (number - OPEN_PAGES >= firstNumber()) {
      shelve(placeOf(number - OPEN_PAGES));
    }
    lastEnd = EntryPage.HEAD_BYTES;
    fetchedEnd = 0;
    EntryPage.begin(lastPage, slotOf(index));
    pages[placeOf(number)] = lastPage;
  }

  private void shelve(int place) {
    byte[] page = pages[place];
    if (page != null) {
      shelved[place] = shelf.put(page, EntryPage.start(page, SLOTS));
      pages[place] = null;
      keepAsSpare(page);
    }
  }

  private void widenRing() {
    int length = 2 * pages.length;
    byte[] @Nullable [] morePages = new byte[length][];
    Shelf.@Nullable Block[] moreShelved = new Shelf.Block[length];
    for (long number = firstNumber(); number < firstNumber() + pages.length; number++) {
      morePages[(int) number & length - 1] = pages[placeOf(number)];
      moreShelved[(int) number & length - 1] = shelved[placeOf(number)];
    }
    pages = morePages;
    shelved = moreShelved;
  }

  private void drop(long fromNumber, long toNumber) {
    for (long number = fromNumber; number < toNumber; number++) {
      byte[] page = pages[placeOf(number)];
      Shelf.Block block = shelved[placeOf(number)];
      if (page != null) {
        oversizeBytes -= oversizeBytes == 0 ? 0 : excess(endOf(number, page));
        keepAsSpare(page);
      } else if (block != null) {
        oversizeBytes -= excess(block.length());
        shelf.release(block);
      }
      pages[placeOf(number)] = null;
      shelved[placeOf(number)] = null;
    }
    if (toNumber > lastIndex >> SHIFT) {
      lastPage = NO_PAGE;
      lastEnd = 0;
    }
  }

  /** Pages of the IMS's entries are several times the usual size, and are worth keeping too. */
  private void keepAsSpare(byte[] page) {
    if (spares.size() < MOST_SPARES && page.length <= Shelf.MAX_BYTES) {
      spares.add(page);
    }
  }

  private int endOf(long number, byte[] page) {
    return number == lastIndex >> SHIFT ? lastEnd : EntryPage.start(page, SLOTS);
  }

  private long firstNumber() {
    return baseIndex + 1 >> SHIFT;
  }

  private int placeOf(long number) {
    return (int) number & pages.length - 1;
  }

  private static int excess(int pageBytes) {
    return Math.max(0, pageBytes - Shelf.MAX_BYTES);
  }
}
