package io.kestrel.node.lane;

import static io.kestrel.codec.Invariant.check;
import static io.kestrel.protocol.ReplicaStatus.RESTART_EPOCHS;
import static java.util.Objects.requireNonNull;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.raft.Overlap;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.Issuers;
import io.kestrel.state.table.Epochs;
import io.kestrel.state.table.GivenInds;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.store.Column;
import io.kestrel.store.Image;
import io.kestrel.store.Lookahead;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One replica's right to issue SEQs on its site's INDs. The counters live in memory: after every
 * start the lane takes an epoch above all that it can have used, before it issues anything.
 *
 * <p>Its rows run beside the subscriber table's: the last SEQ issued, then the {@link IndSlots}.
 */
public final class Lane {

  /**
   * An empty disk adds this to the count of restarts. The bit says from which end free slots are
   * given, so the INDs that the lost table gave first are given last.
   */
  private static final int EMPTY_DISK_RESTARTS = 1 << 16;

  private static final Column LAST_SEQ = Column.at(0, 48);

  /** Opens a checkpoint from format 5 on. Earlier ones open with a record, whose tag is not 0. */
  private static final int PACKED_ROWS = 0;

  private static final int MAX_WAITING = 4096;

  /** The ceiling's epoch is taken in this many slices, so that it lasts for as many restarts. */
  private static final int SLICES = 512;

  private static final long MIN_SLICE_SEQS = 8;
  private static final int GROWTH = 8;
  private static final long NOT_KEPT = -1;

  // The most rows that one tick adds, and that it takes from the log before a recovery.
  private static final int ADDED_ROWS_A_TICK = 1 << 15;
  private static final int YIELDED_ROWS_A_TICK = 1 << 12;

  private static final int NO_HALF = -1;

  /**
   * What a recovery has read from the log, and what it asks of it.
   *
   * @param id names it, so that the log can tell its copies
   * @param formerRestarts the count of restarts under which this site last issued
   * @param yieldedHalf the half that this lane was not using, if that has had a later holder
   * @param wantedRestarts the count that it asks for, which selects the half of the INDs
   */
  private record Recovery(long id, int formerRestarts, int yieldedHalf, int wantedRestarts) {}

  private final Context context;
  private final LaneDisk disk;
  private final Rows rows;
  private final IndSlots slots;
  private final SlotReports reports;
  private final Halves halves;
  private final List<Runnable> waiting = new ArrayList<>();

  /** The lane itself, and each {@link #table} that is open. */
  private int rowsUsers = 1;

  /** The last that was written, which counts only once it is {@link #durable}. */
  private LaneRecord.Epoch written = new LaneRecord.Epoch(0, 0);

  private LaneRecord.Epoch durable = written;
  private boolean open;

  /** Whether it must open anew, once the epoch that it is writing is on disk. */
  private boolean reopens;

  /** Where this run opened, above each offset. One subscriber's need of more moves no other. */
  private long floorSeq;

  private boolean damaged;
  private boolean slotsLost;
  private boolean confined;
  private long keptEpoch = NOT_KEPT;
  private boolean keptAfterReboot;

  /**
   * A change of halves that nobody else knows of. The lane's opening is held until somebody does.
   */
  private Command.@Nullable ReportEpoch unheardChange;

  private @Nullable Runnable heldOpening;

  /** What a predecessor has offered, and its count of restarts. */
  private final List<byte[]> offered = new ArrayList<>();

  private int offeredRestarts;

  /** Null until one has begun in this run. */
  private @Nullable Recovery recovery;

  private int yieldedRows;

  /** {@code unfencedNodes} are the ids of the other nodes that may have this replica. */
  public Lane(
      Context context,
      Memory memory,
      LaneDisk disk,
      Supplier<IntStream> unfencedNodes,
      Supplier<GivenInds> logged,
      boolean leavesIndsToHlr) {
    halves = new Halves(context, unfencedNodes);
    this.context = context;
    this.disk = disk;
    rows = new Rows(LAST_SEQ.end() + IndSlots.BYTES, memory);
    slots = new IndSlots(rows, LAST_SEQ.end(), disk, context.hostKeys, leavesIndsToHlr);
    reports = new SlotReports(context.site(), slots, logged);
  }

  /** Whether the lane has an epoch of this run on disk. */
  public boolean isOpen() {
    return open;
  }

  /** Whether no lane was ever open on this disk, nor handed over to it. */
  public boolean isNew() {
    return written.restarts() == 0;
  }

  /** Whether the disk was found to have lost something, and the lane has not recovered since. */
  public boolean isDamaged() {
    return damaged;
  }

  /** The next start no longer sees the damage, which has been cut away. */
  public void setDamaged(boolean now) {
    if (now != damaged) {
      damaged = now;
      disk.keep(new LaneRecord.Damaged(now));
    }
  }

  /** Lets a whole lane issue before its next recovery, for as long as the log has this epoch. */
  public void keep(Epochs epochs) {
    keptEpoch = epochs.epoch();
  }

  /** The same for a trusted disk, which lacks the slots of its last moments. */
  public void keepAfterReboot(Epochs epochs) {
    keep(epochs);
    keptAfterReboot = true;
    onSlotsLost();
  }

  public boolean isKeptAfterReboot() {
    return keptAfterReboot;
  }

  public void stopKeeping() {
    keptAfterReboot = false;
    keptEpoch = NOT_KEPT;
  }

  public boolean isKept(Epochs epochs) {
    return keptEpoch == epochs.epoch();
  }

  /** Whether it was kept, and the log has reached an epoch that may be a successor's. */
  public boolean hasLapsed(Epochs epochs) {
    return keptEpoch != NOT_KEPT && !isKept(epochs);
  }

  /** The command that tells the log of this lane's epoch and half, or null if it knows them. */
  public @Nullable Command report(Epochs epochs) {
    int site = context.site();
    int restarts = durable.restarts();
    Issuers issuers = halves.issuers(restarts, epochs);
    boolean ahead =
        durable.epoch() > epochs.epoch()
            || restarts > epochs.restarts(site)
            || (!isNew()
                && restarts == epochs.restarts(site)
                && !issuers.equals(epochs.issuers(site)));
    return ahead ? new Command.ReportEpoch(site, durable.epoch(), restarts, issuers) : null;
  }

  /** The same for the next few subscribers' INDs. */
  public Command.@Nullable ReportInds reportInds(int subscribers) {
    return reports.next(subscribers);
  }

  /** The log may lack this one. Only one may be under way at a time. */
  public void onFailed(Command.ReportInds report) {
    reports.onFailed(report);
  }

  /** Takes in a little more of what earlier lanes have reported. It must have recovered. */
  public void learnMore() {
    reports.learnMore(rows.size());
  }

  /** Opens a lane whose disk is vouched for. Returns false if the ceiling leaves it no SEQs. */
  public boolean open(Epochs epochs, Runnable then) {
    int restarts = halves.next(lastRestarts(epochs), !slotsLost, epochs);
    long next = Math.min(epoch(epochs) + 1, epochs.ceiling());
    long first = Math.max(end(epochs), next * epochs.windowSeqs());
    if (!open && written.equals(durable)) {
      floorSeq = first;
      boolean changesHalves = !isNew() && (restarts - epochs.restarts(context.site())) % 2 != 0;
      if (changesHalves && context.level().atLeast(Level.V9)) {
        unheardChange =
            new Command.ReportEpoch(context.site(), 0, restarts, halves.issuers(restarts, epochs));
      }
    }
    return take(
        next < epochs.ceiling()
            ? new LaneRecord.Epoch(next, restarts)
            : slice(first, restarts, epochs),
        epochs.ceiling(),
        then);
  }

  /**
   * The rows may be about to stand for other subscribers, so it goes on as after a restart. Another
   * subscriber's counter then only skips some SEQs.
   */
  public void forgetCounters(Epochs epochs) {
    floorSeq = Math.max(floorSeq, end(epochs));
    reopens = true;
    tick(epochs);
  }

  /** A stand-in would take the half to which this lane is changing, unless it is told this. */
  public Command.@Nullable ReportEpoch unheardChange() {
    return unheardChange;
  }

  /** The siblings know of it, or the log is in reach and soon will. */
  public void onChangeHeard() {
    Runnable opening = heldOpening;
    unheardChange = null;
    heldOpening = null;
    if (opening != null) {
      opening.run();
    }
  }

  /** Begins to {@link #open}, unless that is under way. */
  public void beginOpening(Epochs epochs) {
    if (written.equals(durable)) {
      open(epochs, () -> {});
    }
  }

  /** Begins a recovery from a current read of the log. */
  public void beginRecovery(Epochs epochs, boolean isTrusted) {
    int formerRestarts = lastRestarts(epochs);
    boolean wasStoodInFor = !isNew() && halves.hasHadASuccessor(written.restarts(), epochs);
    // A trusted lane that has opened in a split has changed halves for its reboot already.
    int wantedRestarts = halves.next(formerRestarts, isTrusted && open, epochs);
    long id = context.random.nextLong(1, Long.MAX_VALUE);
    int yieldedHalf = wasStoodInFor ? written.restarts() + 1 & 1 : NO_HALF;
    recovery = new Recovery(id, formerRestarts, yieldedHalf, wantedRestarts);
  }

  /**
   * Takes a step of a recovery that has begun, and returns whether its command may be submitted.
   * That makes the log forget the later holder, so a restart after it could not do the rest.
   */
  public boolean prepareRecovery(int subscribers) {
    int half = requireNonNull(recovery).yieldedHalf;
    int end =
        half == NO_HALF ? rows.size() : Math.min(rows.size(), yieldedRows + YIELDED_ROWS_A_TICK);
    if (half != NO_HALF) {
      reports.yieldHalf(half, yieldedRows, end);
    }
    yieldedRows = end;
    return end >= subscribers && end == rows.size();
  }

  /** The command that ends a recovery which has begun. It may be submitted more than once. */
  public @Nullable Command recovery(Epochs epochs, long waiver, Overlap overlap) {
    return recovery == null
        ? null
        : new Command.RecoverLane(
            context.site(),
            recovery.wantedRestarts - 1,
            waiver,
            recovery.id,
            overlap,
            false,
            halves.issuers(recovery.wantedRestarts, epochs));
  }

  /** Whether the log has this lane's recovery, however its proposals ended. */
  public boolean isRecovered(Epochs epochs, long waiver) {
    return recovery != null
        && written.equals(durable)
        && epochs.hasRecovered(context.site(), recovery.id)
        && !epochs.isNew(waiver);
  }

  /** Opens a lane that {@link #isRecovered}. */
  public void openRecovered(Epochs epochs) {
    Recovery ended = requireNonNull(recovery);
    int formerRestarts = ended.formerRestarts;
    setDamaged(false);
    stopKeeping();
    open = false;
    reports.startOver();
    // With another count, some lane has issued since that table, or the log has missed a restart.
    if (isNew() && formerRestarts > 0 && offeredRestarts == formerRestarts) {
      offered.forEach(this::takeOver);
    }
    floorSeq = epochs.epoch() * epochs.windowSeqs();
    int restarts = epochs.restarts(context.site());
    // Before level 7, a recovery of an earlier run that is applied late changes halves once more.
    boolean wrongHalf = (restarts - ended.wantedRestarts) % 2 != 0;
    boolean tableLost = written.restarts() == 0 && formerRestarts > 0;
    restarts += (wrongHalf ? 1 : 0) + (tableLost ? EMPTY_DISK_RESTARTS : 0);
    write(new LaneRecord.Epoch(epochs.epoch(), restarts));
    offered.forEach(piece -> merge(piece, offeredRestarts));
    offered.clear();
  }

  /** What a successor is told. The caller closes it. */
  public OfferedTable table() {
    rowsUsers++;
    return new OfferedTable(slots, rows.size(), written, this::releaseRows);
  }

  /** Makes a new lane what its predecessor would be after a reboot. It must still recover. */
  void takeOver(byte[] records) {
    for (Decoder in = new Decoder(records); in.remaining() > 0; ) {
      LaneRecord record = LaneRecord.decode(in);
      replay(record);
      disk.keep(record);
    }
  }

  /**
   * A disk that seems old or damaged names only its table, and no run of it. A successor then
   * merges that table, and does not take it for the latest.
   */
  public int restartsToOffer() {
    return written.restarts() - (damaged ? written.restarts() % EMPTY_DISK_RESTARTS : 0);
  }

  /** Takes one piece of the {@link #table} of a predecessor that could not hand over. */
  public void offer(byte[] records, int restarts, int piece) {
    if (!isNew()) {
      merge(records, restarts);
    } else if (restarts >= offeredRestarts) {
      if (piece == 0 || restarts > offeredRestarts) {
        offered.clear();
      }
      offered.add(records);
      offeredRestarts = restarts;
    }
  }

  /** Takes the epoch whose window has this SEQ, without the log. Returns false if it may not. */
  public boolean extendTo(long seq, long offset, Epochs epochs, Runnable then) {
    long needed = Math.floorDiv(seq - offset, epochs.windowSeqs());
    if (seq < windowEnd(offset, epochs)) {
      then.run();
      return true;
    }
    if (needed == durable.epoch()) {
      // An AIR has few tries, so the share grows fast enough for any burst.
      long reach = floorSeq + GROWTH * (seq - offset - floorSeq);
      long last = (needed + 1) * epochs.windowSeqs() - 1;
      return take(slice(Math.min(reach, last), written.restarts(), epochs), needed, then);
    }
    return take(
        new LaneRecord.Epoch(needed, written.restarts()), epochs.ceiling() - RESTART_EPOCHS, then);
  }

  /** The first SEQ after a subscriber's window. */
  public long windowEnd(long offset, Epochs epochs) {
    return offset + end(epochs);
  }

  /** The SEQs of this epoch that lie beyond the window, and that {@link #extendTo} can add. */
  public long sparedSeqs(Epochs epochs) {
    return durable.epoch() > epochs.epoch() ? durable.sparedSeqs() : 0;
  }

  public long nextSeq(int row, long offset, Epochs epochs) {
    long last = row < rows.size() ? rows.get(row, LAST_SEQ) : 0;
    // No window ever falls, so a SEQ beyond this one was that of the row's former subscriber.
    long next = last < windowEnd(offset, epochs) ? last + 1 : 0;
    return Math.max(next, offset + Math.max(floorSeq, epochs.epoch() * epochs.windowSeqs()));
  }

  /** The next SEQ for an operator. A lane that is not yet open will first take a new epoch. */
  public long shownSeq(int row, long offset, Epochs epochs) {
    return open ? nextSeq(row, offset, epochs) : windowEnd(offset, epochs);
  }

  /** Spends {@code count} SEQs from {@code firstSeq} on, and returns the MME's IND for them. */
  public int issue(int row, long offset, Epochs epochs, long firstSeq, int count, long hostKey) {
    check(
        open
            && !hasLapsed(epochs)
            && firstSeq >= nextSeq(row, offset, epochs)
            && firstSeq + count <= windowEnd(offset, epochs),
        "a SEQ is new, and inside a window that is on disk");
    coverRows(row + 1);
    rows.put(row, LAST_SEQ, firstSeq + count - 1);
    return context.site() * 2 * IndSlots.HALF_SLOTS + takeSlot(row, hostKey);
  }

  public void tick(Epochs epochs) {
    confined = halves.isConfined(durable.restarts(), epochs);
    slots.freeIds();
    if (reopens && written.equals(durable)) {
      reopens = false;
      open = false;
    }
  }

  /**
   * Whether a slot should be on disk before its vector leaves. After a power cut this lane could
   * not change halves, and would give a forgotten slot to another MME.
   */
  public boolean storesSlotsFirst() {
    return confined && disk.isQuick();
  }

  /**
   * Takes the slot that {@link #issue} will give, and calls back once that is on disk. Returns what
   * gives it back, unless the subscriber has been served since.
   */
  public Runnable storeSlot(int row, long hostKey, Runnable then) {
    coverRows(row + 1);
    reports.learn(row);
    int half = durable.restarts() & 1;
    long lastSeq = rows.get(row, LAST_SEQ);
    LaneRecord.Slots before = slots.recordOf(row, half);
    takeSlot(row, hostKey);
    LaneRecord.Slots taken = slots.recordOf(row, half);
    disk.write(taken, then);
    return () -> {
      if (rows.get(row, LAST_SEQ) == lastSeq && slots.recordOf(row, half).equals(taken)) {
        slots.restore(before);
      }
    };
  }

  /** Adds all that a subscriber's AIR reads. */
  public void expect(SubscriberTable subscribers, long imsi, Lookahead lookahead) {
    subscribers.expectAir(imsi, rows, lookahead);
  }

  /** Makes some more room ahead of need, so that no AIR waits for it. */
  public void growTowards(int subscribers) {
    coverRows(Math.min(subscribers, rows.size() + ADDED_ROWS_A_TICK));
  }

  private void coverRows(int count) {
    if (count > rows.size()) {
      rows.growTo(count);
    }
  }

  public long bytes() {
    return rows.bytes();
  }

  public void replay(Decoder in) {
    replay(LaneRecord.decode(in));
  }

  int restarts() {
    return written.restarts();
  }

  /** The last run gave slots that neither the disk nor the witness has. */
  void onSlotsLost() {
    slotsLost = true;
  }

  void replay(LaneRecord record) {
    switch (record) {
      case LaneRecord.Epoch epoch -> {
        written = epoch;
        durable = epoch;
      }
      case LaneRecord.Damaged mark -> damaged = mark.damaged();
      case LaneRecord.MmeId mme -> slots.replay(mme);
      case LaneRecord.Slots changed -> {
        coverRows(changed.row() + 1);
        slots.replay(changed);
      }
    }
  }

  /** Writes all but the rows, and returns those as they are now. */
  public Image save(Encoder out) {
    out.putByte(PACKED_ROWS).put(new LaneRecord.Damaged(damaged)).put(written);
    slots.ids.save(out);
    return rows.image();
  }

  /** Reads what {@link #save} wrote, and returns the reader for the chunks of its rows. */
  public Consumer<Decoder> load(Decoder in) {
    boolean packed = in.getByte() == PACKED_ROWS;
    if (!packed) {
      in.rewind(in.position() - 1);
    }
    LaneRecord head = LaneRecord.decode(in);
    replay(head);
    if (head instanceof LaneRecord.Damaged) {
      replay(in); // Before format 6, the epoch comes first.
    }
    slots.ids.load(in);
    return packed ? rows::load : this::loadEarlierRows;
  }

  public void close() {
    open = false;
    releaseRows();
  }

  private void releaseRows() {
    if (--rowsUsers == 0) {
      rows.close();
    }
  }

  private int takeSlot(int row, long hostKey) {
    int half = durable.restarts() & 1;
    boolean fromTop = (durable.restarts() & EMPTY_DISK_RESTARTS) != 0;
    reports.learn(row);
    return slots.take(row, half, fromTop, hostKey);
  }

  private int lastRestarts(Epochs epochs) {
    return Math.max(written.restarts(), epochs.restarts(context.site()));
  }

  /** Takes in the table that this one began without, or that it began as a copy of. */
  private void merge(byte[] records, int restarts) {
    int tablesSince = written.restarts() / EMPTY_DISK_RESTARTS - restarts / EMPTY_DISK_RESTARTS;
    if (tablesSince != 0 && tablesSince != 1) {
      return;
    }
    // That lane has gone on with its half, unless this one has issued there since.
    boolean wentOn =
        restarts % EMPTY_DISK_RESTARTS != 0
            && ((restarts - written.restarts()) % 2 != 0
                || (damaged && restarts >= written.restarts()));
    var formerHostKeys = new Long2LongHashMap(0);
    for (Decoder in = new Decoder(records); in.remaining() > 0; ) {
      LaneRecord record = LaneRecord.decode(in);
      if (record instanceof LaneRecord.MmeId mme && mme.hostKey() != 0) {
        formerHostKeys.put(mme.id(), mme.hostKey());
      } else if (record instanceof LaneRecord.Slots former) {
        coverRows(former.row() + 1);
        slots.merge(former, formerHostKeys, wentOn && former.half() == restarts % 2);
      }
    }
  }

  private void loadEarlierRows(Decoder chunk) {
    while (chunk.remaining() > 0) {
      int row = rows.append();
      rows.put(row, LAST_SEQ, chunk.getLong());
      rows.putBytes(row, LAST_SEQ.end(), chunk.getRaw(IndSlots.BYTES));
    }
  }

  /** Lanes follow the log's epoch, which keeps the sites' SEQs close together. */
  public long epoch(Epochs epochs) {
    return Math.max(durable.epoch(), epochs.epoch());
  }

  /** Where every window ends, above its offset. */
  private long end(Epochs epochs) {
    return (epoch(epochs) + 1) * epochs.windowSeqs() - sparedSeqs(epochs);
  }

  /** Reaches one slice beyond this SEQ, or to the end of its epoch. */
  private static LaneRecord.Epoch slice(long seq, int restarts, Epochs epochs) {
    long window = epochs.windowSeqs();
    long spared = window - seq % window - Math.max(MIN_SLICE_SEQS, window / SLICES);
    return new LaneRecord.Epoch(seq / window, restarts, Math.max(0, spared));
  }

  private boolean take(LaneRecord.Epoch wanted, long limit, Runnable then) {
    boolean writing = !written.equals(durable);
    if (waiting.size() == MAX_WAITING || (!writing && wanted.epoch() > limit)) {
      return false;
    }
    waiting.add(then);
    if (!writing) {
      write(wanted);
    }
    return true;
  }

  private void write(LaneRecord.Epoch epoch) {
    context.count(Stat.EPOCHS_TAKEN);
    written = epoch;
    disk.write(epoch, () -> onDurable(epoch));
  }

  private void onDurable(LaneRecord.Epoch epoch) {
    if (unheardChange != null) {
      heldOpening = () -> onDurable(epoch);
      return;
    }
    durable = epoch;
    open = true;
    List<Runnable> ready = List.copyOf(waiting);
    waiting.clear();
    ready.forEach(context.bulkhead::run);
  }
}
