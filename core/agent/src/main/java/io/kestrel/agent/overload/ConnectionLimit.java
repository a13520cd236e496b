package io.kestrel.agent.overload;

/**
 * The last resort of a thread that cannot even refuse as fast as it is asked. Refusing a request
 * and its two retries costs nearly as much as serving it, so the thread would soon do nothing else.
 * A connection that is reset takes its backlog with it, and its peer fails over.
 */
public final class ConnectionLimit {
  private static final long WINDOW_NANOS = 100_000_000;
  private static final long ONSET_NANOS = 300_000_000;
  private static final long LIFT_NANOS = 800_000_000;

  /** 50,000 a second. Fewer take too little of a thread to be what delays it. */
  private static final long NANOS_PER_REFUSAL = 20_000;

  private static final int SERVED_PER_REFUSAL = 4;

  /** Of the refused share. A longer backlog takes a deeper cut. */
  private static final double LEAST_CUT = 0.2;

  private static final double MOST_CUT = 0.7;
  private static final double GROWTH = 1.1;

  /** The connections of a thread. */
  public interface Connections {
    int count();

    /** Resets the busiest, which brought this share of the latest requests, but never the last. */
    void resetBusiest(double share);

    /** Turns new connections away beyond this many. */
    void limitTo(int count);
  }

  private final Connections connections;
  private long windowStartNanos;
  private long served;
  private long refused;
  private long waitedNanos;
  private long swampedNanos;
  private long calmNanos;
  private boolean limiting;

  ConnectionLimit(Connections connections) {
    this.connections = connections;
  }

  /** Counts a request, with its wait in our sockets. */
  void count(boolean admitted, long waitNanos) {
    served += admitted ? 1 : 0;
    refused += admitted ? 0 : 1;
    waitedNanos += waitNanos;
  }

  void endTurn(long nowNanos, long targetNanos) {
    long windowNanos = Math.abs(nowNanos - windowStartNanos);
    if (windowNanos < WINDOW_NANOS) {
      return;
    }
    double lateness = (double) waitedNanos / Math.max(1, served + refused) / targetNanos;
    boolean swamped =
        lateness > 0.5
            && refused * SERVED_PER_REFUSAL > served
            && refused * NANOS_PER_REFUSAL > windowNanos;
    swampedNanos = swamped ? swampedNanos + windowNanos : 0;
    calmNanos = refused * 50 <= served ? calmNanos + windowNanos : 0;
    if (swamped && (limiting || swampedNanos >= ONSET_NANOS)) {
      limiting = true;
      connections.resetBusiest(
          Math.clamp(lateness / 10, LEAST_CUT, MOST_CUT) * refused / (served + refused));
      connections.limitTo(connections.count());
    } else if (limiting && calmNanos >= LIFT_NANOS) {
      limiting = false;
      connections.limitTo(Integer.MAX_VALUE);
    } else if (limiting && calmNanos > 0) {
      connections.limitTo((int) Math.ceil(connections.count() * GROWTH));
    }
    windowStartNanos = nowNanos;
    served = 0;
    refused = 0;
    waitedNanos = 0;
  }
}
