package io.kestrel.check;

import io.kestrel.check.Event.Sent;
import java.util.ArrayDeque;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Every subscriber's {@link Registration}: in a word when it is settled, and otherwise as an
 * object. Beside a word there is room for the id of one open call that has not been applied to it.
 */
final class RegistrationTable {
  private static final long UNSETTLED = 0;
  private static final long HAS_CALL = 1L << 63;
  private static final int STALLS_SHIFT = 36;
  private static final long OF_CALL = -1L << STALLS_SHIFT;
  private static final int MOST_SPARES = 4096;

  private final Range subscribers;
  private final long stragglerNanos;

  /**
   * The word and then the call, for each subscriber. With a call, the word's high bits have {@link
   * #HAS_CALL} and the number of stalls that came before it.
   */
  private final Words rows;

  private final Int2ObjectHashMap<Registration> unsettled = new Int2ObjectHashMap<>();
  private final ArrayDeque<Registration> spares = new ArrayDeque<>();

  RegistrationTable(Range subscribers, int firstValue, long stragglerNanos) {
    this.subscribers = subscribers;
    this.stragglerNanos = stragglerNanos;
    rows = new Words(2L * subscribers.count());
    for (int i = 0; i < subscribers.count(); i++) {
      rows.set(2L * i, Registration.word(firstValue));
    }
  }

  long prefetch(int[] wanted, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += rows.get(row(wanted[i]));
    }
    return sum;
  }

  /** 0 if the subscriber is not settled. */
  long word(int subscriber) {
    return rows.get(row(subscriber)) & ~OF_CALL;
  }

  Map<Integer, Registration> unsettled() {
    return unsettled;
  }

  /** Notes a call beside the word, unless the subscriber is unsettled or has one already. */
  boolean defer(Sent sent, int stalls) {
    long row = row(sent.subject());
    long word = rows.get(row);
    if (word == UNSETTLED || (word & HAS_CALL) != 0) {
      return false;
    }
    rows.set(row, word | HAS_CALL | (long) stalls << STALLS_SHIFT);
    rows.set(row + 1, sent.call());
    return true;
  }

  boolean hasDeferred(int subscriber) {
    return (rows.get(row(subscriber)) & HAS_CALL) != 0;
  }

  int stallsBeforeDeferred(int subscriber) {
    return (int) ((rows.get(row(subscriber)) & ~HAS_CALL) >>> STALLS_SHIFT);
  }

  /** Removes the call that was noted, and returns its id. */
  long takeDeferred(int subscriber) {
    long row = row(subscriber);
    rows.set(row, rows.get(row) & ~OF_CALL);
    return rows.get(row + 1);
  }

  /** The state, without any deferred call. Changes count once it is {@link #put} back. */
  Registration get(int subscriber) {
    long word = word(subscriber);
    if (word == UNSETTLED) {
      return unsettled.get(subscriber);
    }
    Registration state = spares.isEmpty() ? new Registration(stragglerNanos) : spares.pop();
    state.unpack(word);
    return state;
  }

  /** The caller must not use the state afterwards. */
  void put(int subscriber, Registration state) {
    long row = row(subscriber);
    long before = rows.get(row);
    long word = state.pack();
    rows.set(row, word | before & OF_CALL);
    if (word == UNSETTLED) {
      unsettled.put(subscriber, state);
      return;
    }
    if (before == UNSETTLED) {
      unsettled.remove(subscriber);
    }
    if (spares.size() < MOST_SPARES) {
      spares.push(state);
    }
  }

  private long row(int subscriber) {
    return 2L * (subscriber - subscribers.first());
  }
}
