/** Write-ahead log, snapshots, witness and off-heap tables. */
@NullMarked
package io.kestrel.store;

import org.jspecify.annotations.NullMarked;
