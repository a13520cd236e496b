/** SLh, between the HSS and location centres (TS 29.173). */
@NullMarked
package io.kestrel.agent.app.slh;

import org.jspecify.annotations.NullMarked;
