/** The Diameter routing agent: admission, S6a and S6c. */
@NullMarked
package io.kestrel.agent;

import org.jspecify.annotations.NullMarked;
