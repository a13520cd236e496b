package io.kestrel.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.kestrel.backup.RestoreRule.Restore;
import io.kestrel.protocol.Surcharge;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The backups and restores so far, in a file that lives with the backups and so outlives a cluster.
 *
 * <pre>
 * time | backup's id | jump, or 0 for a backup or the end of a restore | id of the cluster's master key
 *      | the surcharge that a restore leaves | its total | CRC-32C of the words before it
 * </pre>
 *
 * <p>A time that ends in +00:00 announces the checksum, so that no cut leaves a line that passes
 * for an earlier release's. Those wrote Z and fewer words, and can read these lines too.
 */
public final class Ledger {
  private static final String HEADING =
      "# Kestrel HSS restores, format 1: time, backup, SEQ jump. Keep it with the backups.";

  private static final String CHECKED_ZONE = "+00:00";
  private static final int CHECKED_WORDS = 6;

  /** Ends a line that may be torn, so that the next line's break does not make it look whole. */
  private static final String TORN = " (cut short?)";

  /** With its follower's id, it stands for a folder in the place of a backup's id. */
  private static final String FOLDER = "folder-";

  /** With the number by which clusters know this ledger, it stands in that place too. */
  private static final String LEDGER = "ledger-";

  private static final Pattern ID = Pattern.compile("\\s" + LEDGER + "([1-9][0-9]{8})\\s");

  private static final String ANY_CLUSTER = "-";

  private final Path file;

  public Ledger(Path file) {
    this.file = file;
  }

  public boolean exists() {
    return Files.exists(file);
  }

  public List<Restore> restores() throws IOException {
    return lines().stream().filter(each -> each.jump() != 0).toList();
  }

  /** Why its restores do not tell how far to jump, if so. */
  public Optional<String> doubtAboutRestores() throws IOException {
    // Without a total, nothing shows whether a backup descends from a restore.
    long jumps =
        restores().stream()
            .filter(restore -> restore.surcharge().totalSeqs() == 0)
            .mapToLong(Restore::jump)
            .sum();
    return jumps == 0
        ? doubtAboutCuts()
        : Optional.of(
            "%s has restores by a release before 0.7.0, whose SQNs could repeat. Give --extra-jump 0 if this backup's cluster descends from all of them. If not, or in doubt, give %d plus %d for each second that their clusters served"
                .formatted(file, jumps, RestoreRule.SEQS_PER_SECOND));
  }

  /** With no checksum, only the line of its end shows that a restore's line is whole. */
  public Optional<String> doubtAboutCuts() throws IOException {
    List<Restore> lines = lines();
    return rows(text()).stream()
        .skip(1)
        .map(Ledger::words)
        .filter(words -> !isChecked(words))
        .map(Ledger::parse)
        .filter(begun -> begun.jump() != 0 && lines.stream().noneMatch(end -> ends(begun, end)))
        .findFirst()
        .map(line ->
            "%s: the restore of %s has no checksum and no end, so its line may be cut short, and SQNs could repeat. Compare it with another copy or with what that restore printed. Then give --extra-jump: what its jump lacks, or 0"
                .formatted(file, line.time()));
  }

  private static boolean ends(Restore begun, Restore end) {
    return end.jump() == 0
        && end.surcharge().totalSeqs() > 0
        && end.surcharge().equals(begun.surcharge());
  }

  /** Whether a cluster with this master key was ever backed up or restored into. */
  public boolean listsCluster(String masterKeyId) throws IOException {
    return lines().stream().anyMatch(line -> line.cluster().equals(masterKeyId));
  }

  /** Notes a new backup, so that its restore can tell this ledger from a lost one. */
  public void appendBackup(Path backup, Instant began, String masterKeyId) throws IOException {
    try (InputStream in = Files.newInputStream(backup)) {
      append(new Restore(began, BackupCipher.idOf(BackupCipher.readHeader(in)), 0), masterKeyId);
    }
  }

  /** Notes a follower's folder, whose restores are from now on written here. */
  public void enterFolder(String followerId) throws IOException {
    String id = idOfFolder(followerId);
    if (lines().stream().noneMatch(line -> line.backupId().equals(id))) {
      append(new Restore(Instant.now(), id, 0), ANY_CLUSTER);
    }
  }

  public static String idOfFolder(String followerId) {
    return FOLDER + followerId;
  }

  /** The number by which clusters know it, which is drawn if need be. A damaged one has it too. */
  public int name() throws IOException {
    if (ids().isEmpty()) {
      append(new Restore(Instant.now(), LEDGER + Archive.drawId(), 0), ANY_CLUSTER);
    }
    return ids().getFirst();
  }

  /** It has several if others were merged into it. */
  public List<Integer> ids() throws IOException {
    return ID.matcher(text()).results().map(id -> Integer.parseInt(id.group(1))).toList();
  }

  @Override
  public String toString() {
    return file.toString();
  }

  /** Notes that a restore has loaded all, so that later backups need not jump over it again. */
  public void appendEnd(Restore restore, String masterKeyId) throws IOException {
    append(new Restore(Instant.now(), restore.backupId(), 0, restore.surcharge()), masterKeyId);
  }

  /** Puts the restore on disk. Nothing may be restored before this returns. */
  public void append(Restore restore, String masterKeyId) throws IOException {
    List<String> words =
        List.of(
            restore.time().toString().replace("Z", CHECKED_ZONE),
            restore.backupId(),
            "" + restore.jump(),
            masterKeyId,
            "" + restore.surcharge().seqs(),
            "" + restore.surcharge().totalSeqs());
    String line = String.join(" ", words) + " " + checksum(words) + "\n";
    // Two followers may start at once. Closing any other handle of the file would end the lock.
    try (var channel = FileChannel.open(file, CREATE, READ, WRITE, SYNC);
        var _ = channel.lock()) {
      String text = textOf(Channels.newInputStream(channel).readAllBytes());
      String lead = text.isBlank() ? HEADING + "\n" : missingEnd(text);
      Channels.newOutputStream(channel).write((lead + line).getBytes(UTF_8));
    }
    try (var folder = FileChannel.open(requireNonNull(file.toAbsolutePath().getParent()))) {
      folder.force(true);
    }
  }

  public List<Restore> lines() throws IOException {
    String text = text();
    if (!text.isBlank() && !rows(text).getFirst().equals(HEADING)) {
      throw new IOException(file + " is not a ledger of restores that this release can read");
    }
    List<String> texts = (text + missingEnd(text)).lines().map(String::strip).toList();
    List<Restore> lines = new ArrayList<>();
    for (int i = 0; i < texts.size(); i++) {
      String line = texts.get(i);
      String place = file + ":" + (i + 1) + ": ";
      if (line.endsWith(TORN)) {
        throw new IOException(
            place
                + "this line had no line break, so it may be cut short, and a restore could jump too little: see docs/restore.md");
      }
      if (!line.equals(HEADING) && isChecked(words(line)) && !fitsItsChecksum(words(line))) {
        throw new IOException(
            place
                + "this line is cut short or changed, so a restore could jump too little: see docs/restore.md");
      }
      if (line.isEmpty() || (line.equals(HEADING) && lines.isEmpty())) {
        continue;
      }
      try {
        if (line.equals(HEADING) || !addInOrder(lines, parse(words(line)))) {
          throw new IOException(
              place
                  + "this line is repeated or out of order: to merge two copies, keep each line once, in order of time");
        }
      } catch (DateTimeParseException | NumberFormatException | IndexOutOfBoundsException e) {
        throw new IOException(place + "expected a time, a backup's id and a jump", e);
      }
    }
    return lines;
  }

  /** Out of order, a line could read as the end of a restore, and so hide those above it. */
  private static boolean addInOrder(List<Restore> lines, Restore next) {
    if (!lines.isEmpty() && lines.getLast().equals(next)) {
      return true; // Two restores began in one second.
    }
    boolean ofABackup = next.jump() == 0 && next.surcharge().totalSeqs() == 0;
    if (lines.stream()
        .anyMatch(
            line -> ofABackup ? line.backupId().equals(next.backupId()) : line.equals(next))) {
      return false;
    }
    return lines.add(next);
  }

  private static boolean isChecked(List<String> words) {
    return words.getFirst().endsWith(CHECKED_ZONE) || words.size() > CHECKED_WORDS;
  }

  private static boolean fitsItsChecksum(List<String> words) {
    return words.size() == CHECKED_WORDS + 1
        && words.getLast().equals(checksum(words.subList(0, CHECKED_WORDS)));
  }

  private static String checksum(List<String> words) {
    var crc = new CRC32C();
    crc.update(String.join(" ", words).getBytes(UTF_8));
    return "%08x".formatted(crc.getValue());
  }

  private static Restore parse(List<String> words) {
    Surcharge surcharge =
        words.size() > 4
            ? new Surcharge(Long.parseLong(words.get(4)), Long.parseLong(words.get(5)))
            : Surcharge.NONE;
    String cluster = words.size() > 3 ? words.get(3) : "";
    return new Restore(
        Instant.parse(words.get(0)),
        words.get(1),
        Long.parseLong(words.get(2)),
        surcharge,
        cluster);
  }

  private String text() throws IOException {
    return Files.notExists(file) ? "" : textOf(Files.readAllBytes(file));
  }

  private static String textOf(byte[] bytes) {
    return new String(bytes, UTF_8).replace("\ufeff", "");
  }

  /** What a last line with no break needs before another can follow it. */
  private static String missingEnd(String text) {
    if (text.substring(Math.max(text.lastIndexOf('\n'), text.lastIndexOf('\r')) + 1).isBlank()) {
      return "";
    }
    List<String> rows = rows(text);
    String last = rows.getLast();
    return last.equals(HEADING) || isChecked(words(last)) || endsWhole(rows) ? "\n" : TORN + "\n";
  }

  /** Without a checksum, the last number must be known from elsewhere, since a cut one parses. */
  private static boolean endsWhole(List<String> rows) {
    List<String> last = words(rows.getLast());
    List<List<String>> above = rows.stream().limit(rows.size() - 1L).map(Ledger::words).toList();
    if (last.size() == 4) {
      // A backup's own line, to which earlier releases gave no surcharge.
      return last.get(2).equals("0")
          && last.get(3).length() == 8
          && above.stream().noneMatch(row -> row.contains(last.get(1)));
    }
    // The total is the surcharge until one is ended, and a restore's end repeats its beginning.
    return last.size() == 6
        && (last.get(5).equals(last.get(4))
            || above.stream()
                .anyMatch(row -> row.size() >= 6 && row.subList(3, 6).equals(last.subList(3, 6))));
  }

  private static List<String> rows(String text) {
    return text.lines().map(String::strip).filter(line -> !line.isEmpty()).toList();
  }

  private static List<String> words(String line) {
    return List.of(line.split("\\s+", -1));
  }
}
