package io.kestrel.state.serving;

import io.kestrel.state.notice.Owed;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * All in which one kind of serving node differs from another. A {@link Registrar} does the rest.
 *
 * @param mayServe whether the subscriber of a row may have such a node
 * @param knowledge a fingerprint of what the node is told of that subscriber
 * @param notices null if its application has none. A change in what it knows then ends its
 *     registration.
 */
record NodeRules(IntPredicate mayServe, IntToLongFunction knowledge, @Nullable Notices notices) {
  /**
   * What it is owed when the operator ends the service, when another node takes over, and when what
   * it knows is outdated.
   */
  record Notices(Owed.Kind termination, Owed.Kind replacement, Owed.Kind push) {}
}
