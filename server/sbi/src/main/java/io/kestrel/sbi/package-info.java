/** HTTP/2 on Netty, for the service-based interfaces of a 5G core (TS 29.500). */
@NullMarked
package io.kestrel.sbi;

import org.jspecify.annotations.NullMarked;
