package io.kestrel.operator.transfer;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.api.ApiException;
import io.kestrel.api.ClusterStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where backups and restores are written down, and what a cluster is called there. */
final class LedgerOption {
  static final String NAME = "restores.ledger";

  @Option(
      names = "--ledger",
      paramLabel = "FILE",
      description =
          "The record of backups and restores (default: restores.ledger beside the backup).")
  @Nullable Path file;

  Path fileFor(Path backup) {
    return requireNonNullElse(file, backup.resolveSibling(NAME));
  }

  /** A folder shares the ledger beside it, and that of any single files in it. */
  List<Path> filesForFolder(Path folder) {
    Path beside = fileFor(folder.toAbsolutePath().normalize());
    Path inside = folder.resolve(NAME);
    return file == null && Files.exists(inside) ? List.of(beside, inside) : List.of(beside);
  }

  static String masterKeyId(ClusterStatus status) {
    return status.shards().stream()
        .filter(shard -> shard.counters().containsKey("master_key_id"))
        .map(shard -> "%08x".formatted(shard.counter("master_key_id")))
        .findFirst()
        .orElseThrow(
            () -> new ApiException(ApiException.UNAVAILABLE, "no node answers: see 'hss status'"));
  }
}
