package io.kestrel.process;

import io.kestrel.config.ConfigException;
import io.kestrel.config.Member;
import io.kestrel.config.setup.PrivateFiles;
import io.kestrel.store.file.DiskFolder;
import io.kestrel.store.file.MappedWitness;
import io.kestrel.store.file.Reserve;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * A node's data folder and witness folder, locked against other processes.
 *
 * <p>Each shard's subfolder is named for all that its data depends on, as in {@code
 * node-0-1.shard-2-of-4.partitions-256}. So another node's data is refused, and there is no label
 * file to damage. Another cluster's data is refused by its master key.
 */
final class DataFolder implements Closeable {
  private static final String SHARD = ".shard-";
  private static final String FAULTS = "faults";
  private static final int MOST_FAULTS = 256;
  private static final String SPOOL = "spool";
  private static final String FOUNDING = "founding";

  final KnownNodes knownNodes;

  private final Path data;
  private final Path witnesses;
  private final List<String> names;
  private final DiskFolder dataLock;
  private final DiskFolder witnessLock;
  private final Reserve reserve;

  DataFolder(Path data, Path witnesses, Member self, int shards, int partitions)
      throws IOException {
    this.data = data;
    this.witnesses = witnesses;
    String format = self.commonName() + SHARD + "%d-of-" + shards + ".partitions-" + partitions;
    names = IntStream.range(0, shards).mapToObj(format::formatted).toList();
    dataLock = new DiskFolder(data);
    for (String found : dataLock.list()) {
      if (found.contains(SHARD) && !names.contains(found)) {
        dataLock.close();
        throw new ConfigException(
            "%s holds %s, but %s needs %s; correct the configuration, or give it an empty dataDir"
                .formatted(data, found, self.name(), names.getFirst()));
      }
    }
    knownNodes = new KnownNodes(dataLock);
    witnessLock = new DiskFolder(witnesses);
    reserve = Reserve.in(data, LoggerFactory.getLogger(Reserve.class)::warn);
  }

  DiskFolder folder(int shard) throws IOException {
    return new DiskFolder(data.resolve(names.get(shard)), reserve.share());
  }

  DiskFolder spool() throws IOException {
    return new DiskFolder(data.resolve(SPOOL), reserve.forFixedFiles());
  }

  /** Keeps the order to found a cluster, which a restart would otherwise forget. */
  void beginFounding() throws IOException {
    dataLock.create(FOUNDING, 0).close();
    dataLock.syncNames();
  }

  boolean isFounding() {
    return Files.exists(data.resolve(FOUNDING));
  }

  void endFounding() throws IOException {
    dataLock.delete(FOUNDING);
    dataLock.syncNames();
  }

  /** Keeps a text for the developers, unless there are enough. Any thread may call it. */
  void keepFault(String name, String text) throws IOException {
    Path folder = data.resolve(FAULTS);
    PrivateFiles.createFolder(folder);
    try (Stream<Path> kept = Files.list(folder)) {
      if (kept.count() < MOST_FAULTS) {
        PrivateFiles.write(folder.resolve(name + ".txt"), text);
      }
    }
  }

  void refillReserve() throws IOException {
    reserve.refill();
  }

  MappedWitness witness(int shard) throws IOException {
    return new MappedWitness(witnesses.resolve(names.get(shard)));
  }

  @Override
  public void close() throws IOException {
    witnessLock.close();
    dataLock.close();
  }
}
