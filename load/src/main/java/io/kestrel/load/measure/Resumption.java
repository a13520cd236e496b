package io.kestrel.load.measure;

import java.util.Arrays;

/** Counts ULRs in fine steps of the time when they were due, to see when registration resumes. */
public final class Resumption {
  public static final long STEP_NANOS = 50_000_000;

  /** A step is disturbed if more than this share of its ULRs failed or were held up. */
  private static final double DISTURBED_SHARE = 0.02;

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
      if (missed[step] > DISTURBED_SHARE * due[step]) {
        return (step + 1) * STEP_NANOS - fromNanos;
      }
    }
    return 0;
  }

  public int[] due() {
    return due.clone();
  }

  public int[] missed() {
    return missed.clone();
  }

  private void resize(int steps) {
    due = Arrays.copyOf(due, steps);
    missed = Arrays.copyOf(missed, steps);
  }
}
