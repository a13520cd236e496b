/** Translation between S6a and S6c messages and the nodes' protocol. */
@NullMarked
package io.kestrel.agent.messages;

import org.jspecify.annotations.NullMarked;
