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
  /** A sound piece's point, and where that piece lies. */
  record Mark(Point point, long start, long end) {}

  /**
   * What a file of changes has.
   *
   * @param unbroken the pieces before any damage
   * @param strays the sound ones behind that, which lead to no state but still have their bounds
   */
  record Marks(List<Mark> unbroken, List<Mark> strays, boolean damaged) {}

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
    if (Files.notExists(cursor()) || head().isEmpty()) {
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

  public boolean isContinued() {
    return head().filter(ChangesFile.Head::continued).isPresent();
  }

  /** Verifies each piece, and tells {@code damage} of the first fault. */
  Marks marks(PrivateKeys keys, boolean hasBackup, Consumer<String> damage) throws IOException {
    List<Mark> unbroken = new ArrayList<>();
    List<Mark> strays = new ArrayList<>();
    if (Files.notExists(changes())) {
      damage.accept(changes() + " is missing");
      return new Marks(unbroken, strays, true);
    }
    Optional<ChangesFile.Head> head = head();
    if (head.isEmpty()) {
      damage.accept(changes() + " is no file of changes, or its start is damaged");
    }
    long end = head.isEmpty() ? Files.size(changes()) : head.get().end();
    LongFunction<String> labels = hasBackup ? labels() : at -> "-" + at;
    boolean broken = false;
    for (long at = ChangesFile.HEAD_BYTES; at < end; ) {
      long lastStart = at;
      try (var pieces = new ChangesFile.Pieces(changes(), at, end)) {
        for (; pieces.hasNext(); at = pieces.at()) {
          Point point = pointOf(pieces.next(), keys, labels.apply(at));
          (broken ? strays : unbroken).add(new Mark(point, at, pieces.at()));
          lastStart = at;
        }
      } catch (IOException | UncheckedIOException e) {
        Throwable cause = e instanceof UncheckedIOException wrapper ? wrapper.getCause() : e;
        if (!broken) {
          damage.accept(
              "%s at byte %d%s: %s"
                  .formatted(
                      changes(),
                      at,
                      unbroken.isEmpty() ? "" : ", after " + unbroken.getLast().point.time(),
                      Objects.requireNonNull(cause).getMessage()));
        }
        broken = true;
        // Nothing seals a length, so even that of the last sound piece may be too great.
        at = ChangesFile.seekPiece(changes(), lastStart + 1);
      }
    }
    return new Marks(unbroken, strays, broken || head.isEmpty());
  }

  private static Point pointOf(InputStream sealed, PrivateKeys keys, String label)
      throws IOException {
    var piece = new BackupReader(List.of(sealed).iterator(), keys, (_, _) -> {});
    piece.forEachRemaining(_ -> {});
    Point point = piece.point();
    if (point == null || !point.label().endsWith(label)) {
      throw new IOException("the piece belongs to another backup, or to another place");
    }
    return point;
  }

  private Optional<ChangesFile.Head> head() {
    try {
      return Optional.of(ChangesFile.Head.of(changes()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private byte[] header() throws IOException {
    try (InputStream in = Files.newInputStream(backup())) {
      return BackupCipher.readHeader(in);
    }
  }
}
