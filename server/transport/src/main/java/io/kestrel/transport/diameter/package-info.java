/** Diameter connections over TCP, TLS and SCTP. */
@NullMarked
package io.kestrel.transport.diameter;

import org.jspecify.annotations.NullMarked;
