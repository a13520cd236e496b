/** Reaches the nodes from HTTP threads. */
@NullMarked
package io.kestrel.admin.cluster;

import org.jspecify.annotations.NullMarked;
