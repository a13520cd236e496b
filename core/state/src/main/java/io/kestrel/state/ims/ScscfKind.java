package io.kestrel.state.ims;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.SimStatus;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.part.NodeKind;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/** The S-CSCF's column of the table. */
final class ScscfKind implements NodeKind {
  private final ImsPart state;

  ScscfKind(ImsPart state) {
    this.state = state;
  }

  @Override
  public void onChanged(Applying entry, int row) {
    state.scscfNotices.review(entry, row);
    if (state.hasService(row)
        && state.isBarred(row)
        && state.eps.statusOf(row) != SimStatus.STOCK) {
      state.unseen.cutOff(entry, row, Withdrawn.NOTHING);
    }
  }

  /** Cx follows no route, so one that is stored hears of the change at once. */
  @Override
  public void onCopied(Applying entry, int row, boolean rekeyed) {
    if (rekeyed && state.table.scscf(row) == null && state.hasNewKeys(row)) {
      state.table.noteKeys(row, state.subscribers.keysFingerprint(row));
    }
    state.scscfNotices.review(entry, row);
  }

  /** A refresh needs no vector, so the old SIM's would pass even if we never knew its S-CSCF. */
  @Override
  public void onSimEnded(Applying entry, int row) {
    state.scscfNotices.review(entry, row);
    if (state.hasAnyService()) {
      state.table.noteOtherKeys(row, state.subscribers.keysFingerprint(row));
      state.unseen.onSimEnded(entry, row);
    }
  }

  @Override
  public boolean onAccessLost(Applying entry, int row, Set<NodeRegistration.Kind> kinds) {
    return false;
  }

  /** The phone registers in the IMS again once it has a new bearer. */
  @Override
  public List<Host> onCancelled(Applying entry, int row) {
    return List.of();
  }

  /** Cx follows no route, so the stored one has heard of the cut-off at once. */
  @Override
  public void onCutOffDue(Applying entry, int row, boolean revoked) {}

  @Override
  public boolean onTakenOver(Applying entry, IntPredicate rows) {
    return true;
  }

  @Override
  public void onEdit(Applying entry) {
    state.scscfNotices.beginSweep(entry);
  }

  @Override
  public boolean isSweeping() {
    return state.scscfNotices.isSweeping();
  }

  @Override
  public void sweep(Applying entry) {
    state.scscfNotices.sweep(entry);
  }

  @Override
  public boolean locates(int row) {
    return false;
  }

  @Override
  public void onAttachedElsewhere(Applying entry, int row) {}

  /**
   * Without a name no phone would get calls, and with it most still do. So it stays, but turns no
   * other S-CSCF away.
   */
  @Override
  public void onGoneBack(Applying entry, int row) {
    if (entry.since(Level.V10) && state.table.scscf(row) != null) {
      state.table.beginReassignment(row);
    }
  }

  @Override
  public void onLoss() {}

  @Override
  public void onAllFound() {}

  /** An I-CSCF finds it dead, and has another take over (TS 23.380 4.4). */
  @Override
  public void forget(Applying entry, long hostKey) {}
}
