/** Decides which requests are taken when there are too many, and asks peers to slow down. */
@NullMarked
package io.kestrel.agent.overload;

import org.jspecify.annotations.NullMarked;
