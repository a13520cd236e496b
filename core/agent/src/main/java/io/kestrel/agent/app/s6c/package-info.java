/** S6c, between the HSS and SMS centres (TS 29.338). */
@NullMarked
package io.kestrel.agent.app.s6c;

import org.jspecify.annotations.NullMarked;
