/** Milenage, KASME and sequence numbers. */
@NullMarked
package io.kestrel.aka;

import org.jspecify.annotations.NullMarked;
