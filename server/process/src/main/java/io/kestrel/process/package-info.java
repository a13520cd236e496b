/** The node and agent processes. */
@NullMarked
package io.kestrel.process;

import org.jspecify.annotations.NullMarked;
