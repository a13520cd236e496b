/** A partition's replicated state, and the commands that change it. All of it is deterministic. */
@NullMarked
package io.kestrel.state;

import org.jspecify.annotations.NullMarked;
