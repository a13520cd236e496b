package io.kestrel.state.part;

import io.kestrel.protocol.Host;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.state.entry.Applying;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * What one kind of serving node does at each event in a subscriber's life. No method has a default,
 * so a new kind or event does not build until each pair has its rule. {@link Nodes} calls them.
 */
public interface NodeKind {
  /** A put has left the SIM as it was. It may bring a bar, a number, a tariff or a swap. */
  void onChanged(Applying entry, int row);

  /** A put copies what another HSS has enforced itself, since the IMSI is routed there. */
  void onCopied(Applying entry, int row, boolean rekeyed);

  /** New keys, or a deletion, also that of a subscriber whom a restore has lost. */
  void onSimEnded(Applying entry, int row);

  /**
   * A bar or a new tariff forbids some nodes of these kinds. Returns whether it has told any but
   * the stored one, which hears of every change.
   */
  boolean onAccessLost(Applying entry, int row, Set<NodeRegistration.Kind> kinds);

  /** The operator has the phone register again. Returns the nodes that are yet to confirm that. */
  List<Host> onCancelled(Applying entry, int row);

  /**
   * A cut-off has waited for the Reset of a migrated range, since another HSS may have registered
   * the phone.
   */
  void onCutOffDue(Applying entry, int row, boolean revoked);

  /** A Reset takes these rows over. Returns false if too many notices are owed to finish. */
  boolean onTakenOver(Applying entry, IntPredicate rows);

  /** The catalogue or the list of home networks has changed. */
  void onEdit(Applying entry);

  boolean isSweeping();

  void sweep(Applying entry);

  /** Whether {@link #onAttachedElsewhere} would change anything. */
  boolean locates(int row);

  /** Another HSS has accepted a ULR. */
  void onAttachedElsewhere(Applying entry, int row);

  /** The subscriber's range has gone back to another HSS, where its nodes change unseen. */
  void onGoneBack(Applying entry, int row);

  /** A waiver has given up changes, among which may be any registration. */
  void onLoss();

  /** The operator says that every phone has registered since a loss or a migration. */
  void onAllFound();

  /** A host will never return. */
  void forget(Applying entry, long hostKey);
}
