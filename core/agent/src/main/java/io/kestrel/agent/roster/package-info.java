/** What all agents must agree on, and how they tell each other. */
@NullMarked
package io.kestrel.agent.roster;

import org.jspecify.annotations.NullMarked;
