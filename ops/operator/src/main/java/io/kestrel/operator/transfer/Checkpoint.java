package io.kestrel.operator.transfer;

import io.kestrel.api.BulkResult;
import io.kestrel.api.Json;
import io.kestrel.config.setup.PrivateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** How far the import of a file has got. Rows may be sent twice, so a lost note costs only time. */
final class Checkpoint {
  private static final int VERSION = 1;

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

  private record Note(int version, String source, Counts counts) {}

  private final Path note;
  private final String source;

  Checkpoint(Path file, Path note) throws IOException {
    this.note = note;
    source = Files.size(file) + " bytes, changed " + Files.getLastModifiedTime(file);
  }

  Counts load() throws IOException {
    if (Files.notExists(note)) {
      return Counts.NONE;
    }
    Note saved = Json.parse(Files.readAllBytes(note), Note.class);
    if (saved.version != VERSION || !source.equals(saved.source)) {
      throw new IOException(
          "the file has changed since "
              + note
              + " was written: import it without --resume, which is safe");
    }
    return saved.counts;
  }

  void save(Counts counts) throws IOException {
    try (var file = new PrivateFile(note)) {
      file.out().write(Json.bytes(new Note(VERSION, source, counts)));
      file.commit();
    }
  }

  void clear() throws IOException {
    Files.deleteIfExists(note);
  }
}
