/** What all agents must agree on, and how they ask each other. */
@NullMarked
package io.kestrel.agent.ballot;

import org.jspecify.annotations.NullMarked;
