package io.kestrel.raft;

import io.kestrel.codec.Encoder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Ticket}s of all of a thread's replicas, side by side in pages that are used again.
 * They end in about the order in which they began, so they are read as a stream. A ticket's number
 * is its page and its offset.
 */
final class Tickets {
  static final int NONE = -1;

  private static final int PAGE_SHIFT = 13;
  private static final int PAGE_BYTES = 1 << PAGE_SHIFT;

  /** A page's last ticket begins before its end, and makes it grow only if this is too little. */
  private static final int SPILL_BYTES = 1 << 10;

  /** Tickets are at least 64 bytes apart, which gives each places for its two objects. */
  private static final int LEAST_SHIFT = 6;

  /** An overload's worth, or the collector would copy the pages that each wave makes anew. */
  private static final int MOST_SPARES = 2048;

  private static final byte[] DROPPED = {};

  /** For listeners. The code that calls them is never entered from one. */
  final Ticket shown = new Ticket();

  /** For steps that call no listener. */
  final Ticket held = new Ticket();

  private byte[][] pages = {};
  private int[] ticketCounts = {};

  /** Each ticket's listener, and then its subject. */
  private @Nullable Object[] objects = {};

  // Free pages: those that have kept their arrays, and the others.
  private final int[] spares = new int[MOST_SPARES];
  private int spareCount;
  private final BitSet vacant = new BitSet();

  private int openPage;
  private Encoder open;
  private int draftAt;
  private int noteAt;
  private @Nullable Object draftSubject;

  Tickets() {
    open = takePage();
  }

  /** Begins a ticket, and returns the place for what follows its head. */
  Encoder draft() {
    if (open.size() >= PAGE_BYTES) {
      int full = openPage;
      open = takePage();
      leave(full);
    }
    draftAt = open.claim(Ticket.HEAD_BYTES);
    noteAt = NONE;
    draftSubject = null;
    return open;
  }

  void beginNote() {
    noteAt = open.size();
  }

  void setSubject(@Nullable Object subject) {
    draftSubject = subject;
  }

  /** Ends the draft, and returns it as {@link #held}. */
  @SuppressWarnings("ReferenceEquality")
  Ticket issue(Object listener, long bornNanos, long nowNanos) {
    int end = open.size();
    open.claim(Math.max(0, draftAt + (1 << LEAST_SHIFT) - end));
    if (pages[openPage] != open.array()) {
      // An abandoned draft may have made it grow, and the earlier tickets have changed since.
      System.arraycopy(pages[openPage], 0, open.array(), 0, draftAt);
      pages[openPage] = open.array();
    }
    int number = openPage << PAGE_SHIFT | draftAt;
    ticketCounts[openPage]++;
    objects[placeOf(number)] = listener;
    objects[placeOf(number) + 1] = draftSubject;
    view(number, held).fillIn(noteAt == NONE ? end : noteAt, end, bornNanos, nowNanos);
    return held;
  }

  Ticket view(int number, Ticket reused) {
    return reused.moveTo(number, pages[number >>> PAGE_SHIFT], offsetOf(number));
  }

  /**
   * Brings up to 192 bytes of each of a queue's oldest into the processor's cache, since they were
   * last used a round trip ago. Returns a sum that means nothing.
   */
  int fetch(TicketQueue queue, int oldest, int bytes) {
    int sum = 0;
    for (int place = Math.min(oldest, queue.size()) - 1; place >= 0; place--) {
      int number = queue.get(place);
      byte[] page = pages[number >>> PAGE_SHIFT];
      int at = offsetOf(number);
      sum += page[at] + page[at + bytes / 3] + page[at + bytes * 2 / 3] + page[at + bytes];
      sum += objects[placeOf(number)] == null ? 0 : 1;
    }
    return sum;
  }

  Object listener(int number) {
    return Objects.requireNonNull(objects[placeOf(number)]);
  }

  /** The view for a listener. */
  Ticket show(int number, Ticket reused) {
    reused.subject = objects[placeOf(number) + 1];
    return view(number, reused);
  }

  void release(int number) {
    objects[placeOf(number)] = null;
    objects[placeOf(number) + 1] = null;
    leave(number >>> PAGE_SHIFT);
  }

  /** How many pages have tickets, the open one included. */
  int pagesInUse() {
    return pages.length - spareCount - vacant.cardinality();
  }

  private void leave(int page) {
    if (--ticketCounts[page] == 0) {
      if (spareCount < MOST_SPARES && pages[page].length == PAGE_BYTES + SPILL_BYTES) {
        spares[spareCount++] = page;
      } else {
        pages[page] = DROPPED;
        vacant.set(page);
      }
    }
  }

  private Encoder takePage() {
    openPage = spareCount > 0 ? spares[--spareCount] : newPage();
    ticketCounts[openPage] = 1; // Being open counts as a ticket.
    return new Encoder(pages[openPage]);
  }

  private int newPage() {
    if (vacant.isEmpty()) {
      int count = pages.length + 1 + pages.length / 4;
      vacant.set(pages.length, count);
      pages = Arrays.copyOf(pages, count);
      ticketCounts = Arrays.copyOf(ticketCounts, count);
      objects = Arrays.copyOf(objects, placeOf(count << PAGE_SHIFT));
    }
    int page = vacant.nextSetBit(0);
    vacant.clear(page);
    pages[page] = new byte[PAGE_BYTES + SPILL_BYTES];
    return page;
  }

  private static int placeOf(int number) {
    return number >>> LEAST_SHIFT << 1;
  }

  private static int offsetOf(int number) {
    return number & PAGE_BYTES - 1;
  }
}
