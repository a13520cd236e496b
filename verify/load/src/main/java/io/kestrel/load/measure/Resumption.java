package io.kestrel.load.measure;

import java.util.Arrays;

/** Counts requests in fine steps of the time when they were due, to see when service resumes. */
public final class Resumption {
  public static final long STEP_NANOS = 50_000_000;

  /** A step is disturbed if more than this share of its requests failed or were held up. */
  private static final double DISTURBED_SHARE = 0.02;

  private static final long SETTLED_NANOS = 1_000_000_000;

  private int[] due = new int[0];
  private int[] missed = new int[0];

  void add(long dueNanos, boolean served) {
    int step = (int) (dueNanos / STEP_NANOS);
    if (step >= due.length) {
      resize(step + 200);
    }
    due[step]++;
    missed[step] += served ? 0 : 1;
  }

  public void add(Resumption other) {
    resize(Math.max(due.length, other.due.length));
    for (int step = 0; step < other.due.length; step++) {
      due[step] += other.due[step];
      missed[step] += other.missed[step];
    }
  }

  /** How long after the first time the last disturbed step before the second ends, or 0. */
  public long disturbedNanos(long fromNanos, long toNanos) {
    int last = (int) Math.min(toNanos / STEP_NANOS, due.length) - 1;
    for (int step = last; step >= fromNanos / STEP_NANOS; step--) {
      if (isDisturbed(step)) {
        return (step + 1) * STEP_NANOS - fromNanos;
      }
    }
    return 0;
  }

  /** How long after the first time an undisturbed second begins. If none does, the whole time. */
  public long settledNanos(long fromNanos, long toNanos) {
    long calmNanos = fromNanos;
    int end = (int) Math.min(toNanos / STEP_NANOS, due.length);
    for (int step = (int) (fromNanos / STEP_NANOS); step < end; step++) {
      long stepEndNanos = (step + 1) * STEP_NANOS;
      if (isDisturbed(step)) {
        calmNanos = stepEndNanos;
      } else if (stepEndNanos - calmNanos >= SETTLED_NANOS) {
        return calmNanos - fromNanos;
      }
    }
    return toNanos - fromNanos;
  }

  public int[] due() {
    return due.clone();
  }

  public int[] missed() {
    return missed.clone();
  }

  private boolean isDisturbed(int step) {
    return missed[step] > DISTURBED_SHARE * due[step];
  }

  private void resize(int steps) {
    due = Arrays.copyOf(due, steps);
    missed = Arrays.copyOf(missed, steps);
  }
}
