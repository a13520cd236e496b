/** The requests that simulated MMEs and SMS centres make, and the checks of their answers. */
@NullMarked
package io.kestrel.load.procedure;

import org.jspecify.annotations.NullMarked;
