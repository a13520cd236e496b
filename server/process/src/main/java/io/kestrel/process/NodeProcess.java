package io.kestrel.process;

import io.kestrel.aka.HomeKey;
import io.kestrel.codec.Release;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ConfigException;
import io.kestrel.config.Configuration;
import io.kestrel.config.Member;
import io.kestrel.node.KnownNode;
import io.kestrel.node.Shard;
import io.kestrel.node.ShardSettings;
import io.kestrel.node.SupersededException;
import io.kestrel.node.Tuning;
import io.kestrel.node.link.OldImageException;
import io.kestrel.node.link.Patience;
import io.kestrel.process.warmup.WarmUp;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.protocol.Topology;
import io.kestrel.store.Folder;
import io.kestrel.store.Keyring;
import io.kestrel.store.Spool;
import io.kestrel.store.Store;
import io.kestrel.transport.ExitStatus;
import io.kestrel.transport.Reactor;
import io.kestrel.transport.Seat;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node: for each shard, a reactor, a store with its two disk threads, and a port. The stores
 * share a spool and its thread. An agent inside it shares the reactors.
 */
final class NodeProcess implements Service {
  private static final Logger LOG = LoggerFactory.getLogger(Shard.class);

  private static final long MEASURE_SECONDS = 2;
  private static final long SMALL_READ_MILLIS = 500;

  /** Enough for a drain that takes 0.2 s, at 16 times the peak on four shards. */
  private static final int SPOOL_BYTES_EACH = 4 << 20;

  private final Configuration started;
  private final DataFolder data;
  private final Keyring keys;
  private final List<Folder> folders = new ArrayList<>();
  private final List<Store> stores = new CopyOnWriteArrayList<>();
  private final Vitals vitals;
  private final ScheduledExecutorService measuring =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("vitals").daemon().factory());
  private final ClusterLinks links;
  private final Revealers revealers;
  private final Threads<Shard> shards = new Threads<>();
  private final @Nullable AgentCores agent;

  /** The partitions that are known to have a log here. */
  private final Set<Integer> founded = ConcurrentHashMap.newKeySet();

  private final AtomicInteger subscribersRead = new AtomicInteger();

  private volatile boolean founding;
  private volatile Keyring currentKey;
  private volatile Instant certificateExpiry;

  NodeProcess(Configuration configuration, boolean create)
      throws IOException, InterruptedException {
    started = configuration;
    if (create) {
      configuration.cluster().checkPeers();
    }
    ClusterConfig.Node node = configuration.node();
    List<byte[]> masterKeys = configuration.masterKeys();
    keys = new Keyring(masterKeys.getFirst(), masterKeys);
    currentKey = new Keyring(masterKeys.getFirst(), List.of());
    links = new ClusterLinks(configuration);
    revealers = new Revealers(node.shards());
    revealers.use(configuration.homeKeys());
    certificateExpiry = configuration.certificateExpiry();
    data =
        new DataFolder(
            configuration.process().dataDir(),
            configuration.witnessDir(),
            configuration.self(),
            node.shards(),
            configuration.cluster().partitions());
    if (create) {
      data.beginFounding();
    }
    founding = data.isFounding();
    awaitTurnToStart(configuration.witnessDir().resolve("starts"));
    vitals = new Vitals(configuration.process().dataDir(), folders);
    List<Reactor> reactors = new ArrayList<>();
    List<Seat> seats = new ArrayList<>();
    List<CompletableFuture<Shard>> replays = new ArrayList<>();
    for (int index = 0; index < node.shards(); index++) {
      reactors.add(new Reactor("shard-" + index, this::onShardFailure).paced());
      seats.add(reactors.get(index).newSharedSeat());
      stores.add(newStore(index, seats.get(index)));
    }
    new Spool(
            data.spool(),
            node.shards() * SPOOL_BYTES_EACH,
            new SecureRandom(),
            DiskThreads.paced("spool"))
        .open(stores);
    for (int index = 0; index < node.shards(); index++) {
      replays.add(replay(index, seats.get(index)));
    }
    // A small node needs no warm-up, and soon knows that it is one. Others read on meanwhile.
    CompletableFuture.allOf(replays.toArray(CompletableFuture[]::new))
        .completeOnTimeout(null, SMALL_READ_MILLIS, TimeUnit.MILLISECONDS)
        .join();
    WarmUp.run(
        configuration.witnessDir().resolve("warm-up"),
        BufferedDrbg::new,
        () -> replays.stream().allMatch(CompletableFuture::isDone) ? subscribersRead.get() : 0,
        configuration.cluster().udm() != null);
    for (int index = 0; index < node.shards(); index++) {
      Shard core = replays.get(index).join();
      shards.add(reactors.get(index), seats.get(index), core);
      links.start(reactors.get(index), core, configuration.self().endpoint(index));
    }
    reactors.forEach(reactor -> reactor.standInAt(seats));
    if (!vitals.opensAll(currentKey)) {
      rewriteFiles();
    }
    var _ = measuring.scheduleWithFixedDelay(this::measure, 0, MEASURE_SECONDS, TimeUnit.SECONDS);
    if (configuration.self().hasAgent()) {
      agent = new AgentCores(configuration, links, reactors);
      agent.dismissPeersWhile(reactor -> shards.watch(reactor, Shard::givesUpPeers));
    } else {
      agent = null;
      links.open();
    }

    // Last, so that the node's other threads do not inherit it.
    for (Reactor reactor : reactors) {
      reactor.execute(() -> CoreShares.keepToShare(reactors.indexOf(reactor), reactors.size()));
    }
  }

  @Override
  public void reload(Configuration next) throws IOException {
    Restarts.refuseChange("port", started, next, each -> each.node().port());
    Restarts.refuseChange("dataDir", started, next, each -> each.process().dataDir());
    Restarts.refuseChange(
        "suspendAfterSeconds", started, next, each -> each.cluster().suspendAfter());
    Restarts.refuseChange(
        "rebuildAfterSeconds", started, next, each -> each.cluster().rebuildAfter());
    Restarts.refuseChange("standbys", started, next, each -> each.cluster().standbys());
    Restarts.refuseChange("trustDisks", started, next, each -> each.cluster().trustDisks());
    Restarts.refuseChange("leaveIndsToHlr", started, next, each -> each.cluster().leaveIndsToHlr());
    Restarts.refuseChange("witnessDir", started, next, Configuration::witnessDir);
    List<byte[]> masterKeys = next.masterKeys();
    long keyId = keys.currentId();
    if (masterKeys.stream().noneMatch(key -> new Keyring(key, List.of()).currentId() == keyId)) {
      throw new ConfigException(
          "masterKeys lacks the key in use; put a new key first, and keep the old one after it");
    }
    if (!vitals.opensAll(new Keyring(masterKeys.getFirst(), masterKeys))) {
      throw new ConfigException(
          "masterKeys lacks an old key that files still need; put it back before the next start, and keep it until 'hss status' says that none does");
    }
    Instant expiry = next.certificateExpiry();
    Map<Integer, HomeKey> homeKeys = next.homeKeys();
    Runnable reloadAgent = agent == null ? () -> {} : agent.prepareReload(next);
    links.reload(next);
    reloadAgent.run();
    revealers.use(homeKeys);
    certificateExpiry = expiry;
    keys.replace(masterKeys.getFirst(), masterKeys);
    if (keys.currentId() != keyId) {
      currentKey = new Keyring(masterKeys.getFirst(), List.of());
      rewriteFiles();
    }
    Topology topology = next.cluster().topology();
    shards.tell(shard -> shard.reconfigure(topology));
    int fingerprint = next.clusterFingerprint();
    shards.tell(shard -> shard.setClusterFile(fingerprint));
  }

  @Override
  public void setReloadRefused(boolean refused) {
    vitals.setReloadRefused(refused);
  }

  @Override
  public void stop() throws IOException {
    measuring.close();
    if (agent != null) {
      agent.stop();
    }
    shards.stop(Shard::stop);
    shards.reactors().forEach(Reactor::close);
    data.close();
  }

  @Override
  public List<Reactor> reactors() {
    return agent == null ? shards.reactors() : agent.reactors();
  }

  private static void awaitTurnToStart(Path file) throws IOException, InterruptedException {
    Duration wait = StartLimit.count(file, Instant.now());
    if (wait.isPositive()) {
      LOG.warn(
          "Too many starts: waiting {} s. Deleting {} resets the count", wait.toSeconds(), file);
      Thread.sleep(wait);
    }
  }

  private void rewriteFiles() {
    LOG.info("The master key has changed: writing every partition afresh");
    shards.tell(Shard::rewriteFiles);
  }

  private void keepNodes(Set<KnownNode> nodes) {
    data.knownNodes.set(nodes);
    Thread.startVirtualThread(this::storeNodes);
  }

  private void storeNodes() {
    try {
      data.knownNodes.store();
    } catch (IOException e) {
      LOG.warn("Cannot note the site's nodes in the data folder: {}", e.toString());
    }
  }

  private void measure() {
    storeNodes(); // A full disk may have refused them.
    try {
      data.refillReserve();
      vitals.measure(currentKey, certificateExpiry);
      if (data.isFounding()) {
        endFoundingIfDone();
      }
    } catch (IOException e) {
      LOG.warn("Cannot measure the data folder: {}", e.toString());
    }
  }

  /** It goes by the shards' last answers, so that a busy one holds no measurement up. */
  private void endFoundingIfDone() throws IOException {
    Member self = started.self();
    long placedHere =
        started.cluster().topology().placement(self.site()).stream()
            .filter(shard -> shard.process() == self.id())
            .count();
    if (founded.size() >= placedHere) {
      founding = false;
      data.endFounding();
    }
    shards.tell(shard ->
        shard.status().replicas().stream()
            .filter(replica -> replica.appliedIndex() > 0)
            .forEach(replica -> founded.add(replica.partition())));
  }

  private Store newStore(int index, Seat seat) throws IOException {
    Folder folder = data.folder(index);
    folders.add(folder);
    return new Store(
        folder,
        data.witness(index),
        keys,
        new SecureRandom(),
        DiskThreads.plain("log-" + index),
        DiskThreads.plain("snapshot-" + index),
        seat);
  }

  private CompletableFuture<Shard> replay(int index, Seat seat) {
    Store store = stores.get(index);
    var settings =
        new ShardSettings(
            started.self().endpoint(index),
            started.cluster().topology(),
            started.cluster().timings(),
            () -> founding,
            Tuning.DEFAULT
                .ofPartitions(started.cluster().partitions())
                .waiting(started.cluster().suspendAfter().toNanos(), patience())
                .trustingDisks(started.cluster().trustDisks())
                .leavingIndsToHlr(started.cluster().leaveIndsToHlr()),
            Release.CURRENT);
    return seat.fill(() -> {
      var core = new Shard(settings, store, new BufferedDrbg(), LOG::info);
      core.rememberNodes(data.knownNodes.nodes(), index == 0 ? this::keepNodes : _ -> {});
      core.report(vitals::latest);
      core.keepEvidence((name, text) -> Thread.startVirtualThread(() -> keep(name, text)));
      core.revealWith((suci, reply) -> revealers.reveal(suci, seat, reply));
      core.setClusterFile(started.clusterFingerprint());
      core.limitRebuilds(() -> vitals.roomBytes() / folders.size());
      subscribersRead.addAndGet(
          core.status().replicas().stream().mapToInt(ReplicaStatus::subscribers).sum());
      return core;
    });
  }

  private void keep(String fault, String text) {
    try {
      data.keepFault(fault, text);
    } catch (IOException e) {
      LOG.warn("Cannot keep {} in the data folder: {}", fault, e.toString());
    }
  }

  private void onShardFailure(Throwable failure) {
    if (failure instanceof OldImageException) {
      stores.forEach(Store::disavow);
      LOG.error("Stopping: {}", failure.getMessage());
      ExitStatus.OLD_IMAGE.halt();
    }
    onFailure(failure);
  }

  static void onFailure(Throwable failure) {
    if (failure instanceof SupersededException) {
      LOG.error("Stopping for good: {}", failure.getMessage());
      ExitStatus.SUPERSEDED.halt();
    }
    Reactor.stopProcess(failure);
  }

  private Patience patience() {
    Patience plain = Patience.of(started.cluster().rebuildAfter().toNanos());
    return started.cluster().standbys() ? plain.withStandbys(started.cluster().timings()) : plain;
  }
}
