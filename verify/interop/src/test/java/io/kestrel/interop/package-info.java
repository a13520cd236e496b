/** Tests of one small running lab, as MMEs, SMS centres and relays see it. */
@NullMarked
package io.kestrel.interop;

import org.jspecify.annotations.NullMarked;
