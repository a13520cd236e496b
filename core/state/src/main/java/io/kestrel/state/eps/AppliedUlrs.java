package io.kestrel.state.eps;

import static io.kestrel.codec.Level.V6;

import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Request;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.UlrEntry;
import io.kestrel.state.table.EarlierRequests;
import io.kestrel.state.table.SubscriberTable;

/** Tells a copy of a ULR from a new one, by the keys that each row and its partition remember. */
public final class AppliedUlrs {
  final EarlierRequests earlier = new EarlierRequests();
  private final EpsPart state;

  AppliedUlrs(EpsPart state) {
    this.state = state;
  }

  /** RFC 6733 3: a sender may use an End-to-End id again after 4 minutes. */
  boolean isCopy(int row, Applying entry, UlrEntry ulr) {
    int age = state.subscribers.requestAge(row, ulr.requestKey);
    if (age >= 0) {
      return ulr.retransmitted || state.subscribers.requestIndex(row, age) > entry.expiredIndex();
    }
    return entry.since(V6)
        && state.subscribers.forgottenIndex(row) > earlier.lostIndex()
        && earlier.indexOf(nameOf(ulr.imsi, ulr.requestKey)) > entry.expiredIndex();
  }

  /** A deleted subscriber's row still remembers its ULRs. */
  boolean mayHaveApplied(Applying entry, UlrEntry ulr) {
    int row = state.subscribers.index.find(ulr.imsi);
    return row != SubscriberTable.NO_ROW && (isCopy(row, entry, ulr) || isUncheckable(row, entry));
  }

  /** Whether a copy of this ULR may have taken effect after an entry. */
  public boolean wasAppliedAfter(long index, Request.UpdateLocation request) {
    SubscriberTable table = state.subscribers;
    int row = table.find(request.imsi());
    if (row == SubscriberTable.NO_ROW) {
      return false;
    }
    int age = table.requestAge(row, request.requestKey());
    return (age >= 0
            ? table.requestIndex(row, age)
            : earlier.indexOf(nameOf(request.imsi(), request.requestKey())))
        > index;
  }

  /** An agent repeats a call whose link fails, and the other copy may have been forgotten. */
  boolean isUncheckable(int row, Applying entry) {
    return (!entry.since(V6) || earlier.lostIndex() > entry.arrivalIndex())
        && state.subscribers.forgottenIndex(row) > entry.arrivalIndex();
  }

  /** Call it before the row remembers another ULR. */
  void keepOldest(int row, Applying entry) {
    SubscriberTable table = state.subscribers;
    if (entry.since(V6)) {
      long key = table.oldestRequest(row);
      long appliedIndex = key == 0 ? 0 : table.requestIndex(row, SubscriberTable.MAX_REQUESTS - 1);
      earlier.add(entry.index(), nameOf(table.imsi(row), key), appliedIndex);
    }
  }

  static long nameOf(long imsi, long requestKey) {
    return SubscriberTable.storedPart(requestKey) ^ Hashes.mix(imsi);
  }

  /** Its agent may have sent another copy, which must not take effect after the ULA. */
  void rememberOnce(int row, Applying entry, UlrEntry overtaken) {
    if (state.subscribers.requestAge(row, overtaken.requestKey) >= 0) {
      return;
    }
    keepOldest(row, entry);
    if (entry.since(V6)) {
      state.subscribers.rememberEarlierRequest(row, overtaken.requestKey);
    } else {
      state.subscribers.rememberRequest(row, overtaken.requestKey);
    }
  }
}
