/** The way of each request through the log, the state and the lane. */
@NullMarked
package io.kestrel.node.procedure;

import org.jspecify.annotations.NullMarked;
