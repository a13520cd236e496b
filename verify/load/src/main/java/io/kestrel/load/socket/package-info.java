/** Plain TCP connections that are read and written once a turn. */
@NullMarked
package io.kestrel.load.socket;

import org.jspecify.annotations.NullMarked;
