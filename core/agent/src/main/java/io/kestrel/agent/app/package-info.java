/** What the agent needs of a Diameter application. Each has a package below this one. */
@NullMarked
package io.kestrel.agent.app;

import org.jspecify.annotations.NullMarked;
