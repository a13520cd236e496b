package io.kestrel.operator.transfer;

import io.kestrel.api.BulkResult;
import io.kestrel.api.Json;
import io.kestrel.config.setup.PrivateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * How far the import of some files has got. Rows may be sent twice, so a lost note costs only time.
 */
final class Checkpoint {
  private static final int VERSION = 2;

  record Counts(long created, long updated, long kept, long failed) {
    static final Counts NONE = new Counts(0, 0, 0, 0);

    long rows() {
      return created + updated + kept + failed;
    }

    Counts plus(BulkResult result, long unreadable) {
      return new Counts(
          created + result.created(),
          updated + result.updated(),
          kept + result.kept(),
          failed + result.failed() + unreadable);
    }
  }

  private record Note(int version, String source, String options, String cluster, Counts counts) {}

  private final @Nullable Path note;
  private final String source;
  private final String options;
  private final String cluster;

  /** The rows so far count only for the same options, and in the same life of one cluster. */
  Checkpoint(List<Path> files, @Nullable Path note, String options, String cluster)
      throws IOException {
    this.note = note;
    this.options = options;
    this.cluster = cluster;
    var sources = new StringJoiner("; ");
    for (Path file : files) {
      sources.add(
          Files.size(file)
              + " bytes, changed "
              + Files.getLastModifiedTime(file)
              + (files.size() > 1 ? ", " + file.getFileName() : ""));
    }
    source = sources.toString();
  }

  Counts load() throws IOException {
    if (note == null || Files.notExists(note)) {
      return Counts.NONE;
    }
    Note saved = Json.parse(Files.readAllBytes(note), Note.class);
    require(
        saved.version == VERSION && source.equals(saved.source),
        "the file or the release has changed");
    require(options.equals(saved.options), "the options have changed");
    require(
        cluster.equals(saved.cluster),
        "the cluster is another, has an agent of 0.8.0, or has had a restore, a waiver or a new master key,");
    return saved.counts;
  }

  private void require(boolean same, String otherwise) throws IOException {
    if (!same) {
      throw new IOException(
          otherwise + " since " + note + " was written: import it without --resume, which is safe");
    }
  }

  void save(Counts counts) throws IOException {
    if (note == null) {
      return;
    }
    try (var file = new PrivateFile(note)) {
      file.out().write(Json.bytes(new Note(VERSION, source, options, cluster, counts)));
      file.commit();
    }
  }

  void clear() throws IOException {
    if (note != null) {
      Files.deleteIfExists(note);
    }
  }
}
