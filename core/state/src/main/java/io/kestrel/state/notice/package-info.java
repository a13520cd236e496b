/** The notices that are owed to peers, and their copies that may be on the way. */
@NullMarked
package io.kestrel.state.notice;

import org.jspecify.annotations.NullMarked;
