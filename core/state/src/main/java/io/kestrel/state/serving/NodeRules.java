package io.kestrel.state.serving;

import io.kestrel.protocol.NodeRegistration;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Owed;
import org.jspecify.annotations.Nullable;

/**
 * All in which one kind of serving node differs from another. A {@link Registrar} does the rest.
 */
interface NodeRules {
  /**
   * What it is owed when the operator ends the service, when another node takes over, and when what
   * it knows is outdated.
   */
  record Notices(Owed.Kind termination, Owed.Kind replacement, Owed.Kind push) {}

  /** Null if its application has none. */
  @Nullable Notices notices();

  /** Whether it changes as the phone moves between radios and cores. */
  boolean followsThePhone();

  /** Whether it hands a phone's context to any node that asks, with no check of the keys. */
  boolean handsContextsOn();

  boolean mayServe(int row, NodeRegistration node);

  /** What the node is told of the subscriber as it is now. */
  Knowledge.Digest knowledge(int row, NodeRegistration node);

  /** Whether a push can tell the node of this change. If not, its registration ends. */
  boolean takesPush(NodeRegistration node, Knowledge.Digest before, Knowledge.Digest now);

  /** What levels before 10 noted in place of {@link #knowledge}. It missed some changes. */
  long earlierKnowledge(int row, NodeRegistration node);

  /** The bits of that of which no push can tell the node. */
  long earlierVitalBits(NodeRegistration node);

  /** Its registration has ended with the SIM's keys. */
  void onSimEnded(Applying entry, int row);

  /** A sweep has found it out of date, and has pushed the change or ended it. */
  void onSwept(Applying entry, int row);
}
