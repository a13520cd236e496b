package io.kestrel.node.notice;

import io.kestrel.node.state.Owed;

/** This replica's progress with one owed notice. */
final class Delivery {
  final Deliveries partition;
  final Owed owed;
  final long hostKey;

  /** When this replica learned of it: no earlier than the arrival of any ULR that it follows. */
  final long knownNanos;

  int copies;

  /** Names the copies whose answer settles the notice, or is 0 before the first. */
  long ticket;

  boolean answered;
  boolean ended;
  boolean parked;

  /** The courier's turn at which it is due. An entry for any other turn is out of date. */
  long dueTurn = -1;

  Delivery(Deliveries partition, Owed owed, long knownNanos) {
    this.partition = partition;
    this.owed = owed;
    this.knownNanos = knownNanos;
    hostKey = owed.target().key();
  }
}
