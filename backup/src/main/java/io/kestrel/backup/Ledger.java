package io.kestrel.backup;

import static java.util.Objects.requireNonNull;

import io.kestrel.backup.RestoreRule.Restore;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;

/**
 * The restores so far, one a line, in a file that lives with the backups and so outlives a cluster.
 */
public final class Ledger {
  private static final String HEADING =
      "# Kestrel HSS restores, format 1: time, backup, SEQ jump. Keep it with the backups.";

  private final Path file;

  public Ledger(Path file) {
    this.file = file;
  }

  public List<Restore> read() throws IOException {
    if (Files.notExists(file)) {
      return List.of();
    }
    List<String> lines = Files.readAllLines(file);
    if (!lines.isEmpty() && !lines.getFirst().equals(HEADING)) {
      throw new IOException(file + " is not a ledger of restores that this release can read");
    }
    List<Restore> restores = new ArrayList<>();
    for (int i = 1; i < lines.size(); i++) {
      String[] words = lines.get(i).split(" ", -1);
      try {
        restores.add(new Restore(Instant.parse(words[0]), words[1], Long.parseLong(words[2])));
      } catch (DateTimeParseException | NumberFormatException | ArrayIndexOutOfBoundsException e) {
        throw new IOException(
            file + ":" + (i + 1) + ": expected a time, a backup's id and a jump", e);
      }
    }
    return restores;
  }

  /** Puts the restore on disk. Nothing may be restored before this returns. */
  public void append(Restore restore) throws IOException {
    String heading = Files.exists(file) && Files.size(file) > 0 ? "" : HEADING + "\n";
    Files.writeString(
        file,
        heading + restore.time() + " " + restore.backupId() + " " + restore.jump() + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND,
        StandardOpenOption.SYNC);
    try (var folder = FileChannel.open(requireNonNull(file.toAbsolutePath().getParent()))) {
      folder.force(true);
    }
  }
}
