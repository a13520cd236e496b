package io.kestrel.simulator.cluster;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Invariant;
import io.kestrel.node.KnownNode;
import io.kestrel.node.Shard;
import io.kestrel.node.ShardSettings;
import io.kestrel.node.StoredLog;
import io.kestrel.node.SupersededException;
import io.kestrel.node.lane.Lane;
import io.kestrel.node.link.OldImageException;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.Topology;
import io.kestrel.simulator.world.Disk;
import io.kestrel.simulator.world.IoThread;
import io.kestrel.simulator.world.Loop;
import io.kestrel.simulator.world.SimSpill;
import io.kestrel.state.PartitionState;
import io.kestrel.state.entry.Command;
import io.kestrel.store.Keyring;
import io.kestrel.store.Spool;
import io.kestrel.store.Store;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A machine that runs a node, with a disk for each shard. The first also has the spool. */
public final class NodeHost extends Host {
  private static final Comparator<Endpoint> DIAL_ORDER =
      Comparator.comparingInt(Endpoint::site)
          .thenComparingInt(Endpoint::process)
          .thenComparingInt(Endpoint::thread);

  /** So small that a busy node finds it full. */
  private static final int SPOOL_BYTES = 64 << 10;

  private static final String DIFFERENCE = "the replicas of partition ";

  private record Running(
      Endpoint self, Shard shard, Loop loop, Station station, FlushWatch flushes) {}

  private final Consumer<NodeHost> onEnd;
  private final Consumer<NodeHost> onRebuild;
  private final List<Disk> disks;
  private final List<String> evidence = new ArrayList<>();
  private final List<Store> stores = new ArrayList<>();
  private final List<Running> shards = new ArrayList<>();
  private final List<byte[]> keys = new ArrayList<>(List.of(new byte[Keyring.KEY_BYTES]));
  private final Keyring keyring = new Keyring(keys.getLast(), List.of());
  private List<StoredLog> earlierLogs = List.of();
  private Set<KnownNode> knownNodes = Set.of();
  private boolean founding;
  private boolean replaced;
  private boolean mayBeWaived;
  private boolean mayBeAnImage;
  private boolean stoppedAsWaived;
  private long waivedNanos = -1;
  private boolean failing;
  private boolean hasFailed;
  private long roomBytes = Long.MAX_VALUE;

  NodeHost(
      Mesh mesh,
      int site,
      int id,
      Topology topology,
      boolean founding,
      Consumer<NodeHost> onEnd,
      Consumer<NodeHost> onRebuild) {
    super(mesh, "node", site, id, topology);
    this.onEnd = onEnd;
    this.onRebuild = onRebuild;
    this.founding = founding;
    disks =
        Stream.generate(() -> new Disk(mesh.world())).limit(mesh.shape().shardsPerNode()).toList();
  }

  public List<Disk> disks() {
    return disks;
  }

  /** The status of each shard, or nothing while the node is down. */
  public List<Answer.Status> status() {
    return isUp() ? lastStatus() : List.of();
  }

  /** Whether its replica of this subscriber has started and recovered, so that it may answer. */
  private boolean runs(long imsi) {
    int partition = topology().partitionOf(imsi);
    return status().stream()
        .flatMap(shard -> shard.replicas().stream())
        .anyMatch(one -> one.partition() == partition && one.readiness() != Readiness.RECOVERING);
  }

  /** All that its latest process did before this time is on disk. */
  public long flushedNanos() {
    return shards.stream().mapToLong(s -> s.flushes.flushedNanos()).min().orElse(world.nowNanos());
  }

  /** Whether the log had heard of every lane's last restart, as far as its latest process knew. */
  public boolean hasReportedLanes() {
    return lastStatus().stream()
        .flatMap(shard -> shard.counters().stream())
        .noneMatch(counter -> counter.name().equals("lanes_unreported") && counter.value() > 0);
  }

  public List<Disk.Copy> copyDisks() {
    return disks.stream().map(Disk::copy).toList();
  }

  /** Kills the node and puts older files back. */
  public void restoreDisks(List<Disk.Copy> copies) {
    kill();
    trace("gets other files");
    knownNodes = Set.of();
    for (int shard = 0; shard < disks.size(); shard++) {
      disks.get(shard).restore(copies.get(shard));
    }
  }

  public void wipe() {
    restoreDisks(disks.stream().map(_ -> Disk.Copy.EMPTY).toList());
  }

  /** From now on it may stop because it was waived, or is given a disk from before that. */
  public void expectWaiver() {
    mayBeWaived = true;
  }

  /** From now on it may stop because its memory was put back in time. */
  public void expectOldImage() {
    mayBeAnImage = true;
  }

  /** Whether its latest run ended because it was waived. */
  public boolean hasStoppedAsWaived() {
    return stoppedAsWaived;
  }

  public boolean wasWaivedSince(long nanos) {
    return waivedNanos >= nanos;
  }

  public void setFailing(boolean failing) {
    this.failing = failing;
    hasFailed |= failing;
    trace(failing ? "has a failing disk" : "has a sound disk again");
    disks.forEach(disk -> disk.setFailing(failing));
  }

  public void setFull(boolean full) {
    trace(full ? "has a full disk" : "has room again");
    disks.forEach(disk -> disk.setFull(full));
  }

  /** What its shards keep beside their witnesses. */
  public List<SimSpill> spills() {
    return disks.stream().map(Disk::spill).toList();
  }

  /** Whether it has the memory for another node's partitions. */
  public void setRoom(boolean room) {
    setRoomBytes(room ? Long.MAX_VALUE : 0);
  }

  /** The latest measurement of its room for further tables. */
  public void setRoomBytes(long bytes) {
    roomBytes = bytes;
  }

  public void setDrained(boolean drained) {
    trace(drained ? "is drained" : "is undrained");
    shards.forEach(running -> running.loop.execute(() -> running.shard.setDrained(drained)));
  }

  boolean givesUpPeers() {
    return isUp() && shards.stream().anyMatch(running -> running.shard.givesUpPeers());
  }

  public void setSlow(long nanos) {
    trace("has a disk delay of " + nanos + " ns");
    disks.forEach(disk -> disk.setSlow(nanos));
  }

  public void setHung(boolean hung) {
    trace(hung ? "has a hung disk" : "has a disk that works again");
    disks.forEach(disk -> disk.setHung(hung));
  }

  /** Takes a new master key, keeps the old ones, and has every file written afresh. */
  public void rotateKey() {
    trace("gets a new master key");
    byte[] key = new byte[Keyring.KEY_BYTES];
    world.random().nextBytes(key);
    keyring.replace(key, keys);
    keys.add(key);
    shards.forEach(running -> running.loop.execute(running.shard::rewriteFiles));
  }

  /** Begins a start, and kills it after some changes to the first disk. */
  public void startAndDie(int diskSteps) {
    if (!isUp()) {
      disks.getFirst().interrupt(diskSteps, this::start);
      kill();
    }
  }

  @Override
  public void losePower() {
    super.losePower();
    disks.forEach(Disk::losePower);
  }

  @Override
  void boot() {
    earlierLogs = storedLogs();
    shards.clear();
    stores.clear();
    stoppedAsWaived = false;
    hasFailed = failing;
    boolean creating = founding;
    process().onEnd(_ -> onEnd.accept(this));
    process().absences().watchDisks(() -> disks.stream().anyMatch(Disk::wasHindered));
    List<Loop> loops = new ArrayList<>();
    List<IoThread> logs = new ArrayList<>();
    for (Disk disk : disks) {
      loops.add(process().newLoop());
      logs.add(new IoThread(world, process(), disk));
      stores.add(
          new Store(
              disk,
              disk,
              keyring,
              world.random().split(),
              logs.getLast(),
              new IoThread(world, process(), disk),
              loops.getLast(),
              mesh.shape().segmentBytes()));
    }
    IoThread spool = new IoThread(world, process(), disks.getFirst());
    new Spool(disks.getFirst(), SPOOL_BYTES, world.random(), spool).open(stores);
    for (Store store : stores) {
      Endpoint self = new Endpoint(Endpoint.Role.NODE, site(), id(), shards.size());
      Loop loop = loops.get(self.thread());
      var settings =
          new ShardSettings(
              self, topology(), Timings.DEFAULT, () -> creating, mesh.shape().tuning(), release());
      Shard shard =
          new Shard(
              settings,
              store,
              world.random().split(),
              this::log,
              mesh.bugs().at(site(), this::runs));
      loop.bound(Insides.memoryOf(shard)::work);
      shard.keepEvidence((_, text) -> evidence.add(text));
      shard.rememberNodes(knownNodes, self.thread() == 0 ? ids -> knownNodes = ids : _ -> {});
      shard.limitRebuilds(() -> roomBytes);
      Invariant.check(release().level().atLeast(store.level()), "LEVEL a release reads its disk");
      Station station = new Station(mesh, self, release(), loop, shard);
      var flushes = new FlushWatch(world, loop, spool, logs.get(self.thread()));
      Running running = new Running(self, shard, loop, station, flushes);
      shards.add(running);
      dial(running, topology());
    }
    founding = false;
  }

  @Override
  void apply(Topology topology) {
    for (Running running : shards) {
      running.loop.execute(() -> {
        running.shard.reconfigure(topology);
        dial(running, topology);
      });
    }
  }

  @Override
  int askToStop(Runnable stopped) {
    shards.forEach(running -> running.loop.execute(() -> running.shard.stop(stopped)));
    return shards.size();
  }

  @Override
  boolean isExpected(RuntimeException failure) {
    if (failure instanceof OldImageException) {
      stores.forEach(Store::disavow);
      return mayBeAnImage;
    }
    if (failure instanceof SupersededException superseded && superseded.isWaived()) {
      stoppedAsWaived = true;
      waivedNanos = world.nowNanos();
      return mayBeWaived;
    }
    return failure instanceof SupersededException
        ? replaced
        : hasFailed && failure instanceof UncheckedIOException;
  }

  void markReplaced() {
    replaced = true;
  }

  /** The status of its latest process, even if that has ended. */
  public List<Answer.Status> lastStatus() {
    return shards.stream().map(running -> running.shard.status()).toList();
  }

  /** What its latest process to have read the disks had on them. */
  public List<StoredLog> storedLogs() {
    return shards.size() < disks.size()
        ? earlierLogs
        : shards.stream().flatMap(running -> running.shard.storedLogs().stream()).toList();
  }

  /** The very memory of a replica that it runs. */
  Optional<PartitionState> stateOf(int partition) {
    return shards.stream()
        .filter(_ -> isUp())
        .flatMap(running -> Insides.stateOf(running.shard, partition).stream())
        .findFirst();
  }

  /** The lane of a replica that it runs. */
  public Lane laneOf(int partition) {
    return shards.stream()
        .flatMap(running -> Insides.laneOf(running.shard, partition).stream())
        .findFirst()
        .orElseThrow();
  }

  /** Has a replica propose what only an earlier release would. */
  public void propose(int partition, Command command) {
    for (Running running : shards) {
      running.loop.execute(() ->
          Insides.logOf(running.shard, partition)
              .ifPresent(log -> log.submit(command, process().clockNanos(), _ -> {})));
    }
  }

  /** What its processes have kept of the entries that threw. */
  public List<String> evidence() {
    return List.copyOf(evidence);
  }

  public boolean hasFilesAside() {
    return stores.stream().anyMatch(Store::hasAside);
  }

  /** With the usual patience no run lasts until a node is given up, so a fault has that rebuild. */
  @Override
  void log(String line) {
    super.log(line);
    if (line.startsWith(DIFFERENCE)) {
      Invariant.check(
          mesh.tampered().stream().anyMatch(id -> line.startsWith(DIFFERENCE + id + " ")),
          "FALSE_ALARM " + line);
    }
    if (line.startsWith("rebuilding partition") && mesh.shape().losesNodes()) {
      onRebuild.accept(this);
    }
  }

  private static void dial(Running running, Topology topology) {
    running.station.admit(topology);
    running.station.dial(
        topology.endpoints().stream()
            .filter(other -> DIAL_ORDER.compare(running.self, other) < 0)
            .toList());
  }
}
