/** The Diameter codec, dictionary and peer state machine. */
@NullMarked
package io.kestrel.diameter;

import org.jspecify.annotations.NullMarked;
