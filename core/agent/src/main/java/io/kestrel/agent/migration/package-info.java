/** What the agent must know of the HSS that we replace, while IMSIs are routed to it. */
@NullMarked
package io.kestrel.agent.migration;

import org.jspecify.annotations.NullMarked;
