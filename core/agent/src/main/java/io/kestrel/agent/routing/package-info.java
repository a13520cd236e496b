/** Which peer gets a relayed request: routes, their targets, and how those are faring. */
@NullMarked
package io.kestrel.agent.routing;

import org.jspecify.annotations.NullMarked;
