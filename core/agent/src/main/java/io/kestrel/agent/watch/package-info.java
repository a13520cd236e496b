/** What an operator sees of an agent: metrics, log lines and traces. */
@NullMarked
package io.kestrel.agent.watch;

import org.jspecify.annotations.NullMarked;
