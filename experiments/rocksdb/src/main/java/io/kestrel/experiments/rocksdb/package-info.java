/** The subscriber table against RocksDB. */
@NullMarked
package io.kestrel.experiments.rocksdb;

import org.jspecify.annotations.NullMarked;
