package io.kestrel.transport.diameter;

import java.util.ArrayDeque;

/** The positions in a stream that must have been delivered by certain times. */
final class Deadlines {
  private record Mark(long position, long deadlineNanos) {}

  // Both fields rise from first to last.
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();

  void add(long position, long deadlineNanos) {
    // Meeting this deadline also meets those of earlier bytes that are due later.
    while (!marks.isEmpty() && marks.getLast().deadlineNanos - deadlineNanos >= 0) {
      marks.removeLast();
    }
    marks.addLast(new Mark(position, deadlineNanos));
  }

  void onDelivered(long position) {
    while (!marks.isEmpty() && marks.getFirst().position <= position) {
      marks.removeFirst();
    }
  }

  /** The time to the first deadline, or Long.MAX_VALUE if there is none. */
  long remainingNanos(long nowNanos) {
    return marks.isEmpty() ? Long.MAX_VALUE : marks.getFirst().deadlineNanos - nowNanos;
  }
}
