package io.kestrel.experiments.ratis;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** An open-loop Poisson stream of requests, which are due whether or not others are answered. */
final class Arrivals {
  private final double meanGapNanos;
  private final boolean batched;
  private final Consumer<long[]> send;
  private final SplittableRandom random = new SplittableRandom();
  private long nextNanos;

  Arrivals(double perSecond, boolean batched, long startNanos, Consumer<long[]> send) {
    meanGapNanos = 1e9 / perSecond;
    this.batched = batched;
    this.send = send;
    nextNanos = startNanos;
  }

  /** Sends all that is due, and returns how many that was. */
  int sendDue(long nowNanos) {
    var builder = LongStream.builder();
    for (; nextNanos < nowNanos; nextNanos += (long) (random.nextExponential() * meanGapNanos)) {
      builder.add(nextNanos);
    }
    long[] due = builder.build().toArray();
    int step = batched ? due.length : 1;
    for (int i = 0; i < due.length; i += step) {
      send.accept(Arrays.copyOfRange(due, i, i + step));
    }
    return due.length;
  }
}
