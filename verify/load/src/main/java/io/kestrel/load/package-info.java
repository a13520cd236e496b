/** Simulated MMEs, SMS centres and SIMs. */
@NullMarked
package io.kestrel.load;

import org.jspecify.annotations.NullMarked;
