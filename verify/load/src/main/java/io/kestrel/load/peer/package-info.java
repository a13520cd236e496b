/** The Diameter side of a simulated MME or SMS centre: connections, timeouts and retries. */
@NullMarked
package io.kestrel.load.peer;

import org.jspecify.annotations.NullMarked;
