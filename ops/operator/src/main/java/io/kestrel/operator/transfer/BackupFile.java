package io.kestrel.operator.transfer;

import io.kestrel.backup.BackupKeys;
import io.kestrel.backup.BackupReader;
import io.kestrel.backup.LastRows;
import io.kestrel.config.Secrets;
import io.kestrel.operator.TerminalProgress;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.util.Iterator;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** A backup that has been read to its end, and so is known to be sound. */
final class BackupFile {
  /** Gets one entry for each IMSI. */
  interface Reading<T> {
    T read(Stream<BackupReader.Entry> entries) throws IOException;
  }

  private interface Pass<T> {
    T over(BackupReader reader) throws IOException;
  }

  private final Path file;
  private final PrivateKey key;
  private final LastRows lastRows = new LastRows();
  private final Set<String> lackedProfiles = new TreeSet<>();
  private final BackupReader facts;
  private long highestSeq;
  private long subscribers;
  private long deleted;

  BackupFile(Path file, Path keyFile) throws IOException {
    this.file = file;
    key = BackupKeys.parsePrivate(keyFile, Secrets.read(keyFile));
    facts =
        pass(
            "Verify",
            reader -> {
              reader.forEachRemaining(
                  row -> lastRows.add(row.subscriber().imsi(), row.rewritten()));
              return reader;
            });
    read(
        "Count",
        entries -> {
          entries.forEach(this::count);
          return entries;
        });
    profiles().forEach(profile -> lackedProfiles.remove(profile.name()));
  }

  /** All that it holds beside the subscribers. */
  BackupReader facts() {
    return facts;
  }

  /** Named by rows, but not held, since they came and went while the backup ran. */
  Set<String> lackedProfiles() {
    return lackedProfiles;
  }

  long highestSeq() {
    return highestSeq;
  }

  long subscribers() {
    return subscribers;
  }

  long deleted() {
    return deleted;
  }

  <T> T read(String task, Reading<T> reading) throws IOException {
    LongPredicate counts = lastRows.filter();
    return pass(
        task,
        reader -> reading.read(stream(reader).filter(row -> counts.test(row.subscriber().imsi()))));
  }

  static <T> Stream<T> stream(Iterator<T> items) {
    return Stream.generate(() -> items).takeWhile(Iterator::hasNext).map(Iterator::next);
  }

  private void count(BackupReader.Entry entry) {
    highestSeq = Math.max(highestSeq, entry.subscriber().seq());
    if (entry.deleted()) {
      deleted++;
    } else {
      subscribers++;
      lackedProfiles.add(entry.subscriber().profile());
    }
  }

  private <T> T pass(String task, Pass<T> pass) throws IOException {
    try (TerminalProgress progress = TerminalProgress.ofBytes(task, Files.size(file));
        InputStream in = Files.newInputStream(file)) {
      return pass.over(new BackupReader(progress.watch(in), key));
    }
  }

  private Stream<Item> profiles() {
    return facts.items().stream().filter(Profile.class::isInstance);
  }

  @Override
  public String toString() {
    return "Backup %s, taken %s: %,d subscribers, %,d deleted ones, %d profiles."
        .formatted(facts.id(), facts.taken(), subscribers, deleted, profiles().count());
  }
}
