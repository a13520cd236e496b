package io.kestrel.check;

/**
 * One thing that a client did or saw. A history is a sequence of these, timed by one clock that
 * never goes back. Subscribers and MSISDNs have the numbers of {@link TestSubscribers}; MMEs are
 * numbered from 0 to {@link #MAX_MME}, and sites from 0.
 */
public sealed interface Event {
  int MAX_MME = 60_000;

  /** As the value of a query: the subscriber exists, and no MME takes its texts. */
  int ABSENT = -1;

  /** The same for AMFs. It is numbered as they are, since a late request must yield to it too. */
  int NO_AMF = MAX_MME + 1;

  long nanos();

  /**
   * A call begins; one {@link Ended} or {@link Vectors} must follow. A ULR with all its
   * retransmissions is one call, which a refusal as busy ends. Each transmission of an AIR is a
   * call of its own.
   *
   * @param call unique among the open calls
   * @param subject the subscriber, or the MSISDN of a procedure on numbers
   * @param party the MME, or the subscriber that gets or gives up a number; otherwise ignored
   */
  record Sent(long nanos, long call, Procedure procedure, int subject, int party, int site)
      implements Event {}

  /**
   * A call ends without vectors.
   *
   * @param value for a successful {@link Procedure#QUERY}, the MME or {@link #ABSENT}; for a
   *     successful {@link Procedure#QUERY_NUMBER}, the subscriber; otherwise ignored
   */
  record Ended(long nanos, long call, Outcome outcome, int value) implements Event {}

  /** An AIR is answered with vectors, for which {@link Sims#verify} gave these results. */
  record Vectors(long nanos, long call, long[] sqns) implements Event {}

  /**
   * An MME presents a vector to the SIM.
   *
   * @param afterResynchronisation it is the first of those that answered a resynchronisation
   */
  record Challenged(
      long nanos, int subscriber, long sqn, Freshness verdict, boolean afterResynchronisation)
      implements Event {}

  /**
   * A SIM is out of step through no fault of the HSS, so from now on only the vectors that answer
   * its resynchronisations must pass. It must not move while one of those is under way.
   */
  record SimMoved(long nanos, int subscriber) implements Event {}

  /** An MME receives Cancel-Location. */
  record Cancelled(long nanos, int subscriber, int mme) implements Event {}

  /**
   * The clients themselves did not run for this long until now, so the requests that they had begun
   * may have left that much later.
   */
  record Stalled(long nanos, long forNanos) implements Event {}

  /**
   * The clients hold an open registration up for this long, and it does not show its age. No server
   * can tell, so it may straggle for as much longer. A later such event replaces this one.
   */
  record HeldUp(long nanos, long call, long forNanos) implements Event {
    /** It has yet to leave. */
    public static final long INDEFINITELY = Long.MAX_VALUE / 4;
  }

  /** The test injects or repairs a fault. */
  record Marked(long nanos, Fault fault, int site) implements Event {}

  /** All faults are repaired, no call is open, and every cancel has had time to arrive. */
  record Quiet(long nanos) implements Event {}
}
