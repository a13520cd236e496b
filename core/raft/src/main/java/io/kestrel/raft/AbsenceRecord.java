package io.kestrel.raft;

/**
 * The absences of a node, added up until it has stayed for a while. So a sign of life does not
 * start a wait afresh. See journal/flapping.md.
 */
public final class AbsenceRecord {
  private final long fullNanos;
  private final long forgivenNanos;
  private long absentNanos;
  private long presentNanos;

  /** Whether it took more than one absence to come this far. */
  private boolean flapped;

  /** {@code forgivenNanos} of presence in one piece clear the record. */
  public AbsenceRecord(long fullNanos, long forgivenNanos) {
    this.fullNanos = fullNanos;
    this.forgivenNanos = forgivenNanos;
  }

  public void addAbsent(long nanos) {
    if (!isFull()) {
      flapped |= absentNanos > 0 && presentNanos > 0;
      absentNanos += nanos;
    }
    presentNanos = 0;
  }

  public void addPresent(long nanos) {
    presentNanos += nanos;
    if (presentNanos >= forgivenNanos) {
      absentNanos = 0;
      flapped = false;
    }
  }

  public boolean isFull() {
    return absentNanos >= fullNanos;
  }

  /** Whether several absences have filled it, and the node has yet to stay for this long. */
  boolean flapsWithin(long nanos) {
    return flapped && isFull() && presentNanos < nanos;
  }
}
