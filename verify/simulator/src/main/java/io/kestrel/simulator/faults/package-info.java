/** The faults of a random run. */
@NullMarked
package io.kestrel.simulator.faults;

import org.jspecify.annotations.NullMarked;
