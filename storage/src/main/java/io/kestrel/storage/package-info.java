/** Write-ahead log, snapshots, witness and off-heap tables. */
@NullMarked
package io.kestrel.storage;

import org.jspecify.annotations.NullMarked;
