/** The rules of S6a and S6c: registrations at MMEs, their profiles, and waiting texts. */
@NullMarked
package io.kestrel.state.eps;

import org.jspecify.annotations.NullMarked;
