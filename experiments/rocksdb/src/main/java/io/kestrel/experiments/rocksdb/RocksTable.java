package io.kestrel.experiments.rocksdb;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.EnvOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteOptions;

/** One RocksDB for each shard, tuned for point look-ups as its wiki advises. */
final class RocksTable implements Table {
  private static final long MEMTABLE_BYTES = 64 << 20;
  private static final int MEMTABLES = 2;
  private static final int ROWS_PER_FILE = 500_000;

  static {
    RocksDB.loadLibrary();
  }

  private final Path folder;
  private final Options options;
  private final RocksDB db;
  private final ReadOptions reads = new ReadOptions();
  // The other table has no log of its own either: the replicated log makes changes durable.
  private final WriteOptions writes = new WriteOptions().setDisableWAL(true);
  private final ByteBuffer key = ByteBuffer.allocate(Long.BYTES);

  /** The cache, shared by all shards, that brings RocksDB's memory to about {@code bytes}. */
  static Cache cacheWithin(long bytes, int shards) {
    return new HyperClockCache(bytes - shards * MEMTABLES * MEMTABLE_BYTES, 0, -1, false);
  }

  RocksTable(Path folder, Cache cache) throws RocksDBException {
    this.folder = folder;
    var format =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setFilterPolicy(new BloomFilter(10))
            .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setTableFormatConfig(format)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setOptimizeFiltersForHits(true)
            .setWriteBufferSize(MEMTABLE_BYTES)
            .setMaxWriteBufferNumber(MEMTABLES)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            .setAllowConcurrentMemtableWrite(false)
            .setMaxBackgroundJobs(6)
            .setAvoidFlushDuringShutdown(true)
            // Otherwise the page cache would be memory that is not counted.
            .setUseDirectReads(true)
            .setUseDirectIoForFlushAndCompaction(true);
    db = RocksDB.open(options, folder.toString());
  }

  /** Ingests sorted files, the fastest way in, which leaves nothing to compact. */
  @Override
  public void load(long first, int count) throws RocksDBException {
    byte[] value = new byte[Values.BYTES];
    String file = folder.resolve("incoming").toString();
    try (var env = new EnvOptions();
        var ingestion = new IngestExternalFileOptions().setMoveFiles(true)) {
      for (long imsi = first; imsi < first + count; ) {
        try (var writer = new SstFileWriter(env, options)) {
          writer.open(file);
          for (long end = Math.min(imsi + ROWS_PER_FILE, first + count); imsi < end; imsi++) {
            Values.fill(imsi, value);
            writer.put(key(imsi), value);
          }
          writer.finish();
        }
        db.ingestExternalFile(List.of(file), ingestion);
      }
    }
  }

  /** Fills the block cache. */
  @Override
  public void settle() throws RocksDBException {
    try (var scan = new ReadOptions().setReadaheadSize(4 << 20);
        var cursor = db.newIterator(scan)) {
      cursor.seekToFirst();
      while (cursor.isValid()) {
        cursor.next();
      }
      cursor.status();
    }
  }

  @Override
  public void read(long imsi, byte[] value) throws RocksDBException {
    if (db.get(reads, key(imsi), value) != value.length) {
      throw new IllegalStateException("no row for " + imsi);
    }
  }

  @Override
  public void update(long imsi, byte[] value) throws RocksDBException {
    read(imsi, value);
    Values.advance(value);
    db.put(writes, key(imsi), value);
  }

  @Override
  public void close() {
    db.close();
  }

  private byte[] key(long imsi) {
    return key.putLong(0, imsi).array();
  }
}
