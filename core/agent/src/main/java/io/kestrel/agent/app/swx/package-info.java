/** SWx, between the HSS and the AAA servers of Wi-Fi calling (TS 29.273 8). */
@NullMarked
package io.kestrel.agent.app.swx;

import org.jspecify.annotations.NullMarked;
