/** Simulated MMEs, SMS centres, SIMs and the operator, and the history of what they saw. */
@NullMarked
package io.kestrel.simulator.traffic;

import org.jspecify.annotations.NullMarked;
