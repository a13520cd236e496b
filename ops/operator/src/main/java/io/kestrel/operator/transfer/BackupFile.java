package io.kestrel.operator.transfer;

import io.kestrel.backup.BackupKeys;
import io.kestrel.backup.BackupReader;
import io.kestrel.config.Secrets;
import io.kestrel.operator.TerminalProgress;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Surcharge;
import io.kestrel.protocol.Uncancelled;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A backup that has been read to its end, and so is known to be sound.
 *
 * @param lackedProfiles named by rows, but not held: earlier releases missed one that came and went
 */
record BackupFile(
    Path file,
    PrivateKey key,
    String id,
    Instant taken,
    List<Item> items,
    Set<String> lackedProfiles,
    List<Host> mmes,
    List<Uncancelled> uncancelled,
    Surcharge surcharge,
    long highestSeq,
    long subscribers,
    long deleted) {
  interface Reading<T> {
    T read(BackupReader reader) throws IOException;
  }

  static BackupFile verify(Path file, Path keyFile) throws IOException {
    PrivateKey key = BackupKeys.parsePrivate(keyFile, Secrets.read(keyFile));
    return read(
        file,
        key,
        "Verify",
        reader -> {
          long entries = 0;
          long deleted = 0;
          long highestSeq = 0;
          Set<String> lacked = new TreeSet<>();
          for (; reader.hasNext(); entries++) {
            BackupReader.Entry entry = reader.next();
            highestSeq = Math.max(highestSeq, entry.subscriber().seq());
            if (entry.deleted()) {
              deleted++;
            } else {
              lacked.add(entry.subscriber().profile());
            }
          }
          profilesAmong(reader.items()).forEach(profile -> lacked.remove(profile.name()));
          return new BackupFile(
              file,
              key,
              reader.id(),
              reader.taken(),
              reader.items(),
              lacked,
              reader.mmes(),
              reader.uncancelled(),
              reader.surcharge(),
              highestSeq,
              entries - deleted,
              deleted);
        });
  }

  <T> T read(String task, Reading<T> reading) throws IOException {
    return read(file, key, task, reading);
  }

  private static <T> T read(Path file, PrivateKey key, String task, Reading<T> reading)
      throws IOException {
    try (TerminalProgress progress = TerminalProgress.ofBytes(task, Files.size(file));
        InputStream in = Files.newInputStream(file)) {
      return reading.read(new BackupReader(progress.watch(in), key));
    }
  }

  private static Stream<Item> profilesAmong(List<Item> items) {
    return items.stream().filter(Profile.class::isInstance);
  }

  @Override
  public String toString() {
    return "Backup %s, taken %s: %,d subscribers, %,d deleted ones, %d profiles."
        .formatted(id, taken, subscribers, deleted, profilesAmong(items).count());
  }
}
