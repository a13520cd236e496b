package io.kestrel.operator.transfer;

import io.kestrel.api.ApiException;
import io.kestrel.backup.Archive;
import io.kestrel.backup.BackupKeys;
import io.kestrel.backup.BackupReader;
import io.kestrel.backup.Choice;
import io.kestrel.backup.HighestSeqs;
import io.kestrel.backup.LastRows;
import io.kestrel.backup.PrivateKeys;
import io.kestrel.backup.Source;
import io.kestrel.config.Secrets;
import io.kestrel.operator.TerminalProgress;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Plan;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Surcharge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What a backup's file or folder holds. It has been read to its end, and so is known to be sound.
 */
final class BackupFile {
  /** Gets one entry for each IMSI. */
  interface Reading<T> {
    T read(Stream<BackupReader.Entry> entries) throws IOException;
  }

  static final Consumer<String> REFUSE_DAMAGE =
      damage -> {
        throw new ApiException(ApiException.CONFLICT, damage);
      };

  private final PrivateKeys keys;
  private final @Nullable Choice choice;
  private final Source data;
  private final LongPredicate wanted;
  private final LastRows lastRows = new LastRows();
  private final HighestSeqs highestSeqs = new HighestSeqs();
  private final Set<String> lackedProfiles = new TreeSet<>();
  private final Set<Plan> plans = new HashSet<>();
  private final BackupReader facts;
  private Surcharge surcharge;
  private long highestSeq;
  private long subscribers;
  private long deleted;

  /** Everything, as it was last. */
  static BackupFile of(Path path, List<Path> keyFiles) throws IOException {
    return new BackupFile(path, keyFiles, null, _ -> true, REFUSE_DAMAGE);
  }

  BackupFile(
      Path path,
      List<Path> keyFiles,
      @Nullable Instant until,
      LongPredicate wanted,
      Consumer<String> damage)
      throws IOException {
    List<PrivateKey> parsed = new ArrayList<>();
    for (Path file : keyFiles) {
      parsed.add(BackupKeys.parsePrivate(file, Secrets.read(file)));
    }
    keys = new PrivateKeys(parsed);
    this.wanted = wanted;
    choice = Files.isDirectory(path) ? Choice.of(new Archive(path), keys, until, damage) : null;
    data = choice == null ? Source.ofFile(path) : choice.data();
    facts = verify(data, row -> lastRows.add(row.subscriber().imsi(), row.rewritten()));
    surcharge = facts.surcharge();
    for (Source rest : choice == null ? List.<Source>of() : choice.bounds()) {
      surcharge = surcharge.max(verify(rest, row -> highestSeqs.add(row.subscriber())).surcharge());
    }
    forEach("Count", this::count);
    plans.forEach(plan -> lackedProfiles.add(plan.profile()));
    profiles().forEach(profile -> lackedProfiles.remove(profile.name()));
  }

  /** Null for a single file. */
  @Nullable Choice choice() {
    return choice;
  }

  /** What it holds beside the subscribers, the catalogue and the surcharge. */
  BackupReader facts() {
    return facts;
  }

  Surcharge surcharge() {
    return surcharge;
  }

  /** The catalogue is read a moment after the rows, so an item that is gone may still be needed. */
  List<Item> items() {
    Set<Item.Ref> needed = neededItems(Set.of());
    return facts.items().stream()
        .filter(item -> needed.contains(item.ref()) || !facts.deletedItems().contains(item.ref()))
        .toList();
  }

  /** Those that the subscribers name, and what these name in turn, beyond some that exist. */
  Set<Item.Ref> neededItems(Set<Item.Ref> existing) {
    Set<Item.Ref> needed = new HashSet<>();
    plans.forEach(plan -> needed.addAll(plan.references()));
    for (boolean grew = true; grew; ) {
      grew = false;
      for (Item item : facts.items()) {
        grew |=
            needed.contains(item.ref())
                && !existing.contains(item.ref())
                && needed.addAll(item.references());
      }
    }
    needed.removeAll(existing);
    return needed;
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
        data,
        task,
        (_, _) -> {},
        reader ->
            reading.read(
                Stream.concat(
                    wantedOf(reader)
                        .filter(row -> counts.test(row.subscriber().imsi()))
                        .map(row ->
                            entry(
                                row.subscriber(),
                                highestSeqs.take(row.subscriber()),
                                row.deleted())),
                    highestSeqs.untaken().map(row -> entry(row, row.seq(), true)))));
  }

  void forEach(String task, Consumer<BackupReader.Entry> action) throws IOException {
    read(
        task,
        entries -> {
          entries.forEach(action);
          return entries;
        });
  }

  /** Where each phone was at a folder's end, whichever time its data is of. */
  Long2ObjectHashMap<ServingNode> registrations() throws IOException {
    var mmes = new Long2ObjectHashMap<ServingNode>();
    Map<ServingNode, ServingNode> shared = new HashMap<>();
    if (choice != null) {
      pass(
          choice.latest(),
          "Locate",
          (imsi, mme) -> {
            if (mme == null) {
              mmes.remove(imsi);
            } else {
              mmes.put(imsi, shared.computeIfAbsent(mme, _ -> mme));
            }
          },
          reader -> stream(reader).count());
    }
    return mmes;
  }

  static <T> Stream<T> stream(Iterator<T> items) {
    return Stream.generate(() -> items).takeWhile(Iterator::hasNext).map(Iterator::next);
  }

  private BackupReader.Entry entry(Subscriber row, long seq, boolean isDeleted) {
    long liftSeqs = choice == null ? 0 : choice.liftSeqs();
    return new BackupReader.Entry(row.withSeq(seq + liftSeqs), isDeleted, false);
  }

  private Stream<BackupReader.Entry> wantedOf(BackupReader reader) {
    return stream(reader).filter(row -> wanted.test(row.subscriber().imsi()));
  }

  private BackupReader verify(Source source, Consumer<BackupReader.Entry> rows) throws IOException {
    try {
      return pass(
          source,
          "Verify",
          (_, _) -> {},
          reader -> {
            wantedOf(reader).forEach(rows);
            return reader;
          });
    } catch (UncheckedIOException e) {
      throw new IOException(
          source.backup() + ": " + Objects.requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  private void count(BackupReader.Entry entry) {
    highestSeq = Math.max(highestSeq, entry.subscriber().seq());
    if (entry.deleted()) {
      deleted++;
    } else {
      subscribers++;
      plans.add(entry.subscriber().plan());
    }
  }

  private <T> T pass(
      Source source, String task, BackupReader.Registrations registrations, Source.Pass<T> pass)
      throws IOException {
    try (TerminalProgress progress = TerminalProgress.ofBytes(task, source.bytes())) {
      return source.read(keys, progress::watch, registrations, pass);
    }
  }

  private Stream<Item> profiles() {
    return items().stream().filter(Profile.class::isInstance);
  }

  @Override
  public String toString() {
    String what =
        choice == null
            ? "Backup %s, taken %s".formatted(facts.id(), facts.taken())
            : "The folder ends at %s. As of %s".formatted(choice.end(), choice.time());
    return "%s: %,d subscribers, %,d deleted ones, %d profiles."
        .formatted(what, subscribers, deleted, profiles().count());
  }
}
