package io.kestrel.agent.peers;

import io.kestrel.diameter.peer.Connection;
import io.kestrel.protocol.Timings;
import java.util.ArrayDeque;

/**
 * How long a ULA or a notice has been on its way to a peer. An answer to any later request shows
 * that it has arrived. Only without one is the transport asked.
 */
final class DeliveryWatch {
  /** What was sent between two times ends at or before a position in the stream. */
  private record Mark(long fromNanos, long untilNanos, long position) {}

  private final Connection connection;
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();
  private long polledNanos;
  private long unmarkedNanos;
  private boolean unmarked;
  private boolean sentSincePoll;

  DeliveryWatch(Connection connection, long nowNanos) {
    this.connection = connection;
    polledNanos = nowNanos;
  }

  void onSent(long nowNanos) {
    unmarkedNanos = unmarked ? unmarkedNanos : nowNanos;
    unmarked = true;
    sentSincePoll = true;
  }

  /**
   * The age of the oldest message that may not have arrived, or 0 if it is under a second.
   *
   * @param echoNanos when the last request left that the peer has answered
   */
  long poll(long nowNanos, long echoNanos) {
    if (unmarked && nowNanos - unmarkedNanos >= Timings.DELIVERY_MARK_NANOS) {
      marks.add(new Mark(unmarkedNanos, nowNanos, connection.writtenBytes()));
      // This turn's messages are not yet written, so the next mark must cover them.
      unmarked = sentSincePoll;
      unmarkedNanos = nowNanos - Math.min(nowNanos - polledNanos, Timings.DELIVERY_MARK_NANOS);
    }
    sentSincePoll = false;
    polledNanos = nowNanos;
    while (!marks.isEmpty()
        && nowNanos - marks.getFirst().fromNanos >= Timings.DELIVERY_DOUBT_NANOS) {
      Mark first = marks.getFirst();
      if (echoNanos - first.untilNanos < 0 && !connection.hasDelivered(first.position)) {
        return nowNanos - first.fromNanos;
      }
      marks.removeFirst();
    }
    return 0;
  }
}
