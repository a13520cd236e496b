package io.kestrel.state.eps;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Selection;
import io.kestrel.state.Digest;
import io.kestrel.state.Logged;
import io.kestrel.state.PartitionMachine;
import io.kestrel.state.PartitionState;
import io.kestrel.state.Snapshots;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.EntryTimes;
import io.kestrel.state.entry.Sums;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.table.Catalogue;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.table.SubscriberTable.Flag;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A replica that keeps coming back from a snapshot agrees with one that applied every entry. */
class ReplicaAgreementTest {
  private static final int SEEDS = 150;
  private static final int ENTRIES = 600;

  private final Set<Class<?>> tried = new HashSet<>();

  @Test
  void bothGiveTheSameAnswersAndHoldTheSameState() {
    IntStream.range(0, SEEDS).forEach(seed -> applyToBoth(seed, Level.LATEST));
    assertThat(kindsOf(Request.Change.class))
        .as("RandomCommands makes every kind of change")
        .isSubsetOf(tried);
  }

  @Test
  void soTheyDoUntilAnUpgradeIsFinalized() {
    IntStream.range(0, SEEDS).forEach(seed -> applyToBoth(seed, Level.V7));
  }

  private void applyToBoth(int seed, Level highest) {
    var random = new SplittableRandom(seed);
    PartitionMachine steady = Logged.newMachine();
    PartitionMachine rebuilt = Logged.newMachine();
    var commands = new RandomCommands(random, steady.state());
    if (seed % 3 == 0) {
      commands.dwellOnIms();
    }
    for (long index = 1; index <= ENTRIES; index++) {
      if (random.nextInt(20) == 0) {
        Snapshots.copy(random.nextBoolean() ? steady : rebuilt, rebuilt);
      }
      Command command = commands.next();
      while (command instanceof Command.Call(_, Request.Change change)
          && !highest.atLeast(change.level())) {
        command = commands.next();
      }
      if (command instanceof Command.Call call) {
        tried.add(call.request().getClass());
      }
      byte[] entry = entry(random, index, command, highest);
      assertThat(apply(rebuilt, index, entry))
          .as("seed %d, entry %d: %s", seed, index, command)
          .isEqualTo(apply(steady, index, entry));
      assertCountsFollowTheRows(steady.state().subscribers);
      assertCountsFollowTheRows(rebuilt.state().subscribers);
      if (index % 10 == 0 && steady.state().level().atLeast(Level.V9)) {
        assertThat(sumsOf(rebuilt).kindsUnlike(sumsOf(steady)))
            .as("the chunks that would raise a false alarm, in seed %d at entry %d", seed, index)
            .isEmpty();
      }
    }
    steady.close();
    rebuilt.close();
  }

  private static void assertCountsFollowTheRows(SubscriberTable table) {
    int[] attached =
        IntStream.range(0, table.size())
            .filter(row -> table.has(row, Flag.PROVISIONED))
            .filter(row -> table.mme(row) != Catalogue.NONE && !table.has(row, Flag.PURGED))
            .toArray();
    assertThat(table.attached()).isEqualTo(attached.length);
    assertThat(table.roaming())
        .isEqualTo(Arrays.stream(attached).filter(row -> table.has(row, Flag.ROAMING)).count());
  }

  private static Sums sumsOf(PartitionMachine machine) {
    var digest = new Digest(machine.state());
    while (digest.step()) {}
    return digest.sums();
  }

  private static byte[] entry(SplittableRandom random, long index, Command command, Level highest) {
    // Once a partition has the level, a proposer may still lag.
    boolean lags = index <= ENTRIES / 3 || random.nextInt(8) == 0;
    boolean isNew =
        (command instanceof Command.Call(_, Request.Change change) && change.level() != Level.V6)
            || command instanceof Command.CoverWaiver
            || command instanceof Command.Disown
            || command instanceof Command.Bury
            || command instanceof Command.Call(int _, Maintenance.EndDoubt _);
    Level level = lags && !isNew ? Level.V6 : highest;
    byte[] entry = Logged.proposal(command, level);
    long arrival = Math.max(0, index - 1 - (random.nextBoolean() ? 0 : random.nextInt(10)));
    new EntryTimes(
            arrival,
            random.nextBoolean(),
            Math.max(0, index - 60),
            Math.max(0, index - 30),
            Math.max(0, index - (command instanceof Command.Bury ? 2 : 120)),
            random.nextInt(1, 8))
        .writeInto(entry, 0);
    return entry;
  }

  /** Returns the answer, and all that can be seen of the state after it. */
  private static List<Object> apply(PartitionMachine machine, long index, byte[] entry) {
    Object answer = hex(machine.apply(index, new Decoder(entry)));
    PartitionState state = machine.state();
    var scan = new Provision.Scan(0, 0, Provision.Scan.MAX_ROWS, false, true);
    var listing = new Provision.Scan(0, 0, Provision.Scan.MAX_ROWS, false, false);
    List<Owed> notices =
        state.notices.saved.all().toList().stream()
            .sorted(Comparator.comparingLong(Owed::id))
            .toList();
    return List.of(
        answer,
        hex(state.eps.records.scan(scan, state.subscribers::walks)),
        hex(state.eps.records.scan(listing, state.subscribers::walks)),
        state.eps.records.items(Selection.EVERYTHING.withUse(), state.level()),
        state.eps.records.mmes(),
        RandomCommands.NUMBERS.stream().map(state.numbers::find).toList(),
        notices,
        notices.stream().flatMap(each -> messageFor(state, each)).toList(),
        state.notices.saved.copies(),
        Set.copyOf(state.notices.saved.alerts().toList()),
        state.eps.messageWaiting.awaitedNumbers.all(),
        fieldsOf(state.epochs),
        state.notices.lastId,
        state.numbers.doubt(),
        state.tokens(),
        IntStream.range(0, state.subscribers.size())
            .mapToObj(row ->
                state.ims.queries.registration(row) + " " + state.ims.assignments.lastSeq(row))
            .toList(),
        state.level(),
        IntStream.range(0, state.subscribers.size())
            .mapToObj(state.subscribers.lastWrites::index)
            .toList(),
        List.of(
            state.provisioned(),
            state.drainedSites(),
            state.movingSite(),
            state.eps.nodes.isSweeping(),
            state.ims.scscfNotices.isSweeping()));
  }

  /** A debt whose message cannot be made would stop each node that tried to send it. */
  private static Stream<String> messageFor(PartitionState state, Owed notice) {
    return state.notices.table.isOwed(state.notices.find(notice.imsi(), notice.id()))
        ? Stream.of(hex(state.notice(notice)))
        : Stream.empty();
  }

  /** Not by what a snapshot writes, which may leave a field out. */
  private static List<String> fieldsOf(Object owner) {
    List<String> values = new ArrayList<>();
    for (Field field : owner.getClass().getDeclaredFields()) {
      field.setAccessible(true);
      try {
        values.add(field.getName() + Arrays.deepToString(new Object[] {field.get(owner)}));
      } catch (IllegalAccessException e) {
        throw new LinkageError(e.getMessage(), e);
      }
    }
    return values;
  }

  private static String hex(Encodable value) {
    return HexFormat.of().formatHex(Encoder.bytesOf(value));
  }

  private static Stream<Class<?>> kindsOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(ReplicaAgreementTest::kindsOf)
        : Stream.of(type);
  }
}
