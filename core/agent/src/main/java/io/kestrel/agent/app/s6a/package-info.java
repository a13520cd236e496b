/** S6a, between the HSS and MMEs (TS 29.272). */
@NullMarked
package io.kestrel.agent.app.s6a;

import org.jspecify.annotations.NullMarked;
