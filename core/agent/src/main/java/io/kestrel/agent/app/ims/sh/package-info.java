/** Sh, between the HSS and application servers (TS 29.328 and TS 29.329). */
@NullMarked
package io.kestrel.agent.app.ims.sh;

import org.jspecify.annotations.NullMarked;
