package io.kestrel.state.eps;

import io.kestrel.protocol.Host;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.part.NodeKind;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * The MME's column of the table. A write may be refused for want of room for its cancels, and an
 * IDR needs the record as it was. So the {@link Provisioner} has done its part of those events
 * before they come here.
 */
final class MmeKind implements NodeKind {
  private final EpsPart state;

  MmeKind(EpsPart state) {
    this.state = state;
  }

  @Override
  public void onChanged(Applying entry, int row) {}

  @Override
  public void onCopied(Applying entry, int row, boolean rekeyed) {}

  @Override
  public void onSimEnded(Applying entry, int row) {}

  /** An MME that was lost track of gets a Reset. */
  @Override
  public boolean onAccessLost(Applying entry, int row, Set<NodeRegistration.Kind> kinds) {
    return false;
  }

  @Override
  public List<Host> onCancelled(Applying entry, int row) {
    return state.registrations.withdrawalsOwed(row);
  }

  @Override
  public void onCutOffDue(Applying entry, int row, boolean revoked) {
    state.unlocated.tellAll(row, entry);
  }

  /** {@link Unlocated} holds the cut-offs that wait for it, which come to {@link #onCutOffDue}. */
  @Override
  public boolean onTakenOver(Applying entry, IntPredicate rows) {
    return true;
  }

  /** {@link CatalogueChanges} and {@link HomeSweep} begin sweeps of the rows that it concerns. */
  @Override
  public void onEdit(Applying entry) {}

  @Override
  public boolean isSweeping() {
    return state.plans.sweepRow != Plans.NONE || state.homeSweep.isUnderWay();
  }

  @Override
  public void sweep(Applying entry) {
    state.provisioner.sweep(entry);
    state.homeSweep.step(entry);
  }

  @Override
  public boolean locates(int row) {
    return state.registrations.hasRegistered(row) || state.registrations.mme(row) != null;
  }

  @Override
  public void onAttachedElsewhere(Applying entry, int row) {
    state.rollbacks.loseTrack(row, entry);
  }

  @Override
  public void onGoneBack(Applying entry, int row) {
    state.rollbacks.release(row, entry);
  }

  @Override
  public void onLoss() {
    state.unlocated.onLoss();
  }

  @Override
  public void onAllFound() {
    state.unlocated.endScope();
  }

  /** Its registrations stay, so that a cut-off still names where the phone was. */
  @Override
  public void forget(Applying entry, long hostKey) {
    state.unlocated.forget(hostKey);
    state.lastMmes.forget(hostKey);
  }
}
