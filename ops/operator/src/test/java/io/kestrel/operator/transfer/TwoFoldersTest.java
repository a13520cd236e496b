package io.kestrel.operator.transfer;

import static io.kestrel.backup.RestoreRule.STEP;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.backup.Archive;
import io.kestrel.backup.Baselines;
import io.kestrel.backup.Ledger;
import io.kestrel.backup.RestoreRule.Restore;
import io.kestrel.backup.Span;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Surcharge;
import io.kestrel.protocol.Topology;
import io.kestrel.state.PartitionState;
import io.kestrel.state.entry.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Real partitions and real files, with two followers that stop at any time. Restores of each kind
 * come from either folder, are killed at any step, and are followed by repeated writes.
 */
class TwoFoldersTest extends WrittenFolder {
  private static final Topology TOPOLOGY = new Topology(2, List.of());
  private static final int CARDS = 8;

  private final List<PlayedPartition> partitions = new ArrayList<>();
  private final Folder[] folders = new Folder[2];

  /** By IMSI, the highest SEQ that any cluster has issued, and that a lost one has. */
  private final Map<Long, Long> issued = new HashMap<>();

  private final Map<Long, Long> lost = new HashMap<>();
  private final Map<Long, Long> leastEndedSeqs = new HashMap<>();
  private final Set<Long> added = new HashSet<>();
  private Random random;
  private String cluster;
  private int second;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noSqnRepeatsAndOnlyAFarCardIsHeld(int seed) throws IOException {
    random = new Random(seed);
    found();
    LongStream.rangeClosed(1, CARDS / 2).forEach(this::add);
    folders[0] = new Folder();
    folders[1] = new Folder();
    for (int step = 0; step < 30; step++) {
      int which = random.nextInt(2);
      Folder one = folders[which];
      long imsi = random.nextInt(1, CARDS + 1);
      switch (random.nextInt(12)) {
        case 0 -> add(imsi);
        case 1 -> resynchroniseFar(imsi);
        case 2 -> waive(partitionOf(imsi));
        case 3 -> callAll(new Maintenance.EndSurcharge(0));
        case 4 -> one.takeFullBackup();
        case 5, 6 -> one.follow();
        case 7 -> load(one.readAnyTime(), card -> card == imsi);
        case 8, 9, 10 -> restore(one, folders[1 - which], random.nextInt(-2, 2 * CARDS));
        default -> {
          found();
          restore(one, null, CARDS);
          one.passToThisCluster();
          folders[1 - which] = new Folder();
        }
      }
      List.copyOf(added).forEach(this::add);
      added.forEach(this::serve);
    }
  }

  @AfterEach
  void close() {
    partitions.forEach(PlayedPartition::close);
    partitions.clear();
  }

  private void found() {
    close();
    lost.putAll(issued);
    cluster = "%08x".formatted(++second);
    partitions.addAll(List.of(new PlayedPartition(), new PlayedPartition()));
  }

  /** Always the same write. It truly raises a card if an ended surcharge is back in force. */
  private void add(long imsi) {
    long endedSeqs = partitionOf(imsi).state.epochs.surcharge().endedSeqs();
    if (imsi % 2 == 1 && endedSeqs < leastEndedSeqs.getOrDefault(imsi, 0L)) {
      List.of(folders).forEach(one -> one.far.add(imsi));
    }
    leastEndedSeqs.merge(imsi, endedSeqs, Math::min);
    added.add(imsi);
    put(imsi, imsi % 2 * 1_000_000_000);
  }

  private void put(long imsi, long seq) {
    assertThat(partitionOf(imsi).call(new Provision.Put(row(imsi, seq, false), versionOf(imsi))))
        .isInstanceOf(Answer.Stored.class);
  }

  /** The raise of a card that a folder lacks is no more in it than the card is. */
  private void resynchroniseFar(long imsi) {
    if (added.contains(imsi)) {
      partitionOf(imsi).apply(new Command.RaiseOffset(imsi, boundOf(imsi) + 5 * STEP));
      List.of(folders).forEach(one -> one.far.add(imsi));
    }
  }

  /** A jump allows for one waiver that the folder has missed. */
  private void waive(PlayedPartition partition) {
    if (!folders[0].hasMissedAWaiver && !folders[1].hasMissedAWaiver) {
      partition.apply(new Command.CoverWaiver(++second));
      for (Folder one : folders) {
        one.hasMissedAWaiver = true;
        one.span = null;
      }
    }
  }

  private void serve(long imsi) {
    PartitionState state = partitionOf(imsi).state;
    if (state.subscribers.coverage.isFar(state.subscribers.find(imsi))) {
      assertThat(folders).as("why %d is held", imsi).anyMatch(one -> one.far.contains(imsi));
    } else {
      long seq = offsetOf(imsi) - state.epochs.offsetFor(0);
      assertThat(seq).as("the SEQ of %d", imsi).isGreaterThan(lost.getOrDefault(imsi, 0L));
      issued.put(imsi, seq + state.epochs.windowSeqs());
    }
  }

  /** It is killed after the row of that IMSI, or with a negative one before it raises anything. */
  private void restore(Folder from, Folder other, long lastImsi) throws IOException {
    Folder running = random.nextInt(3) == 0 ? null : other;
    announce(Surcharge.NONE, from, running);
    if (!callAll(new Maintenance.RaiseSurcharge(0, Surcharge.NONE, true))) {
      assertThat(running).as("a follower that holds the restore up").isNotSameAs(other);
      return;
    }
    BackupFile backup = from.readAnyTime();
    List<Surcharge> before =
        present().partitions().stream().map(Baselines.Baseline::surcharge).toList();
    Restore restore =
        new RestorePlan(backup, List.of(), cluster, other == null ? List.of() : before)
            .at(NOON.plusSeconds(++second), 0);
    Ledger note = archive.newNote(cluster, restore.time());
    note.append(restore, cluster);
    announce(restore.surcharge(), from, running);
    if (lastImsi >= 0) {
      assertThat(callAll(new Maintenance.RaiseSurcharge(0, restore.surcharge(), true))).isTrue();
      load(backup, imsi -> imsi <= lastImsi);
    }
    if (lastImsi >= CARDS) {
      note.appendEnd(restore, cluster);
    }
  }

  private void announce(Surcharge least, Folder noted, Folder running) throws IOException {
    callAll(new Maintenance.AnnounceSurcharge(0, least, noted.id));
    if (running != null) {
      running.follow();
    }
  }

  private void load(BackupFile backup, LongPredicate wanted) throws IOException {
    backup.forEach(
        "Restore",
        entry -> {
          long imsi = entry.subscriber().imsi();
          long seq = backup.seqToWrite(entry.subscriber(), present());
          if (wanted.test(imsi) && entry.deleted()) {
            partitionOf(imsi).call(new Provision.Delete(imsi, versionOf(imsi), seq));
          } else if (wanted.test(imsi)) {
            put(imsi, seq);
          }
        });
  }

  private boolean callAll(Request.Change change) {
    return partitions.stream()
        .map(one -> one.call(change))
        .toList()
        .equals(List.of(Answer.DONE, Answer.DONE));
  }

  private Baselines present() {
    return new Baselines(
        partitions.stream()
            .map(one -> one.state)
            .map(state ->
                new Baselines.Baseline(
                    state.epochs.surcharge(),
                    state.epochs.boundFor(0),
                    state.subscribers.coverage.announced()))
            .toList());
  }

  private PlayedPartition partitionOf(long imsi) {
    return partitions.get(TOPOLOGY.partitionOf(imsi));
  }

  private int versionOf(long imsi) {
    var table = partitionOf(imsi).state.subscribers;
    return table.version(table.findOrAdd(imsi));
  }

  private long offsetOf(long imsi) {
    var table = partitionOf(imsi).state.subscribers;
    return table.offset(table.findOrAdd(imsi));
  }

  private long boundOf(long imsi) {
    return partitionOf(imsi).state.epochs.boundFor(offsetOf(imsi));
  }

  /** Its follower runs only during a call. */
  private final class Folder {
    final int id = ++second;
    final Path path = Files.createDirectory(folder.resolve("folder" + id));
    final List<Instant> times = new ArrayList<>();
    final Map<Long, Long> savedOffsets = new HashMap<>();
    final Set<Long> far = new HashSet<>();
    boolean hasMissedAWaiver;

    /** Null once the cluster has another history. */
    Span span;

    Folder() throws IOException {
      follow();
    }

    void follow() throws IOException {
      archive = new Archive(path);
      baselines = present();
      if (span == null) {
        savedOffsets.clear();
        span = full(cluster, ++second, changedRows());
      }
      piece(span, ++second, true, 0, changedRows());
      times.add(NOON.plusSeconds(second));
      hasMissedAWaiver = false;
      far.clear();
      report();
    }

    void takeFullBackup() throws IOException {
      follow();
      markContinued(span);
      span = null;
      follow();
    }

    void passToThisCluster() {
      span = null;
      report();
    }

    BackupFile readAnyTime() throws IOException {
      archive = new Archive(path);
      Instant until = random.nextBoolean() ? null : times.get(random.nextInt(times.size()));
      return BackupFile.of(path, keyFiles, until, _ -> true, damage);
    }

    private void report() {
      partitions.forEach(
          one -> one.call(new Maintenance.Cover(0, id, new FeedPosition(1, one.index))));
    }

    private Subscriber[] changedRows() {
      List<Subscriber> rows = new ArrayList<>();
      for (long imsi : added) {
        Long saved = savedOffsets.put(imsi, offsetOf(imsi));
        if (boundOf(imsi) > 0 && (saved == null || saved != offsetOf(imsi))) {
          rows.add(row(imsi, boundOf(imsi), false));
        }
      }
      return rows.toArray(Subscriber[]::new);
    }
  }
}
