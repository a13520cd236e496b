package io.kestrel.agent.peers;

import io.kestrel.codec.Invariant;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Our open requests on one connection. Each ends exactly once: with its answer, or with null.
 *
 * <p>They lie in rows, in the order of their Hop-by-Hop ids, which is that of their age and nearly
 * that of their answers. A row's number holds until a request is added.
 */
final class AwaitedAnswers {
  static final int NONE = -1;
  static final long SLOW_NANOS = 500_000_000;

  private static final int MAX_OPEN = 1 << 15;
  private static final long PATIENCE_NANOS = 10_000_000_000L;
  private static final int LEAST_ROWS = 16;

  /** More than these are given up when all have ended. */
  private static final int KEPT_ROWS = 4096;

  private static final int FETCHED_AT_ONCE = 8;
  private static final Command[] COMMANDS = Command.values();

  /** The command's ordinal, and below it the Hop-by-Hop id. */
  private static final int KEY = 0;

  private static final int SUBSCRIBER = 1;
  private static final int SENT = 2;

  /** It ends early if its peer has said nothing at all for this long. */
  private static final int FAIL_OVER = 3;

  /** But not once it has waited this long, since nobody else could take it then. */
  private static final int FAIL_OVER_WITHIN = 4;

  private static final int CELLS = 5;

  private long[] cells = new long[LEAST_ROWS * CELLS];

  /** Null in the row of one that has ended. */
  private @Nullable Waiter[] waiters = new Waiter[LEAST_ROWS];

  private int oldest;
  private int end;
  private int open;
  private int expected;
  private int fetchedEnd;
  private boolean lastUnanswered;

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  boolean isEmpty() {
    return open == 0;
  }

  boolean isFull() {
    return open >= MAX_OPEN;
  }

  void add(
      Message request,
      long subscriber,
      long nowNanos,
      long failOverNanos,
      long failOverWithinNanos,
      Waiter waiter) {
    int id = request.hopByHopId();
    Invariant.check(open == 0 || id - idAt(end - 1) > 0, "a connection's ids rise");
    if (end == waiters.length) {
      moveUp(2 * open > waiters.length ? 2 * waiters.length : waiters.length);
    }
    int at = end * CELLS;
    cells[at + KEY] = keyOf(request);
    cells[at + SUBSCRIBER] = subscriber;
    cells[at + SENT] = nowNanos;
    cells[at + FAIL_OVER] = failOverNanos;
    cells[at + FAIL_OVER_WITHIN] = failOverWithinNanos;
    waiters[end++] = waiter;
    open++;
  }

  /** The row of the request that this answers, or NONE. Others are dropped (RFC 6733 3). */
  int find(Message answer) {
    int row = rowOf(answer.hopByHopId());
    if (row == NONE || cells[row * CELLS + KEY] != keyOf(answer)) {
      return NONE;
    }
    expected = row + 1;
    if (row >= fetchedEnd) {
      fetch(row);
    }
    return row;
  }

  long subscriber(int row) {
    return cells[row * CELLS + SUBSCRIBER];
  }

  long sentNanos(int row) {
    return cells[row * CELLS + SENT];
  }

  void end(int row, @Nullable Message answer) {
    Waiter waiter = Objects.requireNonNull(waiters[row]);
    waiters[row] = null;
    if (--open == 0) {
      oldest = end;
      moveUp(waiters.length > KEPT_ROWS ? LEAST_ROWS : waiters.length);
    }
    while (oldest < end && waiters[oldest] == null) {
      oldest++;
    }
    lastUnanswered = answer == null;
    waiter.accept(answer);
  }

  /** Whether one has waited 2 s, or the last to end got no answer. */
  boolean areIgnored(long nowNanos) {
    return lastUnanswered || longestWaitNanos(nowNanos) > 4 * SLOW_NANOS;
  }

  boolean areSlow(long nowNanos) {
    return longestWaitNanos(nowNanos) > SLOW_NANOS;
  }

  /** {@code silent} gets the command and the wait of each request that is given up. */
  void expire(long nowNanos, ObjLongConsumer<Command> silent) {
    while (longestWaitNanos(nowNanos) > PATIENCE_NANOS) {
      giveUp(oldest, nowNanos, silent);
    }
  }

  /** Ends the requests that have waited long enough for a silent peer (RFC 6733 5.5.4). */
  void failOver(long silenceNanos, long nowNanos, ObjLongConsumer<Command> silent) {
    var due = new IntArrayList();
    for (int row = oldest; row < end; row++) {
      long waitNanos = nowNanos - sentNanos(row);
      if (waiters[row] != null
          && Math.min(silenceNanos, waitNanos) > cells[row * CELLS + FAIL_OVER]
          && waitNanos < cells[row * CELLS + FAIL_OVER_WITHIN]) {
        due.addInt(idAt(row));
      }
    }
    for (int i = 0; i < due.size(); i++) {
      giveUp(rowOf(due.getInt(i)), nowNanos, silent);
    }
  }

  void abandon() {
    while (open > 0) {
      end(oldest, null);
    }
  }

  private void giveUp(int row, long nowNanos, ObjLongConsumer<Command> silent) {
    Command command = COMMANDS[(int) (cells[row * CELLS + KEY] >>> Integer.SIZE)];
    silent.accept(command, nowNanos - sentNanos(row));
    end(row, null);
  }

  private int rowOf(int id) {
    int row = expected;
    if (row < oldest || row >= end || idAt(row) != id) {
      row = search(id);
    }
    return row < end && idAt(row) == id && waiters[row] != null ? row : NONE;
  }

  /** The first row whose id is not before this one. */
  private int search(int id) {
    int low = oldest;
    for (int high = end; low < high; ) {
      int middle = low + high >>> 1;
      if (idAt(middle) - id < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Those who wait have left the processor's cache. The misses of this loop overlap. */
  private void fetch(int from) {
    fetchedEnd = Math.min(end, from + FETCHED_AT_ONCE);
    long sum = 0;
    for (int row = from; row < fetchedEnd; row++) {
      Waiter waiter = waiters[row];
      sum += waiter == null ? 0 : waiter.fetch();
    }
    fetched = sum;
  }

  /** Moves the open ones to the first of so many rows. */
  private void moveUp(int rows) {
    long[] toCells = rows == waiters.length ? cells : new long[rows * CELLS];
    @Nullable Waiter[] toWaiters = rows == waiters.length ? waiters : new Waiter[rows];
    int kept = 0;
    for (int row = oldest; row < end; row++) {
      Waiter waiter = waiters[row];
      if (waiter != null) {
        waiters[row] = null;
        System.arraycopy(cells, row * CELLS, toCells, kept * CELLS, CELLS);
        toWaiters[kept++] = waiter;
      }
    }
    cells = toCells;
    waiters = toWaiters;
    oldest = 0;
    end = kept;
    expected = 0;
    fetchedEnd = 0;
  }

  private int idAt(int row) {
    return (int) cells[row * CELLS + KEY];
  }

  private static long keyOf(Message message) {
    return (long) message.command().ordinal() << Integer.SIZE
        | Integer.toUnsignedLong(message.hopByHopId());
  }

  private long longestWaitNanos(long nowNanos) {
    return open == 0 ? 0 : nowNanos - sentNanos(oldest);
  }
}
