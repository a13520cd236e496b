/** The whole cluster in one thread, driven by a seed. */
@NullMarked
package io.kestrel.simulator;

import org.jspecify.annotations.NullMarked;
