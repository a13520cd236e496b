/** The node and agent processes. */
@NullMarked
package io.kestrel.server;

import org.jspecify.annotations.NullMarked;
