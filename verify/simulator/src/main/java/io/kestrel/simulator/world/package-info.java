/** Simulated time, processes, network and disks. It knows nothing of the HSS. */
@NullMarked
package io.kestrel.simulator.world;

import org.jspecify.annotations.NullMarked;
