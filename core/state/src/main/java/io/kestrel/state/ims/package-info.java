/** The rules of Cx: which S-CSCF has a subscriber, and the SEQs of IMS vectors. */
@NullMarked
package io.kestrel.state.ims;

import org.jspecify.annotations.NullMarked;
