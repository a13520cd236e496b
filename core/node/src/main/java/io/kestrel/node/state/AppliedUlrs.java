package io.kestrel.node.state;

import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Request;

/** Tells a copy of a ULR from a new one, by the keys that each row and its partition remember. */
public final class AppliedUlrs {
  final EarlierRequests earlier = new EarlierRequests();
  private final PartitionState state;

  AppliedUlrs(PartitionState state) {
    this.state = state;
  }

  /** RFC 6733 3: a sender may use an End-to-End id again after 4 minutes. */
  boolean isCopy(int row, Horizons horizons, Request.UpdateLocation request) {
    int age = state.subscribers.requestAge(row, request.requestKey());
    if (age >= 0) {
      return request.retransmitted()
          || state.subscribers.requestIndex(row, age) > horizons.expiredIndex();
    }
    return horizons.format6()
        && state.subscribers.forgottenIndex(row) > earlier.lostIndex()
        && earlier.indexOf(nameOf(request.imsi(), request.requestKey())) > horizons.expiredIndex();
  }

  /** A deleted subscriber's row still remembers its ULRs. */
  boolean mayHaveApplied(Horizons horizons, Request.UpdateLocation request) {
    int row = state.subscribers.index.find(request.imsi());
    return row != SubscriberTable.NO_ROW
        && (isCopy(row, horizons, request) || isUncheckable(row, horizons));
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
  boolean isUncheckable(int row, Horizons horizons) {
    return state.subscribers.forgottenIndex(row) > horizons.arrivalIndex()
        && (!horizons.format6() || earlier.lostIndex() > horizons.arrivalIndex());
  }

  /** Call it before the row remembers another ULR. */
  void keepOldest(int row, long index, Horizons horizons) {
    SubscriberTable table = state.subscribers;
    if (horizons.format6()) {
      long key = table.oldestRequest(row);
      long appliedIndex = key == 0 ? 0 : table.requestIndex(row, SubscriberTable.MAX_REQUESTS - 1);
      earlier.add(index, nameOf(table.imsi(row), key), appliedIndex);
    }
  }

  static long nameOf(long imsi, long requestKey) {
    return SubscriberTable.storedPart(requestKey) ^ Hashes.mix(imsi);
  }

  /** Its agent may have sent another copy, which must not take effect after the ULA. */
  void rememberOnce(int row, long index, Horizons horizons, Request.UpdateLocation overtaken) {
    if (state.subscribers.requestAge(row, overtaken.requestKey()) >= 0) {
      return;
    }
    keepOldest(row, index, horizons);
    if (horizons.format6()) {
      state.subscribers.rememberEarlierRequest(row, overtaken.requestKey());
    } else {
      state.subscribers.rememberRequest(row, overtaken.requestKey());
    }
  }
}
