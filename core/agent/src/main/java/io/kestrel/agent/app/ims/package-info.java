/** What Cx and Sh have in common. */
@NullMarked
package io.kestrel.agent.app.ims;

import org.jspecify.annotations.NullMarked;
