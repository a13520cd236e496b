import io.kestrel.codec.*;
import io.kestrel.protocol.*;
import io.kestrel.state.*;
import io.kestrel.state.entry.*;
import io.kestrel.state.notice.*;
import io.kestrel.state.table.*;
import io.kestrel.store.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/**
 * What one shard spends on applying a ULR and on settling its cancel. A turn has 100 ULRs over 24
 * partitions, and then streams through 512 KiB, as the rest of a thread's work would. Run it with
 * the server's flags and the product's classes: {@code Applies.java [rows a partition] [rounds]}.
 */
public class Applies {
  static final int PARTITIONS = 24;
  static final int TURN = 100;
  static final int ROUND_TRIP_TURNS = 50;
  static final SplittableRandom random = new SplittableRandom(1);
  static final ShardTables tables = new ShardTables(new Memory(), new Epochs.Rules(1 << 14, 16));
  static final long[] stream = new long[1 << 20];
  static final Decoder decoder = new Decoder();
  static int streamed;

  static final class Partition implements Dating, OwedNotices.Listener {
    final PartitionMachine machine = new PartitionMachine(tables, this, this);
    final List<byte[]> due = new ArrayList<>();
    long index;
    long settledId;
    long sentId;

    void add(Command command) {
      byte[] entry =
          Entries.write(command, Level.LATEST, EntryTimes.reserve(new Encoder(), 0, 0)).toBytes();
      new EntryTimes(
              Math.max(0, index - 200),
              false,
              Math.max(0, index - 280_000),
              Math.max(0, index - 48_000),
              0,
              0b011)
          .writeInto(entry, 0);
      due.add(entry);
    }

    void expect() {
      for (int i = 0; i < due.size(); i++) {
        machine.expect(decoder.wrap(due.get(i), 0, due.get(i).length));
      }
    }

    void apply() {
      for (int i = 0; i < due.size(); i++) {
        if (machine.apply(++index, decoder.wrap(due.get(i), 0, due.get(i).length))
            instanceof Answer.Refused refused) {
          throw new AssertionError(refused);
        }
      }
      due.clear();
    }

    public long nowNanos() { return 0; }
    public EntryTimes timesOf(long bornNanos) { throw new AssertionError(); }
    public void stamp(byte[] bytes, int offset, long bornNanos) { throw new AssertionError(); }
    public void learn(Applying entry, Command command) {}
    public void learn(Applying entry, boolean datedByItself) {}
    public void onCopy(int row, long carrier, boolean anyRoute) {}
    public void onCancel(long id, long imsi, Host mme, long carrier, boolean anyRoute) {}
    public void onWaiting(int row, CopyOutcome last, boolean awaited) {}
    public void onAnswered(int row, long carrier, CopyOutcome outcome) {}
    public void onAwaited(long carrier) {}
    public void onReplaced() {}
  }

  public static void main(String[] args) {
    int rows = args.length > 0 ? Integer.parseInt(args[0]) : 200_000;
    int rounds = args.length > 1 ? Integer.parseInt(args[1]) : 5;
    var mmes = new ServingNode[200];
    Arrays.setAll(mmes, n -> new ServingNode(new Host("mme" + n, "realm"), 4477000 + n));
    var partitions = new Partition[PARTITIONS];
    Arrays.setAll(partitions, _ -> new Partition());
    var keys = new byte[Subscriber.KEYS_BYTES];
    long first = Digits.pack("001010000000000");
    for (Partition each : partitions) {
      for (int row = 0; row < rows; row++) {
        var subscriber = new Subscriber(first + row, first + row, keys, 0, 0, "default", false, List.of());
        each.add(new Command.Call(0, new Provision.Put(subscriber, 0)));
        each.add(new Command.Call(0, ulr(first + row, mmes[random.nextInt(mmes.length)])));
        each.apply();
      }
    }
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    int[] next = new int[PARTITIONS];
    for (int round = 0; round < rounds; round++) {
      long applying = 0, settling = 0, bytes = 0;
      int turns = 10_000;
      for (int turn = 0; turn < turns; turn++) {
        for (int i = 0; i < TURN; i++) {
          int p = random.nextInt(PARTITIONS);
          // Anyone but the last thousand, who might have to wait for a CLA.
          next[p] = (next[p] + 1) % 1000;
          long imsi = first + random.nextInt(rows / 1000) * 1000L + next[p];
          Request.UpdateLocation ulr = ulr(imsi, mmes[random.nextInt(mmes.length)]);
          partitions[p].add(new Command.Register(random.nextInt(2), ulr, ulr.connection()));
        }
        long before = threads.getCurrentThreadAllocatedBytes();
        applying += run(partitions);
        bytes += threads.getCurrentThreadAllocatedBytes() - before;
        Partition settler = turn % ROUND_TRIP_TURNS < PARTITIONS ? partitions[turn % ROUND_TRIP_TURNS] : null;
        if (settler != null) {
          var batch = new Settlement(0);
          while (settler.settledId < settler.sentId) {
            batch.addEnd(++settler.settledId, CopyOutcome.ACCEPTED);
          }
          settler.sentId = settler.machine.state().notices.lastId;
          settler.add(new Command.Settle(0, batch));
          before = threads.getCurrentThreadAllocatedBytes();
          settling += run(partitions);
          bytes += threads.getCurrentThreadAllocatedBytes() - before;
        }
        for (int i = 0; i < 1 << 16; i += 8) {
          stream[streamed++ * 8 & stream.length - 1]++;
        }
      }
      long ulrs = (long) turns * TURN;
      System.out.printf("apply %d ns, settle %d ns, %d bytes of garbage%n", applying / ulrs, settling / ulrs, bytes / ulrs);
    }
  }

  static long run(Partition[] partitions) {
    long start = System.nanoTime();
    for (int from = 0, to = 0; from < PARTITIONS; from = to) {
      while (to < PARTITIONS && tables.lookahead.keys() < 24) {
        partitions[to++].expect();
      }
      tables.lookahead.fetch();
      for (int p = from; p < to; p++) {
        partitions[p].apply();
      }
    }
    return System.nanoTime() - start;
  }

  static Request.UpdateLocation ulr(long imsi, ServingNode mme) {
    return new Request.UpdateLocation(
        imsi, mme, random.nextLong(), 2 * mme.smsNumber(), false, 0, 0, imsi, Visit.of(1000, 100_101, 1004));
  }
}
