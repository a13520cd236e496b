package io.kestrel.node.link;

/**
 * The last moment of ours that a neighbour has answered. It has read all that we had sent by then,
 * and we have read all that it had sent. Unlike a link's silence, this ages in our own pauses too.
 */
final class Echoes {
  private int rounds;
  private long askedStampNanos;
  private long askedNanos;
  private long answeredNanos;

  /** Takes a heartbeat's echo, while our own stamps have come to {@code stampNanos}. */
  void onEcho(long echoNanos, long stampNanos, long nowNanos) {
    if (rounds == 0 || echoNanos > askedStampNanos) {
      rounds = Math.min(rounds + 1, 2);
      answeredNanos = askedNanos;
      askedNanos = nowNanos;
      askedStampNanos = stampNanos;
    }
  }

  long ageNanos(long nowNanos) {
    return rounds < 2 ? Long.MAX_VALUE : nowNanos - answeredNanos;
  }
}
