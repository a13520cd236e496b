package io.kestrel.check;

import java.util.Map;
import java.util.function.LongFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayQueue;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * What one check knows of each subscriber: in an object while that is in use, and in a word once it
 * has rested. Tens of millions of objects would not fit.
 */
final class Users<U extends Users.User> {
  /** After this, the check may take all its times for long ago. */
  private static final long REST_NANOS = 1_000_000_000;

  /** One subscriber's state. */
  abstract static class User {
    long usedNanos = Long.MIN_VALUE;

    /** Its word, or 0 if it has more to remember than a word holds. */
    abstract long pack(long nowNanos);
  }

  private final Range subscribers;
  private final LongFunction<U> unpack;
  private final Int2ObjectHashMap<U> awake = new Int2ObjectHashMap<>();
  private final IntArrayQueue used = new IntArrayQueue(Integer.MIN_VALUE);
  private final LongArrayQueue usedNanos = new LongArrayQueue(Long.MAX_VALUE);
  private @Nullable Words words;

  /** The function gets 0 for a subscriber that is new. */
  Users(Range subscribers, LongFunction<U> unpack) {
    this.subscribers = subscribers;
    this.unpack = unpack;
  }

  /** The result is valid until the next call. */
  U get(int subscriber, long nowNanos) {
    while (usedNanos.peekLong() < nowNanos - REST_NANOS) {
      rest(used.pollInt(), usedNanos.pollLong(), nowNanos);
    }
    boolean ours = subscribers.contains(subscriber);
    U user = awake.get(subscriber);
    if (user == null) {
      user = unpack.apply(ours && words != null ? words.get(subscriber - subscribers.first()) : 0);
      awake.put(subscriber, user);
    }
    if (ours && user.usedNanos != nowNanos) {
      user.usedNanos = nowNanos;
      used.addInt(subscriber);
      usedNanos.addLong(nowNanos);
    }
    return user;
  }

  /** Those that are not in a word. */
  Map<Integer, U> awake() {
    return awake;
  }

  private void rest(int subscriber, long sinceNanos, long nowNanos) {
    U user = awake.get(subscriber);
    long word = user != null && user.usedNanos == sinceNanos ? user.pack(nowNanos) : 0;
    if (word != 0) {
      words = words == null ? new Words(subscribers.count()) : words;
      words.set(subscriber - subscribers.first(), word);
      awake.remove(subscriber);
    }
  }
}
