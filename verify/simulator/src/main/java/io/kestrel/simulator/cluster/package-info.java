/** The production nodes and agents, on simulated machines. */
@NullMarked
package io.kestrel.simulator.cluster;

import org.jspecify.annotations.NullMarked;
