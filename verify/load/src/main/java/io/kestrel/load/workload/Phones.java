package io.kestrel.load.workload;

import io.kestrel.check.Checker;
import io.kestrel.load.procedure.Pool;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.agrona.collections.MutableLong;

/**
 * Chooses phones, by their index in a pool. They attach for the first time in order, so those that
 * have are a prefix. Of any prefix, the first 1% are about 10 times and the first 0.01% about 100
 * times as busy as the rest.
 */
final class Phones {
  static final int NONE = -1;

  private static final int TRIES = 8;
  private static final int MME_MASK = 0xffff;
  private static final int BUSY = 1 << 16;
  private static final int TICK_SHIFT = 17;

  /** A tick is 2^27 ns, about an eighth of a second. */
  private static final int TICK_BITS = 27;

  /** A phone stays at an MME for about a second, at least. */
  private static final int REST_TICKS = 9;

  /** A prime above any count of phones. */
  private static final long STRIDE = 2_654_435_761L;

  private final RandomGenerator random;
  private final int first;
  private final int count;

  /**
   * Its notes hold its {@link Setbacks}, the tick of its last attach, BUSY, and the MME's index
   * plus 1.
   */
  private final Checker checker;

  private final Consumer<int[]> forState;
  private final Draws toQuery;
  private final Draws toAuthenticate;
  private final Draws toAttach;
  private int attached;

  @SuppressWarnings("UnusedVariable") // It keeps the reads that prefetch from being dropped.
  private long prefetched;

  Phones(Pool pool, Checker checker) {
    random = pool.random();
    first = pool.subscribers().first();
    count = pool.subscribers().count();
    this.checker = checker;
    forState = batch -> prefetch(batch, batch.length);
    Consumer<int[]> forLocation =
        batch -> prefetched += checker.prefetchRegistrations(batch, batch.length);
    toQuery = new Draws(() -> first + drawForQuery(), forLocation);
    toAuthenticate = new Draws(() -> first + pick(count), forState);
    toAttach = new Draws(() -> first + pick(attached), forState);
  }

  /** Brings these subscribers' state into the processor's cache. */
  void prefetch(int[] subscribers, int number) {
    prefetched += checker.prefetchAirs(subscribers, number);
  }

  /** How many have tried to attach. */
  int attached() {
    return attached;
  }

  /** Gives each phone once, in a scattered order. None may be busy. */
  IntSupplier everybody() {
    attached = count;
    var turn = new MutableLong();
    var draws = new Draws(() -> first + (int) (turn.getAndIncrement() * STRIDE % count), forState);
    return () -> draws.next() - first;
  }

  /** One that has attached, nine times in ten. It may be busy. */
  int forQuery() {
    return toQuery.next() - first;
  }

  private int drawForQuery() {
    return attached == 0 || random.nextInt(10) == 0 ? random.nextInt(count) : pick(attached);
  }

  /** Any that is not busy, or NONE. */
  int forAuthentication() {
    for (int i = 0; i < TRIES; i++) {
      int phone = toAuthenticate.next() - first;
      if ((state(phone) & BUSY) == 0) {
        return phone;
      }
    }
    return NONE;
  }

  /**
   * One that is not busy, or NONE.
   *
   * @param enough once so many have attached, seven in ten of the choices are among those
   */
  int forAttach(long nowNanos, double enough) {
    boolean anyNew = attached < count;
    if (!anyNew || attached > enough && random.nextInt(10) < 7) {
      for (int i = 0; i < TRIES; i++) {
        int phone = toAttach.next() - first;
        int ticks = (tick(nowNanos) - (state(phone) & -1 << TICK_SHIFT)) >>> TICK_SHIFT;
        if ((state(phone) & BUSY) == 0 && ticks >= REST_TICKS) {
          return phone;
        }
      }
    }
    int phone = newcomer();
    return phone == NONE ? forAuthentication() : phone;
  }

  /** The next that has yet to attach, or NONE if there is none or it is busy. */
  int newcomer() {
    return attached < count && (state(attached++) & BUSY) == 0 ? attached - 1 : NONE;
  }

  /** The index of the MME at which it last attached, or NONE. */
  int mme(int phone) {
    return (state(phone) & MME_MASK) - 1;
  }

  void begin(int phone) {
    checker.setNote(first + phone, checker.note(first + phone) | BUSY);
  }

  void end(int phone) {
    checker.setNote(first + phone, checker.note(first + phone) & ~BUSY);
  }

  void endAttach(int phone, int mme, long nowNanos) {
    checker.setNote(first + phone, Integer.toUnsignedLong(tick(nowNanos) | mme + 1));
  }

  int setbacks(int phone) {
    return (int) (checker.note(first + phone) >>> Integer.SIZE);
  }

  void setSetbacks(int phone, int setbacks) {
    checker.setNote(
        first + phone, (long) setbacks << Integer.SIZE | Integer.toUnsignedLong(state(phone)));
  }

  private int state(int phone) {
    return (int) checker.note(first + phone);
  }

  private int pick(int among) {
    int tier = random.nextInt(100);
    return random.nextInt(
        Math.max(1, tier == 0 ? among / 10_000 : tier < 10 ? among / 100 : among));
  }

  private static int tick(long nanos) {
    return (int) (nanos >>> TICK_BITS) << TICK_SHIFT;
  }
}
