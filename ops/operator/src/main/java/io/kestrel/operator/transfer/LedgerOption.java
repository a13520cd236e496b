package io.kestrel.operator.transfer;

import static java.util.Objects.requireNonNull;

import io.kestrel.api.ApiException;
import io.kestrel.api.ClusterStatus;
import io.kestrel.backup.Archive;
import io.kestrel.backup.Ledger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** Where backups and restores are written down, and what a cluster is called there. */
final class LedgerOption {
  static final String NAME = "restores.ledger";

  @Option(
      names = "--ledger",
      paramLabel = "FILE",
      description =
          "The record of backups and restores (default: restores.ledger beside the backup). Repeat it for several.")
  List<Path> files = new ArrayList<>();

  /** A single file in a follower's folder also has the ledger beside that folder. */
  Ledgers ofFile(Path file) throws IOException {
    Path folder = requireNonNull(file.toAbsolutePath().normalize().getParent());
    return new Archive(folder).followerId().isEmpty()
        ? namedOr(file.resolveSibling(NAME))
        : namedOr(file.resolveSibling(NAME), folder.resolveSibling(NAME));
  }

  /** A folder shares the ledger beside it, and that of any single files in it. */
  Ledgers ofFolder(Path folder) {
    return namedOr(folder.toAbsolutePath().normalize().resolveSibling(NAME), folder.resolve(NAME));
  }

  private Ledgers namedOr(Path usual, Path... ifPresent) {
    Stream<Path> all =
        files.isEmpty()
            ? Stream.concat(Stream.of(usual), Stream.of(ifPresent).filter(Files::exists))
            : files.stream().distinct();
    return new Ledgers(all.map(Ledger::new).toList());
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
