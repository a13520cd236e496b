package io.kestrel.state.serving;

import io.kestrel.protocol.NodeRegistration;
import io.kestrel.state.notice.Owed;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * All in which one kind of serving node differs from another. A {@link Registrar} does the rest.
 *
 * @param mayServe whether the subscriber of a row may have this node
 * @param knowledge a fingerprint of what the node is told of that subscriber
 * @param vital the bits of that fingerprint of which no push can tell the node. A change in them
 *     ends its registration.
 * @param notices null if its application has none
 */
record NodeRules(
    Permission mayServe,
    Knowledge knowledge,
    ToLongFunction<NodeRegistration> vital,
    @Nullable Notices notices) {
  static final long ALL_BITS = -1;

  /** The only ones that may be vital while the others are not. */
  static final long HIGH_BITS = -1L << 28;

  interface Permission {
    boolean test(int row, NodeRegistration node);
  }

  interface Knowledge {
    long of(int row, NodeRegistration node);
  }

  /** For a kind that gets no notices. */
  NodeRules(Permission mayServe, Knowledge knowledge) {
    this(mayServe, knowledge, _ -> ALL_BITS, null);
  }

  /**
   * What it is owed when the operator ends the service, when another node takes over, and when what
   * it knows is outdated.
   */
  record Notices(Owed.Kind termination, Owed.Kind replacement, Owed.Kind push) {}
}
