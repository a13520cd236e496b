/** The parts of a message that all applications share. */
@NullMarked
package io.kestrel.agent.messages;

import org.jspecify.annotations.NullMarked;
