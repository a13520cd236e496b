package io.kestrel.node.notice;

import io.kestrel.node.state.Owed;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /** Whether it may go to a peer that has stopped answering, to see if that is still so. */
  boolean mayProbe;

  /** The list of the courier's turn at which it is due, and its place there. */
  @Nullable List<@Nullable Delivery> turn;

  int place;

  Delivery(Deliveries partition, Owed owed, long knownNanos) {
    this.partition = partition;
    this.owed = owed;
    this.knownNanos = knownNanos;
    hostKey = owed.target().key();
  }
}
