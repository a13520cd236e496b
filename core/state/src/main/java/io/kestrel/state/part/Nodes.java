package io.kestrel.state.part;

import io.kestrel.protocol.Host;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.state.entry.Applying;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/** Takes each event to every {@link NodeKind}. See journal/table-of-nodes.md. */
public final class Nodes implements NodeKind {
  /** Notices get their ids in this order, so it is part of the formats. */
  private final List<NodeKind> kinds = new ArrayList<>();

  /** Each part adds its kinds as it is built. */
  public void add(NodeKind kind) {
    kinds.add(kind);
  }

  @Override
  public void onChanged(Applying entry, int row) {
    for (int i = 0; i < kinds.size(); i++) {
      kinds.get(i).onChanged(entry, row);
    }
  }

  @Override
  public void onCopied(Applying entry, int row, boolean rekeyed) {
    for (int i = 0; i < kinds.size(); i++) {
      kinds.get(i).onCopied(entry, row, rekeyed);
    }
  }

  @Override
  public void onSimEnded(Applying entry, int row) {
    kinds.forEach(each -> each.onSimEnded(entry, row));
  }

  @Override
  public boolean onAccessLost(Applying entry, int row, Set<NodeRegistration.Kind> lost) {
    boolean told = false;
    for (int i = 0; i < kinds.size() && !lost.isEmpty(); i++) {
      told |= kinds.get(i).onAccessLost(entry, row, lost);
    }
    return told;
  }

  @Override
  public List<Host> onCancelled(Applying entry, int row) {
    List<Host> told = new ArrayList<>();
    kinds.forEach(each -> told.addAll(each.onCancelled(entry, row)));
    return told;
  }

  @Override
  public void onCutOffDue(Applying entry, int row, boolean revoked) {
    kinds.forEach(each -> each.onCutOffDue(entry, row, revoked));
  }

  @Override
  public boolean onTakenOver(Applying entry, IntPredicate rows) {
    return kinds.stream().allMatch(each -> each.onTakenOver(entry, rows));
  }

  @Override
  public void onEdit(Applying entry) {
    kinds.forEach(each -> each.onEdit(entry));
  }

  @Override
  public boolean isSweeping() {
    for (int i = 0; i < kinds.size(); i++) {
      if (kinds.get(i).isSweeping()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void sweep(Applying entry) {
    kinds.forEach(each -> each.sweep(entry));
  }

  @Override
  public boolean locates(int row) {
    for (int i = 0; i < kinds.size(); i++) {
      if (kinds.get(i).locates(row)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void onAttachedElsewhere(Applying entry, int row) {
    kinds.forEach(each -> each.onAttachedElsewhere(entry, row));
  }

  @Override
  public void onGoneBack(Applying entry, int row) {
    for (int i = 0; i < kinds.size(); i++) {
      kinds.get(i).onGoneBack(entry, row);
    }
  }

  @Override
  public void onLoss() {
    kinds.forEach(NodeKind::onLoss);
  }

  @Override
  public void onAllFound() {
    kinds.forEach(NodeKind::onAllFound);
  }

  @Override
  public void forget(Applying entry, long hostKey) {
    kinds.forEach(each -> each.forget(entry, hostKey));
  }
}
