package io.kestrel.agent.watch;

import io.kestrel.diameter.Command;
import io.kestrel.diameter.Result;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.stream.IntStream;

/** A histogram of the waits for one peer, command and result. */
public final class Series {
  private static final long[] BOUNDS_MICROS = {
    500, 1_000, 2_000, 5_000, 10_000, 20_000, 50_000, 70_000, 100_000, 200_000, 500_000, 1_000_000,
    2_000_000
  };

  /** The last bucket has no upper bound. */
  public static final int BUCKETS = BOUNDS_MICROS.length + 1;

  /** The sum, which every wait adds to, and then the buckets. */
  static final int CELLS = 1 + BUCKETS;

  /** By a wait's leading zeros, the first bucket that it can be in. */
  private static final int[] LOWEST_BUCKETS =
      IntStream.range(0, Long.SIZE).map(zeros -> bucketFrom(0, Long.MIN_VALUE >>> zeros)).toArray();

  private static final VarHandle CELL = MethodHandles.arrayElementVarHandle(long[].class);

  private final String peer;
  private final Command command;
  private final Result result;

  private final long[] cells;

  Series(String peer, Command command, Result result, long[] cells) {
    this.cells = cells;
    this.peer = peer;
    this.command = command;
    this.result = result;
  }

  /** A bucket's inclusive upper bound; Long.MAX_VALUE for the last. */
  public static long boundNanos(int bucket) {
    return bucket < BOUNDS_MICROS.length ? BOUNDS_MICROS[bucket] * 1000 : Long.MAX_VALUE;
  }

  public String peer() {
    return peer;
  }

  public Command command() {
    return command;
  }

  public Result result() {
    return result;
  }

  /** The waits in this bucket alone. */
  public long count(int bucket) {
    return (long) CELL.getAcquire(cells, 1 + bucket);
  }

  public long count() {
    return IntStream.range(0, BUCKETS).mapToLong(this::count).sum();
  }

  public long sumNanos() {
    return (long) CELL.getAcquire(cells, 0);
  }

  boolean counts(Command command, Result result) {
    return this.command == command
        && this.result.code() == result.code()
        && this.result.experimental() == result.experimental();
  }

  void add(long waitNanos, int count) {
    add(cells, waitNanos, count);
  }

  static void add(long[] cells, long waitNanos, int count) {
    int lowest = LOWEST_BUCKETS[Long.numberOfLeadingZeros(Math.max(1, waitNanos))];
    int bucket = bucketFrom(lowest, waitNanos);
    CELL.setRelease(cells, 1 + bucket, cells[1 + bucket] + count);
    CELL.setRelease(cells, 0, cells[0] + count * waitNanos);
  }

  private static int bucketFrom(int lowest, long waitNanos) {
    int bucket = lowest;
    while (waitNanos > boundNanos(bucket)) {
      bucket++;
    }
    return bucket;
  }
}
