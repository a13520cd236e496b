/** The ownership log: one fenced owner for each partition. */
@NullMarked
package io.kestrel.ownership;

import org.jspecify.annotations.NullMarked;
