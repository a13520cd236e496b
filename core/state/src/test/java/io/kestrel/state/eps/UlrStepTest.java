package io.kestrel.state.eps;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscriber;
import io.kestrel.raft.StateMachine;
import io.kestrel.state.Logged;
import io.kestrel.state.PartitionMachine;
import io.kestrel.state.Snapshots;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.EntryTimes;
import io.kestrel.state.entry.Settlement;
import io.kestrel.state.entry.UlrEntry;
import io.kestrel.state.notice.NoticeTable;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.table.Epochs;
import io.kestrel.state.table.ShardTables;
import io.kestrel.store.Memory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A fresh cancel acts as its row would, and a fingerprint as its MME's names. One replica gets each
 * ULR with those names, and so keeps every cancel in a row.
 */
class UlrStepTest {
  private static final int SEEDS = 60;
  private static final int ENTRIES = 1500;
  private static final long FIRST_IMSI = Digits.pack("001010000000001");
  private static final long NUMBER = RandomCommands.NUMBERS.getFirst();

  /** The chunks that list notices in an order of the replica's own. */
  private static final Set<Byte> UNORDERED = Set.of((byte) 3, (byte) 26);

  private long cancels;
  private long inRows;

  @ParameterizedTest
  @EnumSource(names = {"V8", "V9"})
  void bothGiveTheSameAnswersNoticesAndSnapshots(Level level) {
    for (int seed = 0; seed < SEEDS; seed++) {
      applyToBoth(seed, level);
    }
    assertThat((double) inRows / cancels).as("both ways are taken").isBetween(0.2, 0.8);
  }

  private void applyToBoth(int seed, Level level) {
    var random = new SplittableRandom(seed);
    var flat = new Replica();
    var general = new Replica();
    var commands = new RandomCommands(random, general.machine.state());
    int phones = 4 << seed % 6;
    int upsets = random.nextInt(1, 8);
    long quietEntries = random.nextInt(10, 400);
    for (long index = 1; index <= ENTRIES; index++) {
      Command command =
          index <= phones ? put(index) : next(random, phones, upsets, commands, general);
      if (!exists(command, level)) {
        command = new Command.Sweep();
      }
      var times =
          new EntryTimes(
              Math.max(0, index - 1 - (random.nextBoolean() ? 0 : random.nextInt(10))),
              random.nextInt(4) == 0,
              Math.max(0, index - 2 * quietEntries),
              Math.max(0, index - quietEntries),
              Math.max(0, index - 4 * quietEntries),
              random.nextBoolean() ? 0b111 : random.nextInt(8));
      boolean whole = random.nextInt(10) == 0;
      assertThat(flat.apply(index, command, level, times, whole))
          .as("seed %d, entry %d: %s", seed, index, command)
          .isEqualTo(general.apply(index, named(command, general), level, times, whole));
      if (random.nextInt(300) == 0) {
        Snapshots.copy(flat.machine, flat.machine);
        Snapshots.copy(general.machine, general.machine);
        commands = new RandomCommands(random, general.machine.state());
      }
    }
    cancels += general.tables.ulrsOffFlatPath;
    inRows += flat.tables.ulrsOffFlatPath;
    flat.machine.close();
    general.machine.close();
  }

  /** The general replica has not yet applied it. */
  private static Command named(Command command, Replica general) {
    if (command instanceof Command.Register(UlrEntry ulr)) {
      ServingNode mme = general.machine.state().eps.mmes.known(ulr.mmeFingerprint);
      return mme == null ? command : new Command.Call(ulr.site, ulr.toRequest(mme));
    }
    return command;
  }

  private static boolean exists(Command command, Level level) {
    return !(command instanceof Command.Call call) || level.atLeast(call.request().level());
  }

  private static Command put(long index) {
    var keys = new byte[Subscriber.KEYS_BYTES];
    long imsi = FIRST_IMSI + index - 1;
    var phone = new Subscriber(imsi, NUMBER + index - 1, keys, 0, 0, "default", false, List.of());
    return new Command.Call(0, new Provision.Put(phone, 0));
  }

  private static Command next(
      SplittableRandom random, int phones, int upsets, RandomCommands commands, Replica general) {
    int draw = random.nextInt(20);
    long imsi = FIRST_IMSI + random.nextInt(phones);
    if (draw < 11) {
      Request.UpdateLocation any = commands.ulr();
      var ulr =
          new Request.UpdateLocation(
              imsi,
              any.mme(),
              draw == 0 ? any.requestKey() : random.nextLong(),
              any.connection(),
              any.retransmitted(),
              any.ratRestriction(),
              any.flags(),
              any.device(),
              any.visit());
      return draw == 1 || general.machine.state().eps.registrations.holds(ulr.mme().fingerprint())
          ? new Command.Register(random.nextInt(3), ulr, ulr.connection())
          : new Command.Call(random.nextInt(3), ulr);
    }
    if (draw == 11) {
      return new Command.Call(0, new PeerReport.Purge(imsi, commands.ulr().mme().host().key()));
    }
    return draw < 12 + upsets ? commands.next() : answers(random, general);
  }

  private static Command answers(SplittableRandom random, Replica replica) {
    var batch = new Settlement(0);
    OwedNotices notices = replica.machine.state().notices;
    List<Owed> all = notices.saved.all().toList();
    all.sort(Comparator.comparingLong(Owed::id));
    for (Owed owed : all) {
      CopyOutcome any = CopyOutcome.values()[random.nextInt(CopyOutcome.values().length)];
      if (random.nextInt(3) > 0) {
        batch.addEnd(owed.id(), random.nextInt(10) == 0 ? any : CopyOutcome.ACCEPTED);
      }
      if (notices.isWaiting(notices.find(owed.imsi(), owed.id()))) {
        batch.claims.add(new Settlement.Claim(owed.imsi(), owed.id(), 2));
      }
    }
    return new Command.Settle(random.nextInt(3), batch);
  }

  private static final class Replica implements OwedNotices.Listener {
    final ShardTables tables = new ShardTables(new Memory(), new Epochs.Rules(1 << 14, 16));
    final PartitionMachine machine = new PartitionMachine(tables, Logged.NO_CLOCK, this);
    private List<Object> seen = new ArrayList<>();

    /** Returns the answer and what the listener has heard, with the whole state if asked. */
    List<Object> apply(long index, Command command, Level level, EntryTimes times, boolean whole) {
      byte[] entry = Logged.proposal(command, level);
      times.writeInto(entry, 0);
      seen = new ArrayList<>();
      machine.expect(new Decoder(entry));
      tables.lookahead.fetch();
      seen.add(Arrays.toString(Encoder.bytesOf(machine.apply(index, new Decoder(entry)))));
      OwedNotices notices = machine.state().notices;
      seen.add(notices.size());
      if (whole) {
        List<Owed> all = notices.saved.all().toList();
        all.sort(Comparator.comparingLong(Owed::id));
        seen.add(all);
        StateMachine.Source chunks = machine.snapshot();
        while (chunks.hasNext()) {
          byte[] chunk = Encoder.bytesOf(chunks::next);
          seen.add(
              List.of(chunk[0] & 0xff, UNORDERED.contains(chunk[0]) ? 0 : Arrays.hashCode(chunk)));
        }
        chunks.close();
      }
      return seen;
    }

    @Override
    public void onCopy(int row, long carrier, boolean anyRoute) {
      NoticeTable table = table();
      seen.add(
          List.of(
              table.kind(row),
              table.id(row),
              table.imsi(row),
              table.target(row),
              carrier,
              anyRoute));
    }

    @Override
    public void onCancel(long copyId, long imsi, Host mme, long carrier, boolean anyRoute) {
      seen.add(List.of(Owed.Kind.CANCEL, copyId, imsi, mme, carrier, anyRoute));
    }

    @Override
    public void onWaiting(int row, CopyOutcome last, boolean awaited) {
      seen.add(List.of(table().read(row), last, awaited));
    }

    @Override
    public void onAnswered(int row, long carrier, CopyOutcome outcome) {
      seen.add(List.of(table().read(row), carrier, outcome));
    }

    @Override
    public void onAwaited(long carrier) {
      seen.add(carrier);
    }

    @Override
    public void onReplaced() {}

    private NoticeTable table() {
      return machine.state().notices.table;
    }
  }
}
