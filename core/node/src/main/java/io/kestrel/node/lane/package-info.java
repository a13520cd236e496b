/** A replica's right to issue sequence numbers, which is its own and not replicated. */
@NullMarked
package io.kestrel.node.lane;

import org.jspecify.annotations.NullMarked;
