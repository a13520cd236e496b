package io.kestrel.load.workload;

import java.util.random.RandomGenerator;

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

  private final RandomGenerator random;

  /** The tick of the last attach, BUSY, and the index of the MME plus 1. */
  private final int[] states;

  private int attached;

  Phones(int count, RandomGenerator random) {
    this.random = random;
    states = new int[count];
  }

  /** How many have tried to attach. */
  int attached() {
    return attached;
  }

  /** One that has attached, nine times in ten. It may be busy. */
  int forQuery() {
    return attached == 0 || random.nextInt(10) == 0
        ? random.nextInt(states.length)
        : pick(attached);
  }

  /** Any that is not busy, or NONE. */
  int forAuthentication() {
    for (int i = 0; i < TRIES; i++) {
      int phone = i == 0 ? pick(states.length) : random.nextInt(states.length);
      if ((states[phone] & BUSY) == 0) {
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
    boolean anyNew = attached < states.length;
    if (!anyNew || attached > enough && random.nextInt(10) < 7) {
      for (int i = 0; i < TRIES; i++) {
        int phone = i == 0 ? pick(attached) : random.nextInt(attached);
        int ticks = (tick(nowNanos) - (states[phone] & -1 << TICK_SHIFT)) >>> TICK_SHIFT;
        if ((states[phone] & BUSY) == 0 && ticks >= REST_TICKS) {
          return phone;
        }
      }
    }
    return anyNew && (states[attached++] & BUSY) == 0 ? attached - 1 : forAuthentication();
  }

  /** The index of the MME at which it last attached, or NONE. */
  int mme(int phone) {
    return (states[phone] & MME_MASK) - 1;
  }

  void begin(int phone) {
    states[phone] |= BUSY;
  }

  void end(int phone) {
    states[phone] &= ~BUSY;
  }

  void endAttach(int phone, int mme, long nowNanos) {
    states[phone] = tick(nowNanos) | mme + 1;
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
