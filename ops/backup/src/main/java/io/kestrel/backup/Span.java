package io.kestrel.backup;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A full backup in an {@link Archive}, and the changes after it.
 *
 * @param stem the path of its files, without their endings
 */
public record Span(Path stem, int number, String cluster) {
  /** A piece's point, and where that piece ends. */
  record Mark(Point point, long end) {}

  public Path backup() {
    return Path.of(stem + ".backup");
  }

  Path changes() {
    return Path.of(stem + ".changes");
  }

  Path cursor() {
    return Path.of(stem + ".cursor");
  }

  public Instant began() throws IOException {
    return BackupCipher.takenOf(header());
  }

  public ChangesFile openChanges() throws IOException {
    return new ChangesFile(changes());
  }

  /** From where a piece begins to the label of its {@link Point}. */
  public LongFunction<String> labels() throws IOException {
    String id = BackupCipher.idOf(header());
    return at -> id + "-" + at;
  }

  /** It needs no flush: an older cursor only repeats rows, and none costs a full backup. */
  public void saveCursor(String cursor, long end) throws IOException {
    Path draft = Files.writeString(Path.of(cursor() + ".part"), end + " " + cursor + "\n");
    Files.move(draft, cursor(), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Where a follower may go on, unless the file of changes lacks what came before that. */
  public Optional<String> savedCursor() throws IOException {
    if (Files.notExists(cursor())) {
      return Optional.empty();
    }
    Matcher saved =
        Pattern.compile("([0-9]{1,18}) ([\\w-]+)\n")
            .matcher(Files.readString(cursor(), StandardCharsets.ISO_8859_1));
    long end = ChangesFile.Head.of(changes()).end();
    return saved.matches() && Long.parseLong(saved.group(1)) <= end && end <= Files.size(changes())
        ? Optional.of(saved.group(2))
        : Optional.empty();
  }

  boolean isContinued() throws IOException {
    return ChangesFile.Head.of(changes()).continued();
  }

  /** Verifies each piece. The first that is unsound ends the list, unless {@code damage} throws. */
  List<Mark> marks(PrivateKeys keys, Consumer<String> damage) throws IOException {
    List<Mark> marks = new ArrayList<>();
    LongFunction<String> labels = labels();
    long at = ChangesFile.HEAD_BYTES;
    long end = ChangesFile.Head.of(changes()).end();
    try (var pieces = new ChangesFile.Pieces(changes(), at, end)) {
      for (; pieces.hasNext(); at = pieces.at()) {
        var piece = new BackupReader(List.of(pieces.next()).iterator(), keys, (_, _) -> {});
        piece.forEachRemaining(_ -> {});
        Point point = piece.point();
        if (point == null || !point.label().equals(labels.apply(at))) {
          throw new IOException("the piece belongs to another backup, or to another place");
        }
        marks.add(new Mark(point, pieces.at()));
      }
    } catch (IOException | UncheckedIOException e) {
      Throwable cause = e instanceof UncheckedIOException wrapper ? wrapper.getCause() : e;
      damage.accept(
          "%s at byte %d%s: %s"
              .formatted(
                  changes(),
                  at,
                  marks.isEmpty() ? "" : ", after " + marks.getLast().point.time(),
                  Objects.requireNonNull(cause).getMessage()));
    }
    return marks;
  }

  private byte[] header() throws IOException {
    try (InputStream in = Files.newInputStream(backup())) {
      return BackupCipher.readHeader(in);
    }
  }
}
