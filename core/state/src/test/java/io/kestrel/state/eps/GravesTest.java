package io.kestrel.state.eps;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedEvent.Kind;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.FeedRecord;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.state.Logged;
import io.kestrel.state.PartitionMachine;
import io.kestrel.state.PartitionState;
import io.kestrel.state.Snapshots;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.EntryTimes;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.table.SubscriberTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A partition whose tombstones release 0.9.0 buries is compared with one that keeps them. */
class GravesTest {
  private static final long FIRST_IMSI = Digits.pack("001010000001000");

  private PartitionMachine burying = Logged.newMachine();
  private PartitionMachine keeping = Logged.newMachine();
  private Level level = Level.V9;
  private long index;

  /** It fails for any table that goes by rows and is not vacated, once the commands use it. */
  @Test
  void aRowsNextSubscriberInheritsNothing() {
    int reused = 0;
    for (int seed = 0; seed < 400; seed++) {
      burying = Logged.newMachine();
      keeping = Logged.newMachine();
      var commands = new RandomCommands(new SplittableRandom(seed), keeping.state());
      if (seed % 2 == 0) {
        commands.dwellOnIms();
      }
      play(seed, commands, seed % 4 != 1);
      endAll(commands.imsis());
      List<String> before = listing(keeping.state());
      bury(commands.imsis());
      if (seed % 3 == 0) {
        Snapshots.copy(burying, burying);
      }
      assertThat(listing(burying.state())).as("a backup, seed %d", seed).isEqualTo(before);
      commands.imsis().forEach(this::assertAlike);
      // Both have the next four in the same order only if all four rows are free.
      if (burying.state().subscribers.vacant.cardinality() == burying.state().subscribers.size()) {
        commands.turnToOtherImsis();
        reused++;
        play(seed, commands, false);
      }
      burying.close();
      keeping.close();
    }
    assertThat(reused).as("seeds in which other IMSIs got the rows").isGreaterThan(200);
  }

  @Test
  void churnLeavesTheRowsLevel() {
    for (int generation = 0; generation < 20; generation++) {
      List<Long> imsis = new ArrayList<>();
      for (int i = 0; i < 100; i++) {
        imsis.add(FIRST_IMSI + 100L * generation + i);
        put(imsis.getLast(), 0);
      }
      endAll(imsis);
      bury(imsis);
    }
    assertThat(burying.state().subscribers.size()).isEqualTo(100);
    assertThat(listing(burying.state())).hasSize(4000).isEqualTo(listing(keeping.state()));
  }

  @Test
  void anImsiThatReturnsStartsAboveAllThatALaneCanHaveIssued() {
    put(FIRST_IMSI, 1L << 35);
    endAll(List.of(FIRST_IMSI));
    bury(List.of(FIRST_IMSI));
    put(FIRST_IMSI + 1, 0);
    PartitionState state = burying.state();
    long bound = state.epochs.boundFor(state.subscribers.offsetOf(FIRST_IMSI));
    put(FIRST_IMSI, 0);
    assertThat(state.subscribers.find(FIRST_IMSI)).isOne();
    assertThat(state.subscribers.offsetOf(FIRST_IMSI)).isEqualTo(state.epochs.offsetFor(bound));
    assertThat(state.subscribers.offsetOf(FIRST_IMSI + 1)).isOne();
  }

  @Test
  void aTombstoneStaysWhileACopyOfARequestMayCome() {
    put(FIRST_IMSI, 0);
    endAll(List.of(FIRST_IMSI));
    apply(burying, ++index, new Command.Bury(List.of(FIRST_IMSI)), 120);
    assertThat(burying.state().subscribers.graves.size()).isZero();
  }

  @Test
  void aScanMissesNoImsiThatMovesMeanwhile() {
    List<Long> imsis = List.of(FIRST_IMSI, FIRST_IMSI + 1, FIRST_IMSI + 2, FIRST_IMSI + 3);
    imsis.forEach(imsi -> put(imsi, 0));
    var random = new SplittableRandom(1);
    for (int round = 0; round < 200; round++) {
      var seen = new TreeSet<Long>();
      for (int place = 0; place >= 0; ) {
        long imsi = imsis.get(random.nextInt(imsis.size()));
        if (random.nextBoolean()) {
          put(imsi, 0);
        } else {
          endAll(List.of(imsi));
          bury(List.of(imsi));
        }
        Answer.Page page = scan(burying.state(), place, 1);
        page.subscribers().forEach(each -> seen.add(each.subscriber().imsi()));
        page.deleted().forEach(each -> seen.add(each.imsi()));
        place = page.nextRow();
      }
      assertThat(seen).containsExactlyElementsOf(imsis);
    }
  }

  @Test
  void aReaderThatCatchesUpHearsOfABuriedSubscriber() {
    put(FIRST_IMSI, 0);
    long cursor = index;
    endAll(List.of(FIRST_IMSI));
    bury(List.of(FIRST_IMSI));
    for (Feed.Scope scope : Feed.Scope.values()) {
      FeedRecord first = read(burying.state(), scope, cursor);
      assertThat(first.exists() ? first.imsi() : 0).as("%s", scope).isEqualTo(FIRST_IMSI);
    }
  }

  @Test
  void andThatItsRegistrationHasEndedIfItIsAddedAgain() {
    put(FIRST_IMSI, 0);
    long cursor = index;
    endAll(List.of(FIRST_IMSI));
    bury(List.of(FIRST_IMSI));
    put(FIRST_IMSI, 0);
    List<Kind> kinds = new ArrayList<>();
    for (var each = read(burying.state(), Feed.Scope.REGISTRATIONS, cursor);
        each.exists();
        each.advance()) {
      kinds.add(each.kind());
    }
    assertThat(kinds).contains(burying.state().eps.feed.standing(0));
  }

  @Test
  void fromLevel10OnNoRowIsFreedOrGivenAgain() {
    put(FIRST_IMSI, 0);
    put(FIRST_IMSI + 1, 0);
    endAll(List.of(FIRST_IMSI, FIRST_IMSI + 1));
    bury(List.of(FIRST_IMSI));
    level = Level.V10;
    bury(List.of(FIRST_IMSI + 1));
    put(FIRST_IMSI + 2, 0);
    assertThat(burying.state().subscribers.graves.size()).isOne();
    assertThat(burying.state().subscribers.find(FIRST_IMSI + 2)).isEqualTo(2);
  }

  @Test
  void onlyTheFirstLifeAfterAGravePassesTheCeiling() {
    put(FIRST_IMSI, 0);
    endAll(List.of(FIRST_IMSI));
    bury(List.of(FIRST_IMSI));
    level = Level.V10;
    PartitionState state = burying.state();
    long first =
        state.epochs.offsetFor(state.epochs.boundFor(state.subscribers.offsetOf(FIRST_IMSI)));
    for (int life = 0; life < 3; life++) {
      put(FIRST_IMSI, 0);
      assertThat(state.subscribers.offsetOf(FIRST_IMSI))
          .isEqualTo(first + life * state.epochs.windowSeqs());
      endAll(List.of(FIRST_IMSI));
    }
  }

  private FeedRecord read(PartitionState state, Feed.Scope scope, long cursor) {
    var read = new Feed.Read(1, scope, new FeedPosition(FeedPosition.NO_HISTORY, cursor));
    var size = new FeedPage.Size(1 << 16, 100);
    return new FeedRecord(
        new FeedPage(state.eps, read, size, index, 0, place -> scan(state, place, 1))
            .build(1)
            .records());
  }

  private void play(int seed, RandomCommands commands, boolean leavesRowsFree) {
    for (int step = 0; step < 300; step++) {
      Command command = commands.next();
      // An open swap keeps its rows, and so does a range that has gone back.
      if (command instanceof Command.Bury
          || (command instanceof Command.Call(int _, Request.Change change)
              && !level.atLeast(change.level()))
          || (leavesRowsFree && keepsRows(command))) {
        continue;
      }
      both(command);
      // How far a step of a sweep gets depends on the rows.
      while (burying.state().isSweeping() || keeping.state().isSweeping()) {
        both(new Command.Sweep());
      }
      assertThat(observe(burying.state(), commands.imsis()))
          .as("seed %d, entry %d: %s", seed, index, command)
          .isEqualTo(observe(keeping.state(), commands.imsis()));
      if (commands.imsis().stream()
          .anyMatch(
              imsi -> !burying.state().notices.of(imsi).equals(keeping.state().notices.of(imsi)))) {
        return; // So does the order of its notices' ids, by which later commands would go.
      }
    }
  }

  private static boolean keepsRows(Command command) {
    return command instanceof Command.Call(int _, Request.Change change)
        && (change instanceof Provision.Swap
            || change instanceof Maintenance.Release
            || change instanceof Request.RoutedUlr
            || change instanceof Request.RegisteredElsewhere
            || (change instanceof Provision.Put put && put.routedAway())
            || (change instanceof Provision.Delete delete && delete.routedAway()));
  }

  private static List<Object> observe(PartitionState state, List<Long> imsis) {
    List<Object> seen = new ArrayList<>();
    for (long imsi : imsis) {
      seen.add(
          hex(state.get(new Provision.Get(imsi, false, true), state.ims.assignments::nextSeq)));
      state.notices.of(imsi).forEach(owed -> seen.add(owed.toString().replaceFirst("id=\\d+", "")));
    }
    return seen;
  }

  private void assertAlike(long imsi) {
    SubscriberTable ours = burying.state().subscribers;
    SubscriberTable theirs = keeping.state().subscribers;
    assertThat(List.of(ours.offsetOf(imsi), ours.versionOf(imsi), ours.lastWriteIndexOf(imsi)))
        .isEqualTo(
            List.of(theirs.offsetOf(imsi), theirs.versionOf(imsi), theirs.lastWriteIndexOf(imsi)));
  }

  private void put(long imsi, long seq) {
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    var subscriber = new Subscriber(imsi, Digits.NONE, keys, 0, seq, "default", false, List.of());
    call(new Provision.Put(subscriber, keeping.state().eps.records.version(imsi)));
  }

  /** Deletes them, and ends what would keep their tombstones. */
  private void endAll(List<Long> imsis) {
    for (long imsi : imsis) {
      call(new Provision.Delete(imsi, keeping.state().eps.records.version(imsi)));
    }
    call(new Maintenance.EndSuspicion(0));
    call(new Maintenance.EndCover(0, 1));
    call(new Maintenance.EndCover(0, 2));
    PartitionState state = keeping.state();
    var peers = new TreeSet<Long>();
    state.notices.saved.all().toList().stream()
        .map(Owed::target)
        .forEach(peer -> peers.add(peer.key()));
    for (int row = 0; row < state.subscribers.size(); row++) {
      state.eps.messageWaiting.lists.of(row).forEach(centre -> peers.add(centre.host().key()));
    }
    peers.forEach(peer -> call(new Maintenance.Forget(0, peer)));
    for (int step = 0; step < 40 && state.notices.size() > 0; step++) {
      both(new Command.Sweep()); // Live copies end once their entries are quiet.
    }
  }

  private void bury(List<Long> imsis) {
    index++;
    apply(burying, index, new Command.Bury(imsis), 1);
    apply(keeping, index, new Command.Bury(List.of()), 1);
  }

  private void call(Request.Change change) {
    both(new Command.Call(0, change));
  }

  private void both(Command command) {
    index++;
    assertThat(hex(apply(burying, index, command, 120)))
        .isEqualTo(hex(apply(keeping, index, command, 120)));
  }

  private Answer apply(PartitionMachine machine, long at, Command command, int expiry) {
    byte[] entry = Logged.proposal(command, level);
    new EntryTimes(
            at - 1, false, Math.max(0, at - 60), Math.max(0, at - 30), Math.max(0, at - expiry), 7)
        .writeInto(entry, 0);
    return machine.apply(at, new Decoder(entry));
  }

  /** All that a backup gets, in any order. */
  private static List<String> listing(PartitionState state) {
    List<String> lines = new ArrayList<>();
    for (int place = 0; place >= 0; ) {
      Answer.Page page = scan(state, place, 7);
      page.subscribers().forEach(each -> lines.add(hex(each)));
      page.deleted().forEach(each -> lines.add(each.imsi() + " " + each.seq()));
      page.uncancelled()
          .forEach(debt -> debt.imsis().forEach(imsi -> lines.add(imsi + " " + debt.debt())));
      place = page.nextRow();
    }
    lines.sort(Comparator.naturalOrder());
    return lines;
  }

  private static Answer.Page scan(PartitionState state, int place, int rows) {
    return state.eps.records.scan(new Provision.Scan(0, place, rows, false, true), _ -> 0);
  }

  private static String hex(Encodable value) {
    return HexFormat.of().formatHex(Encoder.bytesOf(value));
  }
}
