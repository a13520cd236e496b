package io.kestrel.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered calls, by numbers that never repeat. That is also the order of their deadlines,
 * and nearly that of their answers, so the ring is read as it was written.
 */
final class CallRing {
  private @Nullable Call[] calls = new Call[16];
  private long oldest;
  private long next;
  private int size;
  private final long[] expected = new long[64];
  private int expectedCount;

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  void add(Call call) {
    if (next - oldest == calls.length) {
      @Nullable Call[] larger = new Call[2 * calls.length];
      for (long number = oldest; number < next; number++) {
        larger[(int) number & larger.length - 1] = calls[slotOf(number)];
      }
      calls = larger;
    }
    call.number = next++;
    calls[slotOf(call.number)] = call;
    size++;
  }

  @Nullable Call get(long number) {
    return number >= oldest && number < next ? calls[slotOf(number)] : null;
  }

  /** Notes a call that will soon be used. The number need not be any call's. */
  void expect(long number) {
    expected[expectedCount++] = number;
    if (expectedCount == expected.length) {
      fetchExpected();
    }
  }

  /** A call has left the processor's cache when its answer comes. These loads overlap. */
  void fetchExpected() {
    long sum = 0;
    // The first loop makes no call that depends on a record's class, which is itself a miss.
    for (int i = 0; i < expectedCount; i++) {
      Call call = get(expected[i]);
      sum += call == null ? 0 : call.arrivedNanos + call.attempts;
    }
    for (int i = 0; i < expectedCount; i++) {
      Call call = get(expected[i]);
      sum += call == null ? 0 : call.fetch();
    }
    fetched = sum;
    expectedCount = 0;
  }

  void remove(Call call) {
    calls[slotOf(call.number)] = null;
    size--;
  }

  @Nullable Call oldest() {
    while (oldest < next && calls[slotOf(oldest)] == null) {
      oldest++;
    }
    return get(oldest);
  }

  int size() {
    return size;
  }

  List<Call> matching(Predicate<Call> test) {
    List<Call> matches = new ArrayList<>();
    forEachFrom(0, matches::add);
    matches.removeIf(test.negate());
    return matches;
  }

  /** Returns the number that the next call will have. */
  long forEachFrom(long first, Consumer<Call> action) {
    for (long number = Math.max(first, oldest); number < next; number++) {
      Call call = calls[slotOf(number)];
      if (call != null) {
        action.accept(call);
      }
    }
    return next;
  }

  private int slotOf(long number) {
    return (int) number & calls.length - 1;
  }
}
