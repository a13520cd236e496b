package io.kestrel.operator.transfer;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.api.ApiException;
import io.kestrel.api.ClusterStatus;
import java.nio.file.Path;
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

  static String masterKeyId(ClusterStatus status) {
    return status.shards().stream()
        .filter(shard -> shard.counters().containsKey("master_key_id"))
        .map(shard -> "%08x".formatted(shard.counter("master_key_id")))
        .findFirst()
        .orElseThrow(
            () -> new ApiException(ApiException.UNAVAILABLE, "no node answers: see 'hss status'"));
  }
}
