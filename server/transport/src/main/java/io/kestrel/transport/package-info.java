/** Netty event loops, mutual TLS links and Diameter sockets. */
@NullMarked
package io.kestrel.transport;

import org.jspecify.annotations.NullMarked;
