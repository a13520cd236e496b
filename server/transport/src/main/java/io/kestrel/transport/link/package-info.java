/** Links between processes: mutual TLS, a hello, then length-prefixed messages. */
@NullMarked
package io.kestrel.transport.link;

import org.jspecify.annotations.NullMarked;
