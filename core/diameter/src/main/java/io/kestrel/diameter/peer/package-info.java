/** Peer connections: capabilities exchange, watchdog and disconnection, with no I/O. */
@NullMarked
package io.kestrel.diameter.peer;

import org.jspecify.annotations.NullMarked;
