/** Gets a node's hot paths compiled before it takes its load. */
@NullMarked
package io.kestrel.process.warmup;

import org.jspecify.annotations.NullMarked;
