/** The ownership log: one fenced owner for each partition. */
@NullMarked
package io.kestrel.raft;

import org.jspecify.annotations.NullMarked;
