/** The agent's connections, and the hosts that each leads to. */
@NullMarked
package io.kestrel.agent.peers;

import org.jspecify.annotations.NullMarked;
