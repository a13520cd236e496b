package io.kestrel.backup;

import io.kestrel.backup.RestoreRule.Restore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The folder of a continuous backup: its {@link Span}s, and a note of each restore from it. Every
 * name is NUMBER-TIME-CLUSTER. The numbers give the order, so that no clock does.
 */
public final class Archive {
  private static final Pattern NAME =
      Pattern.compile("(([0-9]{6})-[0-9]{8}T[0-9]{6}Z-([0-9a-f]+))\\.(backup|changes|restore)");
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  private static final String FOLLOWER = "follower";
  private static final String PLACE = "place";

  private record Name(Path file, String stem, int number, String cluster, String kind) {}

  private final Path folder;

  public Archive(Path folder) {
    this.folder = folder;
  }

  /** Keeps other followers out until it is closed, and removes the drafts of a killed one. */
  public Closeable lock() throws IOException {
    var channel =
        FileChannel.open(
            folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("another 'hss backup --follow' is writing to " + folder);
    }
    try (DirectoryStream<Path> drafts = Files.newDirectoryStream(folder, ".*Z-*.backup*.part")) {
      for (Path draft : drafts) {
        Files.delete(draft);
      }
    }
    return channel;
  }

  /** The number by which a cluster knows this folder's follower. Release 0.8.0 gave none. */
  public Optional<String> followerId() throws IOException {
    Path file = folder.resolve(FOLLOWER);
    return Optional.of(Files.exists(file) ? Files.readString(file).strip() : "")
        .filter(id -> !id.isEmpty());
  }

  /** The same, unless that cluster knows the number as that of a folder in another place. */
  public Optional<String> ownFollowerId(String cluster) throws IOException {
    return isKnownHere(cluster) ? followerId() : Optional.empty();
  }

  /** A cluster is about to know this very folder by its number. */
  public void notePlace(String cluster) throws IOException {
    if (!isKnownHere(cluster)) {
      Files.writeString(
          folder.resolve(PLACE),
          place(cluster),
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    }
  }

  private boolean isKnownHere(String cluster) throws IOException {
    Path file = folder.resolve(PLACE);
    return Files.exists(file) && Files.readString(file).contains(place(cluster));
  }

  private String place(String cluster) throws IOException {
    return cluster
        + " "
        + folder.toRealPath()
        + " "
        + Files.readAttributes(folder, BasicFileAttributes.class).fileKey()
        + "\n";
  }

  /** The number, which is drawn if need be. Call it under the lock. */
  public String nameFollower() throws IOException {
    if (followerId().isEmpty()) {
      Files.writeString(
          folder.resolve(FOLLOWER),
          drawId() + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.SYNC);
    }
    return followerId().orElseThrow();
  }

  static int drawId() {
    return ThreadLocalRandom.current().nextInt(100_000_000, 1_000_000_000);
  }

  /** Those that have their full backup, oldest first. */
  public List<Span> spans() throws IOException {
    return withOrphans(_ -> {}).stream().filter(span -> Files.exists(span.backup())).toList();
  }

  /** The same, and those of which only the changes are left. */
  List<Span> withOrphans(Consumer<String> damage) throws IOException {
    List<Span> spans = new ArrayList<>();
    for (Name name : names()) {
      var span = new Span(folder.resolve(name.stem), name.number, name.cluster);
      if (name.kind.equals("backup")
          || (name.kind.equals("changes")
              && !spans.contains(span)
              && Files.size(name.file) > ChangesFile.HEAD_BYTES)) {
        if (Files.notExists(span.backup())) {
          damage.accept(span.backup() + " is missing");
        }
        requireHeir(spans, span.cluster(), name.file + " is of another cluster");
        spans.add(span);
      }
    }
    return spans;
  }

  /** Throws unless this cluster has every IMSI that the folder has, and at least its bounds. */
  public void admit(String cluster) throws IOException {
    requireHeir(spans(), cluster, folder + " holds the backups of another cluster");
  }

  /** It counts once its full backup has been written. */
  public Span begin(String cluster, Instant now) throws IOException {
    admit(cluster);
    int number = nextNumber();
    var span = new Span(stem(number, now, cluster), number, cluster);
    ChangesFile.empty(span.changes());
    return span;
  }

  /** Removes a span whose full backup has failed. */
  public void abandon(Span span) throws IOException {
    Files.delete(span.changes());
  }

  /** Deletes what no restore to this time or a later one needs. */
  public void prune(Instant oldest) throws IOException {
    int first = 0;
    for (Span span : spans()) {
      if (Files.getLastModifiedTime(span.backup()).toInstant().isBefore(oldest)) {
        first = span.number();
      }
    }
    for (Name name : names()) {
      if (name.number < first) {
        var span = new Span(folder.resolve(name.stem), name.number, name.cluster);
        if (name.kind.equals("backup")) {
          // A crash must not leave changes that seem to have lost their full backup.
          ChangesFile.empty(span.changes());
          Files.deleteIfExists(span.cursor());
        }
        Files.delete(name.file);
      }
    }
  }

  /** The note for a restore into this cluster, which has the form of a ledger. */
  public Ledger newNote(String cluster, Instant now) throws IOException {
    return new Ledger(Path.of(stem(nextNumber(), now, cluster) + ".restore"));
  }

  /** Whether a cluster with this master key was ever restored into. */
  public boolean listsCluster(String masterKeyId) throws IOException {
    return restoresFrom(0).stream().anyMatch(restore -> restore.cluster().equals(masterKeyId));
  }

  List<Restore> restoresFrom(int number) throws IOException {
    return restoresOf(notesFrom(number));
  }

  List<Restore> restoresInto(String cluster) throws IOException {
    return restoresOf(notesFrom(0).stream().filter(note -> note.cluster.equals(cluster)).toList());
  }

  private static List<Restore> restoresOf(List<Name> notes) throws IOException {
    List<Restore> restores = new ArrayList<>();
    for (Name note : notes) {
      restores.addAll(new Ledger(note.file).restores());
    }
    return restores;
  }

  @Override
  public String toString() {
    return folder.toString();
  }

  private void requireHeir(List<Span> before, String cluster, String otherwise) throws IOException {
    if (before.isEmpty()
        || before.getLast().cluster().equals(cluster)
        || hasFilled(cluster, before.getLast().number())) {
      return;
    }
    throw new IOException(
        otherwise
            + ". A folder passes from one cluster to the next only by a restore that has ended");
  }

  /** Whether a restore from this folder into that cluster has ended. */
  public boolean hasFilled(String cluster) throws IOException {
    return hasFilled(cluster, 0);
  }

  private boolean hasFilled(String cluster, int firstNumber) throws IOException {
    for (Name note : notesFrom(firstNumber)) {
      if (note.cluster.equals(cluster)
          && new Ledger(note.file).lines().stream().anyMatch(line -> line.jump() == 0)) {
        return true;
      }
    }
    return false;
  }

  private List<Name> notesFrom(int number) throws IOException {
    return names().stream().filter(at -> at.kind.equals("restore") && at.number >= number).toList();
  }

  private int nextNumber() throws IOException {
    return names().stream().mapToInt(Name::number).max().orElse(0) + 1;
  }

  private Path stem(int number, Instant now, String cluster) {
    return folder.resolve(
        String.format(Locale.ROOT, "%06d-%s-%s", number, TIME.format(now), cluster));
  }

  private List<Name> names() throws IOException {
    List<Name> names = new ArrayList<>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.sorted().toList()) {
        Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
        if (name.matches()) {
          int number = Integer.parseInt(name.group(2));
          names.add(new Name(file, name.group(1), number, name.group(3), name.group(4)));
        }
      }
    }
    return names;
  }
}
