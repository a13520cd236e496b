/** Group commit and checkpoints. */
@NullMarked
package io.kestrel.node.disk;

import org.jspecify.annotations.NullMarked;
