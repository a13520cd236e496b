/** Cx, between the HSS and the CSCFs of the IMS (TS 29.228 and TS 29.229). */
@NullMarked
package io.kestrel.agent.app.ims.cx;

import org.jspecify.annotations.NullMarked;
