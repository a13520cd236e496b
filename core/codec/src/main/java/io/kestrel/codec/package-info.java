/** Bytes between processes: encoding, links and the event contract of a core. */
@NullMarked
package io.kestrel.codec;

import org.jspecify.annotations.NullMarked;
