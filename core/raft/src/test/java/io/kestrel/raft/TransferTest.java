package io.kestrel.raft;

import static io.kestrel.raft.Trio.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.testing.FailsOnlyWith;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A follower that has fallen behind. Site 0 owns, and site 2 follows. */
class TransferTest {
  private Trio trio = new Trio(1);
  private boolean wasOutrun;

  @Test
  void aStateCountsOnlyOnceItIsOnDiskAndTheOwnerWaitsForASlowOne() {
    missChanges(100);
    List<Long> old = List.copyOf(trio.sites[2].values);
    trio.sites[2].checkpointNanos = 10_000 * MS;
    trio.run(9000 * MS);
    assertThat(trio.sites[2].values).isEqualTo(old);
    trio.run(3000 * MS);
    assertThat(trio.sites[2].values).isEqualTo(trio.sites[0].values);
    assertThat(trio.events).containsEntry(Environment.Event.STATE_SENT, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 30_000})
  void onlySmallEntriesAreKeptForAnAbsentFollower(int bytes) {
    trio = new Trio(1, Trio.MINUTE, 16_384);
    trio.paddingBytes = bytes;
    missChanges(100);
    trio.run(3000 * MS);
    assertThat(trio.sites[2].values).isEqualTo(trio.sites[0].values);
    assertThat(trio.events.containsKey(Environment.Event.STATE_SENT)).isEqualTo(bytes > 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void oneStateIsEnoughThoughMoreCommitsMeanwhileThanIsKeptForAnAbsentFollower(int flushMillis) {
    trio = new Trio(1, Trio.MINUTE, 2);
    missChanges(100);
    trio.sites[2].flushNanos = flushMillis * MS;
    for (int i = 0; i < 600; i++) {
      trio.propose(0);
      trio.run(5 * MS);
    }
    trio.run(10_000 * MS);
    assertThat(trio.events).containsEntry(Environment.Event.STATE_SENT, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {920, 2000})
  void oneStateIsEnoughOnALinkThatIsFasterThanTheChanges(int entryBytes) {
    sendALargeStateBesideChanges(1, entryBytes);
    assertThat(trio.events).containsEntry(Environment.Event.STATE_SENT, 1);
    assertThat(trio.sites[2].replica.appliedIndex())
        .isGreaterThan(trio.sites[0].replica.appliedIndex() - trio.pace.windowEntries());
    assertThat(wasOutrun).isFalse();
  }

  @Test
  void onASlowerOneTheOwnerKeepsNoMoreThanTheStateAndSaysSo() {
    sendALargeStateBesideChanges(5, 920);
    assertThat(trio.events.get(Environment.Event.STATE_SENT)).isGreaterThan(1);
    assertThat(trio.sites[0].replica.outrunSites()).isEqualTo(1 << 2);
    trio.run(30_000 * MS);
    assertThat(trio.sites[2].values).isEqualTo(trio.sites[0].values);
    assertThat(trio.sites[0].replica.outrunSites()).isZero();
  }

  /** The state moves at 640 KB a second, for 13 s. Entries come at a multiple of 200 a second. */
  private void sendALargeStateBesideChanges(int multiple, int entryBytes) {
    missChanges(100);
    trio.paddingBytes = entryBytes;
    trio.sites[0].values.addAll(Collections.nCopies(1_000_000, 1L));
    for (int step = 0; step < 5000; step++) {
      for (int i = 0; i < multiple; i++) {
        trio.propose(0);
      }
      trio.run(5 * MS);
      wasOutrun |= trio.sites[0].replica.outrunSites() != 0;
    }
  }

  /** The link's queue is first in, first out, and an acknowledgement comes a round trip later. */
  @ParameterizedTest
  @ValueSource(ints = {20, 60, 200})
  void theEntriesBehindAStateFillALinkAndLeaveItsQueueShort(int entriesAMillisecond) {
    Trio.Site owner = trio.sites[0];
    var pace = new Pace(60 * MS, 50 * MS, 400 * MS, MS, MS, MS, 16_384, 65_536, 0);
    var peers = new Peers(0, 0, owner, new HardState(owner));
    var base = new Base(Position.START, -1, List.of());
    var catchUp = new CatchUp(2, owner, pace);
    catchUp.begin(new SnapshotSender(2, owner, pace, peers, base, owner.snapshot()));
    var carried = new ArrayDeque<>(Collections.nCopies(60, 0L));
    long sentIndex = 0;
    for (int millis = 0; millis < 10_000; millis++) {
      long matchIndex = carried.removeFirst();
      catchUp.onAccepted(matchIndex);
      if (sentIndex < matchIndex + catchUp.windowEntries()) {
        sentIndex = matchIndex + catchUp.windowEntries();
        catchUp.onSent(sentIndex);
      }
      carried.add(Math.min(sentIndex, carried.getLast() + entriesAMillisecond));
      assertThat((sentIndex - carried.getLast()) / entriesAMillisecond).isLessThan(250);
      trio.run(MS);
    }
    assertThat(carried.getLast()).isGreaterThan(9000L * entriesAMillisecond);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/transfer-begins-again-after-a-cut.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the states that were begun]")
  void aTransferGoesOnAfterAShortCut() {
    missChanges(100);
    trio.sites[0].values.addAll(Collections.nCopies(500_000, 1L));
    trio.runUntil(() -> trio.sites[2].chunksTaken > 1000);
    trio.cutOff[2] = true;
    trio.run(100 * MS);
    trio.cutOff[2] = false;
    trio.run(20_000 * MS);
    assertThat(trio.sites[2].values).hasSameSizeAs(trio.sites[0].values);
    assertThat(trio.events.get(Environment.Event.STATE_SENT))
        .as("the states that were begun")
        .isOne();
  }

  @Test
  void aFollowerWhoseDiskHangsHoldsNoTransferOpenAndCatchesUpLater() {
    missChanges(100);
    trio.sites[2].checkpointNanos = 2 * Trio.MINUTE;
    trio.run(1000 * MS);
    trio.disabled[2] = true;
    trio.run(Trio.MINUTE + 1000 * MS);
    assertThat(trio.sites[0].openStates).isZero();
    trio.sites[2].checkpointNanos = MS;
    trio.disabled[2] = false;
    trio.run(Trio.MINUTE);
    assertThat(trio.sites[2].values).isEqualTo(trio.sites[0].values);
  }

  @ParameterizedTest
  @CsvSource({"false, 4000, 5000", "true, 1600, 2000"})
  void onlyAThreadWithTimeToSpareSendsAtFullPace(boolean busy, int leastASecond, int most) {
    missChanges(100);
    trio.sites[0].values.addAll(Collections.nCopies(1_500_000, 1L));
    trio.sites[0].transfers().setBusy(busy);
    trio.runUntil(() -> trio.sites[2].chunksTaken > 0);
    chunksInASecond(); // The window opens.
    assertThat(chunksInASecond()).isBetween(leastASecond, most + most / 20);
  }

  private int chunksInASecond() {
    int before = trio.sites[2].chunksTaken;
    for (int turn = 0; turn < 1000; turn++) {
      trio.run(MS);
      trio.sites[0].transfers().proceed(trio.now());
    }
    return trio.sites[2].chunksTaken - before;
  }

  @Test
  void statesThatWaitForOneDiskLeaveRoomForAnotherNodeOfItsSite() {
    Trio.Site owner = trio.sites[0];
    var transfers = new Transfers(trio.pace);
    var peers = new Peers(0, 0, owner, new HardState(owner));
    trio.cutOff[2] = true;
    for (int i = 0; i < 4; i++) {
      var sender =
          new SnapshotSender(
              2,
              owner,
              trio.pace,
              peers,
              new Base(Position.START, -1, List.of()),
              owner.snapshot());
      transfers.begin(2, sender, trio.now());
      sender.sendNext(new Encoder());
    }
    assertThat(transfers.hasRoomFor(2, owner.host(2))).isFalse();
    assertThat(transfers.hasRoomFor(2, new Endpoint(Endpoint.Role.NODE, 2, 2, 0))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterRecordsAreNotReplayedWithoutTheStateThatCameBefore(boolean crashesAtOnce) {
    missChanges(100);
    trio.runUntil(() -> checkpointAt() >= 0);
    if (crashesAtOnce) {
      trio.restart(2, checkpointAt() + 1, true);
    }
    trio.run(1000 * MS);
    List<byte[]> disk = trio.sites[2].disk;
    byte[] mark = Encoder.bytesOf(new LogRecord.Continues(new Position(0, 0)));
    byte[] firstOfLog =
        disk.stream()
            .skip(checkpointAt() + 1)
            .filter(record -> !(LogRecord.decode(new Decoder(record)) instanceof LogRecord.Ballot))
            .findFirst()
            .orElseThrow();
    assertThat(firstOfLog[0]).isEqualTo(mark[0]);
    trio.restart(2, checkpointAt(), false);
    assertThat(trio.sites[2].replica.replay(new Decoder(firstOfLog))).isFalse();
  }

  @Test
  void aCatchUpWaitsWhileTheWriteAheadLogIsTooLong() {
    trio = new Trio(1, Trio.MINUTE, 1000);
    missChanges(300);
    trio.sites[2].logTooLong = true;
    trio.run(3000 * MS);
    assertThat(trio.sites[2].values).hasSizeLessThan(100);
    trio.sites[2].logTooLong = false;
    trio.run(1000 * MS);
    assertThat(trio.sites[2].values).hasSize(300);
  }

  @Test
  void aFollowerThatIsInStepNeverWaitsForIt() {
    trio.sites[2].logTooLong = true;
    trio.cutOff[1] = true;
    assertThat(trio.change(0).applied).isTrue();
  }

  @Test
  void aStateThatAnEarlierReleaseWroteToItsLogIsReplayed() {
    var position = new Position(trio.sites[2].replica.term(), 1000);
    byte[] head = new Encoder().putLong(0).putLong(7).toBytes();
    byte[] tail = new Encoder().putLong(8).toBytes();
    List<byte[]> disk = new ArrayList<>(trio.sites[2].disk);
    disk.add(Encoder.bytesOf(new LogRecord.Received(0, false, position, HardState.NOBODY, head)));
    disk.add(Encoder.bytesOf(new LogRecord.Received(1, true, position, HardState.NOBODY, tail)));
    trio.insert(2, disk, true);
    assertThat(trio.sites[2].values).containsExactly(7L, 8L);
    assertThat(trio.sites[2].replica.appliedIndex()).isEqualTo(1000);
  }

  private int checkpointAt() {
    List<byte[]> disk = trio.sites[2].disk;
    return disk.stream().map(record -> (int) record[0]).toList().indexOf(Trio.CHECKPOINT);
  }

  private void missChanges(int count) {
    trio.cutOff[2] = true;
    trio.run(1000 * MS);
    for (int i = 0; i < count / 10; i++) {
      proposeMany(10);
    }
    trio.cutOff[2] = false;
  }

  private void proposeMany(int count) {
    for (int i = 0; i < count; i++) {
      trio.propose(0);
    }
    trio.run(100 * MS);
  }
}
