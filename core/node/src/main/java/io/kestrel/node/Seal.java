package io.kestrel.node;

import static io.kestrel.codec.Invariant.check;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.node.lane.Lane;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.SealMessage;
import io.kestrel.node.link.SealMessage.Found;
import io.kestrel.node.link.ToShard;
import io.kestrel.node.state.Command;
import io.kestrel.node.state.Epochs;
import io.kestrel.raft.Replica;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a lane open after a reboot while its site is alone, and never with an old disk.
 *
 * <p>A replica that is cut off freezes its state, writes a random seal that names the idle half of
 * its INDs, and leaves that in the memory of another node of its site. Until it has taken the seal
 * back, it applies no entry and keeps off that half. So a rebooted replica that gets back the seal
 * on its disk has all that it ever applied, and a half on which no later SEQ was issued.
 *
 * <p>A seal that does not come back may have opened a copy of this disk, which can go up to the
 * ceiling. Its half is neither used nor sealed again until the lane's epoch is above that.
 *
 * <p>The seal gives no vote. When another site is reached, the lane closes and the replica
 * recovers.
 */
final class Seal {
  /** After a start, links may take this long to open. */
  private static final long START_NANOS = 1_000_000_000;

  private final Partition partition;
  private final Services shard;
  private final Context context;
  private final PartitionEnvironment env;

  /** The seal that the holder may have. */
  private @Nullable SealRecord out;

  /** The last seal, if it did not come back. */
  private @Nullable SealRecord lost;

  /** The link on which this run has put it. */
  private @Nullable Neighbour putOn;

  private @Nullable Neighbour askedOn;
  private boolean laying;

  /** While laying: the holder, from when the state has come to rest until the seal is written. */
  private @Nullable Neighbour chosen;

  /** The seal by which this run's lane has opened, until it closes. */
  private @Nullable SealRecord opener;

  /** Another disk has run under this name, so the half may no longer be ours alone. */
  private boolean contested;

  private boolean restarted;
  private long startNanos;
  private long startBatch;
  private long inTouchNanos;
  private long toldNanos;

  Seal(Partition partition, Services shard, PartitionEnvironment env) {
    this.partition = partition;
    this.shard = shard;
    this.env = env;
    context = shard.context;
  }

  /** Writes what {@link #load} reads, for a checkpoint or as a record of the log. */
  void save(Encoder to) {
    to.putAll(Stream.ofNullable(out == null ? lost : out).toList(), to::put);
  }

  void load(Decoder in) {
    Optional<SealRecord> last = in.getAll(SealRecord::decode).stream().findFirst();
    out = last.filter(seal -> !seal.isLost()).orElse(null);
    lost = last.filter(SealRecord::isLost).orElse(null);
  }

  void start() {
    startNanos = context.nowNanos();
    startBatch = shard.log.flushedNumber();
    inTouchNanos = startNanos;
    toldNanos = startNanos;
    if (out != null && !partition.isRecovering()) {
      restarted = true;
      partition.lane.keepOff(out.restarts(), Long.MAX_VALUE);
    } else if (lost != null) {
      partition.lane.keepOff(lost.restarts(), lost.epoch());
    }
  }

  /** The command that takes the log's epoch past a lost seal, while that bars a half. */
  Optional<Command> clearance() {
    Epochs epochs = partition.log.state().epochs;
    int site = context.site();
    return lost != null && partition.lane.keepsItsHalf(epochs)
        ? Optional.of(new Command.ReportEpoch(site, lost.epoch() + 1, epochs.restarts(site)))
        : Optional.empty();
  }

  /** Whether the replica must hear nothing from the other sites. */
  boolean freezes() {
    return out != null || laying || opener != null;
  }

  /** Whether the lane is open, or opening, although the replica has yet to recover. */
  boolean hasOpenedLane() {
    return opener != null;
  }

  /** A restart waits briefly for the holder, since only then may it change to the other half. */
  boolean delaysService() {
    return restarted && context.nanosSince(startNanos) < START_NANOS;
  }

  /** The generation that the agents know the lane by. */
  long generationOr(long replicas) {
    return opener == null ? replicas : opener.generation();
  }

  /** The holder, if only its silence keeps this replica from the other sites. */
  Optional<Endpoint> awaitedHolder() {
    return out != null && !isAlone() && !shard.neighbours.reachable().contains(out.holder())
        ? Optional.of(out.holder())
        : Optional.empty();
  }

  void tick() {
    if (!isAlone()) {
      inTouchNanos = context.nowNanos();
    }
    if (chosen != null) {
      write(chosen);
    } else if (laying) {
      return;
    } else if (out != null) {
      keep(out);
    } else if (opener != null && (!isAlone() || contested)) {
      close();
    } else if (opener != null ? partition.lane.isOpen() : isDue()) {
      lay();
    }
  }

  void onTaken(Neighbour holder, SealMessage.Taken taken) {
    SealRecord seal = out;
    if (seal == null || seal.id() != taken.id() || !holder.equals(askedOn)) {
      return;
    }
    if (taken.found() == Found.OTHER && !partition.isRecovering()) {
      throw SupersededException.byProcess(partition.id());
    }
    contested = opener != null && taken.found() == Found.OTHER;
    if (taken.found() == Found.SAME) {
      erase();
    } else {
      giveUp(seal);
    }
    if (partition.isRecovering() && opener == null && isAlone()) {
      open(seal, taken);
    }
  }

  private void keep(SealRecord seal) {
    check(
        partition.isRecovering() || partition.log.appliedIndex() == seal.appliedIndex(),
        "nothing is applied while a seal is out");
    Neighbour holder = shard.neighbours.listed(seal.holder());
    if (!shard.placement.isSibling(seal.holder())) {
      giveUp(seal); // The operator stops a node before taking it out of the cluster file.
    } else if (holder == null || holder.equals(askedOn)) {
      return;
    } else if (holder.equals(putOn) && isAlone()) {
      tellProgress(holder, seal);
    } else if (!partition.isRecovering() || !isAlone() || hasLongBeenAlone()) {
      askedOn = holder;
      send(holder, new SealMessage.Take(seal.id(), seal.generation(), partition.isRecovering()));
    }
  }

  /** It follows the flush, so that an intact disk is never behind what the holder has heard. */
  private void tellProgress(Neighbour holder, SealRecord seal) {
    if (context.nanosSince(toldNanos) >= context.timings.heartbeatNanos()) {
      toldNanos = context.nowNanos();
      send(holder, new SealMessage.Flushed(seal.id(), shard.log.flushedNumber()));
    }
  }

  private void open(SealRecord seal, SealMessage.Taken taken) {
    boolean intact =
        taken.found() == Found.SAME
            && startBatch >= taken.batch()
            && partition.log.appliedIndex() == seal.appliedIndex();
    if (intact
        && shard.placement.isHere(partition.id())
        && partition.lane.openSealed(seal.epoch(), seal.restarts(), partition.log.state().epochs)) {
      opener = seal;
      context.count(Stat.SEALS_MATCHED);
    } else {
      context.count(Stat.SEALS_REFUSED);
    }
  }

  private void close() {
    if (partition.lane.closeSealed()) {
      opener = null;
    }
  }

  private boolean isDue() {
    return hasLongBeenAlone()
        && context.nanosSince(startNanos) >= START_NANOS
        && !partition.isRecovering()
        && !shard.stopping
        && partition.replica.owner() == Replica.NO_OWNER
        && partition.log.state().movingSite() != context.site();
  }

  private void lay() {
    Neighbour holder = chooseHolder();
    if (holder == null || partition.lane.keepsItsHalf(partition.log.state().epochs)) {
      return;
    }
    if (!partition.lane.isOpen()) {
      partition.lane.beginOpening(partition.log.state().epochs); // Then one half is idle.
      return;
    }
    laying = true;
    // One flush records all that is known to be committed, and that is applied before the next
    // tick.
    env.requestFlush();
    env.afterFlush(() -> chosen = holder);
  }

  private void write(Neighbour holder) {
    chosen = null;
    Lane lane = partition.lane;
    var seal =
        new SealRecord(
            context.random.nextLong(1, Long.MAX_VALUE),
            holder.endpoint(),
            generationOr(partition.replica.generation()),
            partition.log.appliedIndex(),
            lane.highestEpoch(partition.log.state().epochs),
            opener == null ? lane.restarts() + 1 : lane.restarts());
    out = seal;
    lost = null;
    env.append(RecordKind.SEAL, this::save);
    env.afterFlush(() -> put(holder, seal));
  }

  private void put(Neighbour holder, SealRecord seal) {
    laying = false;
    if (isAlone() && holder.equals(shard.neighbours.listed(seal.holder()))) {
      putOn = holder;
      context.count(Stat.SEALS_LEFT);
      send(holder, new SealMessage.Put(seal.id(), seal.generation(), shard.log.flushedNumber()));
    } else {
      erase();
    }
  }

  /** The state has been frozen, so this ceiling is also that of any disk that the seal opened. */
  private void giveUp(SealRecord seal) {
    long ceiling = partition.log.state().epochs.ceiling();
    lost = seal.lost(ceiling);
    erase();
    partition.lane.keepOff(seal.restarts(), ceiling);
  }

  /** Whatever the replica does next reaches the disk behind this record. */
  private void erase() {
    out = null;
    putOn = null;
    askedOn = null;
    restarted = false;
    partition.lane.allowBothHalves();
    env.append(RecordKind.SEAL, this::save);
    env.requestFlush();
  }

  private @Nullable Neighbour chooseHolder() {
    Endpoint self = shard.settings.self();
    return shard.neighbours.reachable().stream()
        .filter(other -> shard.placement.isSibling(other) && other.process() != self.process())
        .findFirst()
        .map(shard.neighbours::listed)
        .orElse(null);
  }

  private boolean isAlone() {
    return !shard.neighbours.reachesAnotherSite(partition.id());
  }

  private boolean hasLongBeenAlone() {
    return context.nanosSince(inTouchNanos) >= context.timings.electionNanos();
  }

  private void send(Neighbour holder, SealMessage message) {
    holder.send(new ToShard.Sealing(partition.id(), message));
  }
}
