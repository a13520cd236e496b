package io.kestrel.protocol;

/**
 * The failure detector: one end's view of a link. Both ends send heartbeats, which may say whether
 * the other is heard, since a cut can be in one direction alone. They may also echo each other,
 * since a link can be slow and never silent. A new link starts as good.
 */
public final class Contact {
  private final ListeningClock clock;
  private final Timings timings;
  private final long openedNanos;
  private long heardNanos;
  private long lossyUntilNanos;
  private boolean hearsUs = true;
  private long roundTripNanos;
  private long lateSinceNanos;
  private boolean late;
  private boolean replaying;

  /** The other end can echo a later time only if it has heard us since the last silence began. */
  private long cutNanos;

  public Contact(ListeningClock clock, Timings timings) {
    this.clock = clock;
    this.timings = timings;
    openedNanos = clock.nanos();
    heardNanos = openedNanos;
  }

  /** Any message is a sign of life: a heartbeat may be queued behind many others. */
  public void onMessage() {
    if (silenceNanos() >= timings.fadingNanos()) {
      lossyUntilNanos = clock.nanos() + timings.lossyNanos();
      if (!isHeard()) {
        replaying = true;
        cutNanos = heardNanos + timings.fadingNanos();
      }
    }
    heardNanos = clock.nanos();
  }

  public void onHeartbeat(boolean peerHearsUs) {
    hearsUs = peerHearsUs;
  }

  /** What our own heartbeats give the other end to echo. */
  public long stampNanos() {
    return clock.nanos() - openedNanos;
  }

  /** The old echoes behind a stall come all at once, so they do not make a link late. */
  public void onEcho(long stampNanos) {
    if (roundTripNanos <= timings.lateNanos()) {
      lateSinceNanos = clock.nanos();
    }
    roundTripNanos = stampNanos() - stampNanos;
    onEchoOfAge(roundTripNanos);
    if (wasEchoQuick()) {
      late = false;
    } else if (clock.nanos() - lateSinceNanos >= timings.lateNanos()) {
      late = true;
    }
  }

  /** Takes an echo for {@link #isReplaying} alone. */
  public void onEchoOfAge(long ageNanos) {
    replaying &= clock.nanos() - ageNanos < cutNanos;
  }

  /**
   * Whether a silence has ended with what was written as it began. That still says that we are
   * heard, and what lies behind it may not.
   */
  public boolean isReplaying() {
    return replaying;
  }

  /** The present silence, less the round trip in which TCP would mend a lossy link. */
  public long unexplainedNanos() {
    return silenceNanos() - (heardNanos < lossyUntilNanos ? timings.roundTripNanos() : 0);
  }

  /** What our own heartbeats tell the other end. */
  public boolean isHeard() {
    return silenceNanos() < timings.suspectNanos();
  }

  /** Whether messages pass both ways, however slowly. */
  public boolean isOpen() {
    return hearsUs && isHeard();
  }

  /** Whether they do so in time for a call. */
  public boolean isGood() {
    return isOpen() && roundTripNanos < timings.uselessNanos();
  }

  /** Whether messages come, but for some time have taken far too long. */
  public boolean isLate() {
    return late && isHeard();
  }

  /** Whether it is good, and far from late. This ends at once, before any link counts as late. */
  public boolean isQuick() {
    return isGood() && wasEchoQuick();
  }

  private boolean wasEchoQuick() {
    return roundTripNanos < timings.lateNanos() - 2 * timings.roundTripNanos();
  }

  private long silenceNanos() {
    return clock.nanos() - heardNanos;
  }
}
