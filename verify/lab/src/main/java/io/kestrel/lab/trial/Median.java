package io.kestrel.lab.trial;

import java.util.stream.DoubleStream;

/**
 * The median of some samples, and about a 95% confidence interval for it. It goes by ranks, as the
 * sign test does, so one stall of the machine moves it little.
 */
record Median(double value, double low, double high) {
  /** Fewer give no such interval. */
  static final int LEAST_SAMPLES = 6;

  private static final double Z = 1.96;

  static Median of(DoubleStream samples) {
    double[] sorted = samples.sorted().toArray();
    int count = sorted.length;
    int outside = Math.max(0, (int) ((count - Z * Math.sqrt(count) - 1) / 2));
    return new Median(
        (sorted[(count - 1) / 2] + sorted[count / 2]) / 2,
        sorted[outside],
        sorted[count - 1 - outside]);
  }
}
