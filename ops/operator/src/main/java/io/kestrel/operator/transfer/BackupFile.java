package io.kestrel.operator.transfer;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.api.ApiException;
import io.kestrel.backup.Archive;
import io.kestrel.backup.BackupKeys;
import io.kestrel.backup.BackupReader;
import io.kestrel.backup.Baselines;
import io.kestrel.backup.Choice;
import io.kestrel.backup.HighestSeqs;
import io.kestrel.backup.LastRows;
import io.kestrel.backup.PrivateKeys;
import io.kestrel.backup.RestoreRule.Restore;
import io.kestrel.backup.Source;
import io.kestrel.backup.Whereabouts;
import io.kestrel.config.Secrets;
import io.kestrel.operator.TerminalProgress;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Plan;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Surcharge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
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

  /** Where each phone was, and what the backup held beside the subscribers. */
  record End(Long2ObjectHashMap<Whereabouts> registrations, BackupReader facts) {}

  /** A source that has been read, and the baselines at its two ends. */
  private record Verified(BackupReader reader, Baselines first, Baselines last) {}

  private static final class DamagedBackup extends IOException {
    private static final long serialVersionUID = 1;

    private final transient @Nullable Path file;

    DamagedBackup(@Nullable Path file, IOException cause) {
      super(file + ": " + cause.getMessage(), cause);
      this.file = file;
    }
  }

  private final PrivateKeys keys;
  private final @Nullable Choice choice;
  private final Source data;
  private final LongPredicate wanted;
  private final LastRows lastRows = new LastRows();
  private final RestoredSeqs seqs = new RestoredSeqs();
  private final Set<String> lackedProfiles = new TreeSet<>();
  private final Set<Plan> plans = new HashSet<>();
  private final Map<Long, Subscriber> swapping = new TreeMap<>();
  private final Set<Long> sharedTotals = new HashSet<>();
  private final Map<String, Surcharge> noted = new HashMap<>();
  private final Set<Integer> ledgers = new TreeSet<>();
  private final BackupReader facts;
  private final Verified verified;
  private boolean keepsMarks;
  private boolean sparesWithheld;
  private long highestSeq;

  private long subscribers;
  private long deleted;

  /** Everything as it was last, for an export: its cluster knows the bounds if they come back. */
  static BackupFile of(Path path, List<Path> keyFiles) throws IOException {
    BackupFile backup = of(path, keyFiles, null, _ -> true, REFUSE_DAMAGE);
    backup.keepsMarks = true;
    return backup;
  }

  /** {@code damage} hears of each fault in a folder once, and may throw or accept it. */
  static BackupFile of(
      Path path,
      List<Path> keyFiles,
      @Nullable Instant until,
      LongPredicate wanted,
      Consumer<String> damage)
      throws IOException {
    Set<String> told = new HashSet<>();
    Consumer<String> once =
        fault -> {
          if (told.add(fault)) {
            damage.accept(fault);
          }
        };
    for (Set<Path> unsound = new HashSet<>(); ; ) {
      try {
        return new BackupFile(path, keyFiles, until, wanted, unsound, once);
      } catch (DamagedBackup e) {
        if (!Files.isDirectory(path) || e.file == null || !unsound.add(e.file)) {
          throw e;
        }
        once.accept(String.valueOf(e.getMessage()));
      }
    }
  }

  private BackupFile(
      Path path,
      List<Path> keyFiles,
      @Nullable Instant until,
      LongPredicate wanted,
      Set<Path> unsound,
      Consumer<String> damage)
      throws IOException {
    List<PrivateKey> parsed = new ArrayList<>();
    for (Path file : keyFiles) {
      parsed.add(BackupKeys.parsePrivate(file, Secrets.read(file)));
    }
    keys = new PrivateKeys(parsed);
    this.wanted = wanted;
    choice =
        Files.isDirectory(path) ? Choice.of(new Archive(path), keys, until, unsound, damage) : null;
    data = choice == null ? Source.ofFile(path) : choice.data();
    if (choice != null) {
      choice.inPlace().forEach(note -> noted.put(note.backupId(), note.surcharge()));
    }
    verified =
        verify(data, null, (row, _) -> lastRows.add(row.subscriber().imsi(), row.rewritten()));
    facts = verified.reader;
    seqs.addEnd(verified.last, facts.surcharge(), true);
    // Pieces state their baselines only when those change.
    Map<Path, Baselines> reached = new HashMap<>(Map.of(data.changes(), verified.last));
    for (Source rest : choice == null ? List.<Source>of() : choice.bounds()) {
      Verified read =
          verify(
              rest,
              rest.backup() == null ? reached.getOrDefault(rest.changes(), verified.first) : null,
              (row, at) -> seqs.highest.add(row.subscriber().imsi(), at.netSeq(row.subscriber())));
      reached.put(rest.changes(), read.last);
      seqs.addEnd(read.last, read.reader.surcharge(), reached.size() == 1);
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

  /** Those of the wanted IMSIs that it has as they were earlier, or not at all. */
  List<String> withheld() {
    return facts.withheld().stream().filter(wanted::test).map(Digits::unpack).toList();
  }

  /** One that has only its SEQ here gets no tombstone, which would delete it from a cluster. */
  void spareWithheld() throws IOException {
    if (withheld().isEmpty()) {
      return;
    }
    sparesWithheld = true;
    subscribers = 0;
    deleted = 0;
    forEach("Count", this::count);
  }

  /** The ids of the ledgers that its clusters knew. */
  Set<Integer> ledgers() {
    return ledgers;
  }

  Surcharge surcharge() {
    return seqs.surcharge();
  }

  /** Its name in a note. In format 4 that says where the folder ended, for later readers. */
  String id() {
    return choice == null || choice.endLabel().isEmpty() || facts.firstBaselines() != null
        ? facts.id()
        : choice.endLabel();
  }

  /**
   * How far a partition's total may have been below the highest, which is all that format 4 states.
   * Each had at least that of any earlier restore into its cluster.
   */
  long doubtfulSeqs(List<Restore> ofItsCluster) {
    var reached = new TreeSet<>(List.of(0L));
    ofItsCluster.forEach(restore -> reached.add(restore.surcharge().totalSeqs()));
    return sharedTotals.stream()
        .mapToLong(total -> total - requireNonNullElse(reached.floor(total), 0L))
        .max()
        .orElse(0);
  }

  /** What its cluster was about to raise the surcharge to. */
  List<Surcharge> announced() {
    return seqs.announced();
  }

  /** The SEQ to write for one of its rows into a cluster that has these surcharges. */
  long seqToWrite(Subscriber row, Baselines cluster) {
    return seqs.toWrite(row, cluster);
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

  /** The old SIMs of the swaps that were under way. */
  Collection<Subscriber> swapping() {
    return swapping.values();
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
                        .<BackupReader.Entry>mapMulti((row, next) -> {
                          long imsi = row.subscriber().imsi();
                          Baselines at = requireNonNullElse(reader.baselines(), verified.first);
                          long netSeq = at.netSeq(row.subscriber());
                          if (counts.test(imsi)) {
                            long lifted = seqs.highest.take(imsi, netSeq) + liftSince(at, imsi);
                            next.accept(entry(row.subscriber(), lifted, row.deleted()));
                          } else {
                            seqs.highest.add(imsi, netSeq);
                          }
                        }),
                    Stream.of(seqs.highest)
                        .flatMap(HighestSeqs::untaken)
                        .filter(row -> !sparesWithheld || !facts.withheld().contains(row.imsi()))
                        .map(row -> entry(row, row.seq() + liftSeqs(), true)))));
  }

  void forEach(String task, Consumer<BackupReader.Entry> action) throws IOException {
    read(
        task,
        entries -> {
          entries.forEach(action);
          return entries;
        });
  }

  /** How things stood with the peers at a folder's end, whichever time its data is of. */
  End end() throws IOException {
    var mmes = new Long2ObjectHashMap<Whereabouts>();
    Map<Whereabouts, Whereabouts> shared = new HashMap<>();
    if (choice == null) {
      return new End(mmes, facts);
    }
    return pass(
        choice.latest(),
        "Locate",
        (imsi, mme) -> {
          if (mme == null) {
            mmes.remove(imsi);
          } else {
            mmes.put(imsi, shared.computeIfAbsent(mme, _ -> mme));
          }
        },
        reader -> {
          reader.forEachRemaining(_ -> {});
          return new End(mmes, reader);
        });
  }

  boolean isOfEarlierTime() {
    return choice != null && !choice.latest().equals(data);
  }

  /** Every reading up to a folder's end, if its data is of an earlier time. */
  void forEachLatest(Consumer<BackupReader.Entry> action) throws IOException {
    if (choice != null && isOfEarlierTime()) {
      verify(choice.latest(), verified.first, (row, _) -> action.accept(row));
    }
  }

  static <T> Stream<T> stream(Iterator<T> items) {
    return Stream.generate(() -> items).takeWhile(Iterator::hasNext).map(Iterator::next);
  }

  private BackupReader.Entry entry(Subscriber row, long netSeq, boolean isDeleted) {
    return new BackupReader.Entry(row.withSeq(seqs.boundOf(row.imsi(), netSeq)), isDeleted, false);
  }

  private long liftSeqs() {
    return choice == null ? 0 : choice.liftSeqs();
  }

  /**
   * An export rises only with the row's own partition, and by whole steps of the cluster's mark.
   */
  private long liftSince(Baselines reading, long imsi) {
    long boundSeq = reading.of(imsi).boundSeq();
    if (!keepsMarks || boundSeq == 0) {
      return liftSeqs();
    }
    long steps = (verified.last.of(imsi).boundSeq() - boundSeq) / Baselines.MARK_SEQS;
    // What raised both the bound and the total comes back with the total.
    long inTotal = verified.last.totalSeqs(imsi) - reading.totalSeqs(imsi);
    return steps * Baselines.MARK_SEQS - inTotal;
  }

  private Stream<BackupReader.Entry> wantedOf(BackupReader reader) {
    return stream(reader).filter(row -> wanted.test(row.subscriber().imsi()));
  }

  /** {@code before} holds for its first rows, unless it has a full backup. */
  private Verified verify(
      Source source, @Nullable Baselines before, BiConsumer<BackupReader.Entry, Baselines> rows)
      throws IOException {
    try {
      Baselines first = before == null ? source.firstBaselines(keys) : before;
      return pass(
          source,
          "Verify",
          (_, _) -> {},
          reader -> {
            reader.onUnread(row -> {
              if (wanted.test(row.imsi())) {
                seqs.highest.add(
                    row.imsi(), requireNonNullElse(reader.baselines(), first).netSeq(row));
              }
            });
            wantedOf(reader)
                .forEach(row -> rows.accept(row, requireNonNullElse(reader.baselines(), first)));
            ledgers.addAll(reader.ledgers());
            Baselines last = requireNonNullElse(reader.baselines(), first);
            if (before == null && !first.equals(reader.firstBaselines())) {
              sharedTotals.add(first.highest().totalSeqs());
            }
            return new Verified(
                reader, first.atMost(requireNonNullElse(reader.firstBaselines(), first)), last);
          });
    } catch (UncheckedIOException e) {
      throw new DamagedBackup(source.backup(), Objects.requireNonNull(e.getCause()));
    } catch (FileSystemException e) {
      throw e;
    } catch (IOException e) {
      throw new DamagedBackup(source.backup(), e);
    }
  }

  private void count(BackupReader.Entry entry) {
    highestSeq = Math.max(highestSeq, entry.subscriber().seq());
    if (entry.deleted()) {
      deleted++;
    } else {
      subscribers++;
      plans.add(entry.subscriber().plan());
      if (entry.subscriber().status() == SimStatus.SWAPPING) {
        swapping.put(entry.subscriber().imsi(), entry.subscriber());
      }
    }
  }

  private <T> T pass(
      Source source, String task, BackupReader.Registrations registrations, Source.Pass<T> pass)
      throws IOException {
    try (TerminalProgress progress = TerminalProgress.ofBytes(task, source.bytes())) {
      return source.read(
          keys,
          progress::watch,
          registrations,
          reader -> {
            reader.assume(noted);
            return pass.over(reader);
          });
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
