package io.kestrel.load.workload;

import io.kestrel.load.procedure.LocationUpdate;
import io.kestrel.load.procedure.Pool;
import java.util.function.IntUnaryOperator;
import org.agrona.collections.IntArrayQueue;

/**
 * Phones at the edge of an area, among the ordinary ones. In equal shares they reach two MMEs at
 * about one time, reach three, or go to a second and return to the first.
 */
final class RacingPhones {
  static final double ULRS_EACH = (2 + 3 + 3) / 3.0;

  private static final long LONGEST_GAP_NANOS = 400_000_000;
  private static final int MOST_UNQUERIED = 4096;

  private final Pool pool;
  private final Phones phones;
  private final IntUnaryOperator otherMme;
  private final Agenda agenda = new Agenda();
  private final IntArrayQueue unqueried = new IntArrayQueue(Phones.NONE);
  private int playing;

  /** The operator chooses the index of an MME other than the one it is given. */
  RacingPhones(Pool pool, Phones phones, IntUnaryOperator otherMme) {
    this.pool = pool;
    this.phones = phones;
    this.otherMme = otherMme;
  }

  void begin(int phone, long dueNanos) {
    playing++;
    phones.begin(phone);
    int first = otherMme.applyAsInt(phones.mme(phone));
    int second = otherMme.applyAsInt(first);
    switch (pool.random().nextInt(3)) {
      case 0 -> new Story(phone, false, first, second).register(0, dueNanos);
      case 1 -> new Story(phone, false, first, second, third(first, second)).register(0, dueNanos);
      default -> new Story(phone, true, first, second, first).register(0, dueNanos);
    }
  }

  void turn() {
    agenda.run(pool.nowNanos());
  }

  boolean isIdle() {
    return playing == 0;
  }

  /** A phone whose story has ended, or NONE. Only a query tells the checker who has won. */
  int forQuery() {
    return unqueried.pollInt();
  }

  private int third(int first, int second) {
    int third = first;
    while (third == first) {
      third = otherMme.applyAsInt(second);
    }
    return third;
  }

  private final class Story {
    private final int phone;
    private final boolean returns;
    private final int[] mmes;
    private int serving;
    private int ended;

    Story(int phone, boolean returns, int... mmes) {
      this.phone = phone;
      this.returns = returns;
      this.mmes = mmes;
      serving = phones.mme(phone);
    }

    /**
     * Each ULR follows the last by a gap. No MME asks twice at once, so a return awaits answers.
     */
    void register(int step, long dueNanos) {
      boolean last = step == mmes.length - 1;
      if (!last && !(returns && step == 1)) {
        follow(step + 1, dueNanos);
      }
      int subscriber = pool.subscribers().first() + phone;
      LocationUpdate.racing(pool, pool.mmes().get(mmes[step]), subscriber)
          .start(dueNanos, (success, _) -> onEnded(success ? mmes[step] : serving));
    }

    /** Short gaps are the likeliest: two in five are within 60 ms. */
    private void follow(int step, long afterNanos) {
      double root = pool.random().nextDouble();
      long dueNanos = afterNanos + (long) (root * root * LONGEST_GAP_NANOS);
      agenda.add(dueNanos, () -> register(step, dueNanos));
    }

    private void onEnded(int mme) {
      serving = mme;
      if (++ended == mmes.length) {
        playing--;
        phones.endAttach(phone, serving, pool.nowNanos());
        if (unqueried.size() < MOST_UNQUERIED) {
          unqueried.addInt(phone);
        }
      } else if (returns && ended == 2) {
        follow(2, pool.nowNanos());
      }
    }
  }
}
