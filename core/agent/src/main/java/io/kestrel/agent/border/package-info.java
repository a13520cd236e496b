/** Which networks a peer may speak for: a partner's relay, or another HSS. */
@NullMarked
package io.kestrel.agent.border;

import org.jspecify.annotations.NullMarked;
