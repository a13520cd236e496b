package io.kestrel.state.eps;

import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.FeedEvent.Kind;
import io.kestrel.protocol.FeedRecord;
import io.kestrel.protocol.ServingNode;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.table.Journal;
import io.kestrel.state.table.SubscriberTable.Flag;

/** Describes rows for the change feed. Each method takes the row as the change has left it. */
final class FeedEvents {
  private final EpsPart state;

  FeedEvents(EpsPart state) {
    this.state = state;
  }

  void onSubscriber(Applying entry, int row, Kind kind) {
    state.subscribers.journal.onProvisioned(
        entry, kind, state.subscribers.imsi(row), out -> putSubscriber(out, row));
  }

  /** {@code formerDevice} is the one before the ULR. Returns whether the next is wanted too. */
  boolean onUlr(long index, int row, long formerDevice) {
    boolean same = state.activities.device(row) == formerDevice;
    record(index, row, same ? Kind.REGISTERED : Kind.NEW_DEVICE, same ? Digits.NONE : formerDevice);
    return state.subscribers.journal.registrations.isOpen();
  }

  void onDeparture(long index, int row) {
    record(index, row, standing(row), Digits.NONE);
  }

  /** The event that would leave the registration as it is. */
  Kind standing(int row) {
    if (state.registrations.mme(row) == null) {
      return Kind.ENDED;
    }
    return state.subscribers.has(row, Flag.PURGED) ? Kind.PURGED : Kind.REGISTERED;
  }

  /** Writes nothing for a tombstone. */
  void putSubscriber(Encoder out, int row) {
    if (state.subscribers.has(row, Flag.PROVISIONED)) {
      out.put(state.records.subscriber(row, false).withSeq(0));
    }
  }

  void putRegistration(Encoder out, int row, long formerDevice) {
    Activities seen = state.activities;
    FeedRecord.putRegistration(
        out, state.registrations.mme(row), seen.device(row), formerDevice, seen.visit(row));
  }

  void putLocation(Encoder out, int row) {
    Activities seen = state.activities;
    boolean purged = state.subscribers.has(row, Flag.PURGED);
    ServingNode mme = state.registrations.mme(row);
    FeedRecord.putLocation(
        out,
        mme == null ? null : state.records.shown(row, mme),
        purged,
        seen.device(row),
        seen.visit(row));
  }

  private void record(long index, int row, Kind kind, long formerDevice) {
    Journal journal = state.subscribers.journal;
    Encoder out = journal.begin(journal.registrations, index, kind, state.subscribers.imsi(row));
    if (out != null) {
      putRegistration(out, row, formerDevice);
      journal.registrations.add(index, out);
    }
  }
}
