/** Links between processes, which share trunks of one or more connections under mutual TLS. */
@NullMarked
package io.kestrel.transport.link;

import org.jspecify.annotations.NullMarked;
