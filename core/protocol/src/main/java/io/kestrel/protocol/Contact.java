package io.kestrel.protocol;

/**
 * The failure detector: one end's view of a link. Both ends send heartbeats, which may say whether
 * the other is heard, since a cut can be in one direction alone. A new link starts as good.
 */
public final class Contact {
  private final ListeningClock clock;
  private final Timings timings;
  private long heardNanos;
  private long lossyUntilNanos;
  private boolean hearsUs = true;

  public Contact(ListeningClock clock, Timings timings) {
    this.clock = clock;
    this.timings = timings;
    heardNanos = clock.nanos();
  }

  /** Any message is a sign of life: a heartbeat may be queued behind many others. */
  public void onMessage() {
    if (silenceNanos() >= timings.fadingNanos()) {
      lossyUntilNanos = clock.nanos() + timings.lossyNanos();
    }
    heardNanos = clock.nanos();
  }

  public void onHeartbeat(boolean peerHearsUs) {
    hearsUs = peerHearsUs;
  }

  /** The present silence, less the round trip in which TCP would mend a lossy link. */
  public long unexplainedNanos() {
    return silenceNanos() - (heardNanos < lossyUntilNanos ? timings.roundTripNanos() : 0);
  }

  /** What our own heartbeats tell the other end. */
  public boolean isHeard() {
    return silenceNanos() < timings.suspectNanos();
  }

  /** Whether messages pass both ways. */
  public boolean isGood() {
    return hearsUs && isHeard();
  }

  private long silenceNanos() {
    return clock.nanos() - heardNanos;
  }
}
