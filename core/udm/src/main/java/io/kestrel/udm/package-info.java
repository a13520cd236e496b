/** The UDM of a 5G core (TS 29.503): turns its HTTP requests into calls to the shards. */
@NullMarked
package io.kestrel.udm;

import org.jspecify.annotations.NullMarked;
