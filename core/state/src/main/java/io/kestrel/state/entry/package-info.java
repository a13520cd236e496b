/** The entries of a partition's log: their commands, their times and their bytes. */
@NullMarked
package io.kestrel.state.entry;

import org.jspecify.annotations.NullMarked;
