package io.kestrel.experiments.rocksdb;

/** One shard's subscribers, used by one thread at a time. */
interface Table extends AutoCloseable {
  /** Adds the IMSIs from {@code first}, in order, which is RocksDB's best case. */
  void load(long first, int count) throws Exception;

  /** Leaves the rows both on disk and, as far as they fit, in memory. */
  void settle() throws Exception;

  void read(long imsi, byte[] value) throws Exception;

  /** Reads the value, advances its counter and stores it. */
  void update(long imsi, byte[] value) throws Exception;
}
