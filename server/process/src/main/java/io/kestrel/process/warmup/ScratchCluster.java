package io.kestrel.process.warmup;

import io.kestrel.agent.Agent;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Limits;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Core;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Release;
import io.kestrel.config.Member;
import io.kestrel.config.setup.Authority;
import io.kestrel.node.Shard;
import io.kestrel.node.ShardSettings;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.Topology;
import io.kestrel.store.Keyring;
import io.kestrel.store.Spool;
import io.kestrel.store.Store;
import io.kestrel.store.Witness;
import io.kestrel.store.file.DiskFolder;
import io.kestrel.transport.LocalLink;
import io.kestrel.transport.Reactor;
import io.kestrel.transport.Seat;
import io.kestrel.transport.diameter.DiameterListener;
import io.kestrel.transport.diameter.DiameterSockets;
import io.kestrel.transport.link.Complaints;
import io.kestrel.transport.link.LinkSettings;
import io.kestrel.transport.link.LinkTls;
import io.kestrel.transport.link.Links;
import io.kestrel.transport.link.TrunkPlan;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Three shards on loopback, with an agent beside the first, under an authority and a master key of
 * their own. They share nothing with the real cluster but its code, sockets and TLS included.
 */
final class ScratchCluster implements Closeable {
  static final String REALM = "invalid";

  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  /** So few that requests wait, and that a small flood is an overload. */
  private static final int MAX_IN_FLIGHT = 1024;

  private static final long SEGMENT_BYTES = 1 << 20;
  private static final int SPOOL_BYTES = 256 << 10;
  static final Topology TOPOLOGY =
      new Topology(
          6,
          IntStream.range(0, Endpoint.SITES)
              .mapToObj(site -> new Topology.Node(site, 1, 1, false))
              .toList());

  /** Enough that an absent site's entries leave the heap before they are dropped. */
  private static final int RETAINED_ENTRIES = 640;

  /** Once a site has missed so many ULRs, every partition has dropped the entries kept for it. */
  static final int ULRS_TO_TRIM = TOPOLOGY.partitions() * RETAINED_ENTRIES * 9 / 8;

  /** A short log and little patience, so that checkpoints, handovers and suspensions come soon. */
  private static final Tuning TUNING =
      new Tuning(
          Tuning.DEFAULT.windowSeqs(),
          Tuning.DEFAULT.ceilingEpochs(),
          RETAINED_ENTRIES,
          Tuning.DEFAULT.windowEntries(),
          SEGMENT_BYTES,
          SEGMENT_BYTES,
          100_000_000,
          500_000_000);

  /** Completes if any of the threads fails. */
  final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  final NodeClient operator = new NodeClient(0, TOPOLOGY, Timings.DEFAULT);

  private final Path folder;
  private final Supplier<RandomGenerator> randoms;
  private final Keyring keys;
  private final ArrayDeque<Closeable> opened = new ArrayDeque<>();
  private final Map<Endpoint, InetSocketAddress> addresses = new HashMap<>();
  private final Map<Endpoint, Links> callers = new HashMap<>();
  private final List<LocalLink.End> shards = new ArrayList<>();
  private final List<LocalLink.End> agents = new ArrayList<>();
  private volatile int suspendedPartitions;
  private int disks;

  ScratchCluster(Path folder, Supplier<RandomGenerator> randoms) {
    this.folder = folder;
    this.randoms = randoms;
    byte[] key = new byte[Keyring.KEY_BYTES];
    randoms.get().nextBytes(key);
    keys = new Keyring(key, List.of());
  }

  /** Starts the shards and the agent, and returns the agent's Diameter address. */
  InetSocketAddress start(Role... roles) throws IOException, GeneralSecurityException {
    Authority.create(folder.resolve("ca.pem"), folder.resolve("ca-key.pem"));
    for (Endpoint shard : TOPOLOGY.endpoints()) {
      startShard(shard, true);
    }
    var self = new Endpoint(Endpoint.Role.AGENT, 0, 1, 0);
    var settings =
        AgentSettings.of("hss." + REALM, REALM, List.of(PeerRule.of("*." + REALM, roles)))
            .with(Limits.DEFAULT.withMaxInFlight(MAX_IN_FLIGHT));
    var agent =
        new Agent(
            self,
            TOPOLOGY,
            Timings.DEFAULT,
            settings,
            randoms.get(),
            System::currentTimeMillis,
            _ -> {});
    // As in a node, so that its sockets come to be served in slices, and its shard gets help.
    shards.get(1).reactor().standInAt(List.of(shards.getFirst().seat()));
    Reactor reactor = shards.getFirst().reactor().paced();
    agents.add(new LocalLink.End(reactor, agent, self));
    LocalLink.connect(agents.getFirst(), shards.getFirst());
    var listener =
        new DiameterListener(
            ANY_PORT,
            List.of(new DiameterListener.Loop(new DiameterSockets(reactor), agent::accept)));
    return listener.address();
  }

  /** Returns the thread of {@link #operator}, which then has its links. */
  Reactor startOperator() throws IOException, GeneralSecurityException {
    Reactor reactor = newReactor();
    var self = new Endpoint(Endpoint.Role.AGENT, 0, 2, 0);
    callers.put(self, link(reactor, operator, self));
    callers.forEach(this::dialShards);
    return reactor;
  }

  /** Makes the agent a UDM, and plays 5G phones against it from this thread. */
  void startFiveG(Reactor thread, AtomicInteger registrations) throws IOException {
    LocalLink.End agent = agents.getFirst();
    new ScratchCore((Agent) agent.core(), agent.reactor(), thread, randoms.get(), registrations)
        .start();
  }

  /** Has the other sites tell our agent that they are full, by agents that do nothing else. */
  void fillOtherSites() {
    for (LocalLink.End shard : List.of(shards.get(1), shards.getLast())) {
      int site = shard.endpoint().site();
      var agent = new NodeClient(site, TOPOLOGY, Timings.DEFAULT);
      agent.setOverloaded(true);
      var self = new Endpoint(Endpoint.Role.AGENT, site, 1, 0);
      agents.add(new LocalLink.End(shard.reactor(), agent, self));
      LocalLink.connect(agents.getLast(), shard);
      LocalLink.connect(agents.getFirst(), shard);
    }
  }

  /** Stops the thread of the agent and its shard for a while, as a lack of processors would. */
  void stallOwnSite(Duration time) {
    stall(shards.getFirst(), time);
  }

  void stallOtherSites(Duration time) {
    stall(shards.get(1), time);
    stall(shards.getLast(), time);
  }

  private static void stall(LocalLink.End shard, Duration time) {
    shard.reactor().execute(() -> LockSupport.parkNanos(time.toNanos()));
  }

  void loseSite() {
    shards.getLast().reactor().close();
  }

  boolean isSuspendedEverywhere() {
    return countSuspended() == TOPOLOGY.partitions();
  }

  boolean isSuspendedNowhere() {
    return countSuspended() == 0;
  }

  /** It goes by the shard's last answer, so that a busy one does not hold the start up. */
  private int countSuspended() {
    LocalLink.End first = shards.getFirst();
    var shard = (Shard) first.core();
    first
        .seat()
        .execute(() ->
            suspendedPartitions =
                (int)
                    shard.status().replicas().stream()
                        .filter(replica -> replica.suspendedSites() != 0)
                        .count());
    return suspendedPartitions;
  }

  /** The lost site comes back with an empty disk. */
  void rebuildSite() throws IOException, GeneralSecurityException {
    startShard(TOPOLOGY.endpoints().getLast(), false);
    callers.forEach(this::dialShards);
  }

  @Override
  public void close() throws IOException {
    while (!opened.isEmpty()) {
      opened.pop().close();
    }
  }

  /**
   * Ends the cluster, and reads its first shard's disk as a start does. Returns the subscribers.
   */
  int readBack() throws IOException {
    close();
    RandomGenerator random = randoms.get();
    try (var data = new DiskFolder(dataFolder(0))) {
      Executor idle = _ -> {};
      var store = new Store(data, new Forgetful(), keys, random, idle, idle, idle);
      new Spool(data, SPOOL_BYTES, random, idle).open(List.of(store));
      return new Shard(settings(TOPOLOGY.endpoints().getFirst(), false), store, random, _ -> {})
          .status().replicas().stream().mapToInt(ReplicaStatus::subscribers).sum();
    }
  }

  private Path dataFolder(int disk) {
    return folder.resolve("data-" + disk);
  }

  private static ShardSettings settings(Endpoint self, boolean founding) {
    return new ShardSettings(
        self, TOPOLOGY, Timings.DEFAULT, () -> founding, TUNING, Release.CURRENT);
  }

  private void startShard(Endpoint self, boolean founding)
      throws IOException, GeneralSecurityException {
    RandomGenerator random = randoms.get();
    var data = new DiskFolder(dataFolder(disks++));
    opened.push(data);
    ExecutorService disk = Executors.newSingleThreadExecutor();
    var spool = new Spool(data, SPOOL_BYTES, random, disk);
    opened.push(spool);
    opened.push(disk::close);
    Reactor reactor = newReactor();
    Seat seat = reactor.newSharedSeat();

    var store = new Store(data, new Forgetful(), keys, random, disk, disk, seat, SEGMENT_BYTES);
    spool.open(List.of(store));
    var shard = new Shard(settings(self, founding), store, random, _ -> {});
    shard.onDialling();
    seat.fill(() -> shard).join();
    shards.add(new LocalLink.End(reactor, shard, self));
    Links links = link(reactor, shard, self);
    addresses.remove(self);
    dialShards(self, links);
    addresses.put(self, links.listen(self, ANY_PORT));
  }

  private void dialShards(Endpoint self, Links links) {
    links.dial(
        addresses.entrySet().stream()
            .map(shard -> TrunkPlan.direct(self, shard.getKey(), shard.getValue()))
            .toList());
  }

  private Links link(Reactor reactor, Core core, Endpoint self)
      throws IOException, GeneralSecurityException {
    Path authority = folder.resolve("ca.pem");
    Path certificate = folder.resolve("certificate.pem");
    Path key = folder.resolve("key.pem");
    new Authority(authority, folder.resolve("ca-key.pem"))
        .issue(
            new Member(self.role(), self.site(), "scratch", self.process(), REALM),
            REALM,
            certificate,
            key);
    LinkTls tls = LinkTls.load(self, authority, certificate, key);
    var settings =
        new LinkSettings(
            TOPOLOGY.partitions(),
            Timings.DEFAULT.roundTripNanos(),
            () -> tls,
            _ -> true,
            new Complaints(_ -> {}));
    var links = new Links(settings);
    links.add(reactor, core, self);
    return links;
  }

  /** No scratch disk is ever opened twice, so none is vouched for. */
  private static final class Forgetful implements Witness {
    @Override
    public long note(int index) {
      return 0;
    }

    @Override
    public void setNote(int index, long value) {}

    @Override
    public long get(Slot slot) {
      return 0;
    }

    @Override
    public void set(Slot slot, long value) {}
  }

  private Reactor newReactor() {
    var reactor = new Reactor("warm-up", failure::complete);
    opened.push(reactor::close);
    return reactor;
  }
}
