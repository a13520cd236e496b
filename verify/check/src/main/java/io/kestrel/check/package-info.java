/** Recorded histories, and the checker of the promises. */
@NullMarked
package io.kestrel.check;

import org.jspecify.annotations.NullMarked;
