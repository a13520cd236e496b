/** What an operator tells an agent. A bad value throws IllegalArgumentException with one line. */
@NullMarked
package io.kestrel.agent.settings;

import org.jspecify.annotations.NullMarked;
