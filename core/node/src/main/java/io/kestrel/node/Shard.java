package io.kestrel.node;

import io.kestrel.codec.Core;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.Link;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.ToShard;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CallBounds;
import io.kestrel.protocol.CallHead;
import io.kestrel.protocol.Counter;
import io.kestrel.protocol.DeliveredReport;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Relief;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Reveal;
import io.kestrel.protocol.Running;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import io.kestrel.protocol.Topology;
import io.kestrel.raft.Envelope;
import io.kestrel.state.table.ShardTables;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.store.Opened;
import io.kestrel.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One thread of a node. It owns a set of partitions outright, so nothing here takes a lock. */
public final class Shard implements Core {
  private final Services services;
  private final Context context;
  private final Store store;
  private final Partitions partitions;
  private final Calls calls;
  private final SwapWatch swaps = new SwapWatch();
  private final Opened opened;
  private final CallHead head = new CallHead();
  private final DeliveredReport delivered = new DeliveredReport();
  private Supplier<List<Counter>> processCounters = List::of;
  private boolean started;

  /** An unvouched disk gets its new witness between two batches. */
  private boolean vouching;

  private long turnNanos;
  private long tickNanos;
  private long pulseNanos;
  private long heartbeatNanos;

  /** Reads the whole store, which can take seconds. */
  public Shard(ShardSettings settings, Store store, RandomGenerator random, Consumer<String> log) {
    this(settings, store, random, log, null);
  }

  /** The same for a simulation, in which entries throw. */
  public Shard(
      ShardSettings settings,
      Store store,
      RandomGenerator random,
      Consumer<String> log,
      ShardTables.@Nullable Tripwire tripwire) {
    this.store = store;
    services = new Services(settings, store, random, log);
    services.tables.tripwire = tripwire;
    services.tables.bulkhead = services.context.bulkhead;
    context = services.context;
    partitions = new Partitions(services, store);
    calls = new Calls(services, partitions);
    opened = store.open(partitions);
    services.applies.run();
    services.level.raise(store.level());
    opened.damage().forEach(log);
    if (store.hasAside()) {
      log.accept("the files named aside-* keep what this disk had before a repair");
    }
    log.accept(
        "read "
            + partitions.all().size()
            + " partitions; "
            + (opened.vouched() ? "the disk is vouched for" : "recovering from the other sites"));
  }

  /** The cluster file has changed. Partitions move by themselves. */
  public void reconfigure(Topology topology) {
    services.placement.reconfigure(topology);
    services.rosters.reconfigure(topology);
    services.health.reconfigure(topology);
  }

  /**
   * Has the list of nodes outlast the process, since its next cluster file may be an outdated one.
   * Call it before the start, with what {@code keep} was last given.
   */
  public void rememberNodes(Set<KnownNode> kept, Consumer<Set<KnownNode>> keep) {
    services.rosters.recall(kept, keep);
  }

  /** Takes the fingerprint of the whole cluster file, which is only shown. */
  public void setClusterFile(int id) {
    services.files.setOwn(id);
  }

  /** A drained shard gives its work to the other nodes of its site. */
  public void setDrained(boolean drained) {
    services.health.setDrained(drained && context.level().atLeast(Level.V7));
  }

  /** Whether the agent inside this node should send its peers to other agents. */
  public boolean givesUpPeers() {
    return services.health.givesUp(Relief.PEERS);
  }

  /** Adds what the core cannot see, such as its disk's free space, to each {@link #status}. */
  public void report(Supplier<List<Counter>> counters) {
    processCounters = counters;
  }

  /** Names who has the home network's keys. It must answer on this shard's thread. */
  public void revealWith(BiConsumer<Reveal, Consumer<Answer>> revealer) {
    services.context.revealer = revealer;
  }

  /** Has a text kept under its name for each entry that throws. It has no keys. */
  public void keepEvidence(BiConsumer<String, String> keep) {
    services.halts.evidence = keep;
  }

  /** Says for how many more bytes of tables this shard has memory and disk. */
  public void limitRebuilds(LongSupplier roomBytes) {
    services.roomBytes = roomBytes;
  }

  /** Writes every partition afresh, as after a change of the master key. */
  public void rewriteFiles() {
    partitions.rewriteFiles();
  }

  /** Gives its work away, and calls back within 20 s. See {@link Farewell}. */
  public void stop(Runnable stopped) {
    services.farewell.begin(stopped);
  }

  /** Every copy that the site may count on, dormant or not. */
  public List<StoredLog> storedLogs() {
    return services.stored.stream()
        .filter(copy -> !copy.tenure.is(Dormancy.STANDBY))
        .map(Partition::storedLog)
        .toList();
  }

  /** The replicas and counters, as {@link Maintenance.GetStatus} gives them. */
  public Answer.Status status() {
    List<Counter> counters = new ArrayList<>(context.counters());
    counters.add(new Counter("applies_off_flat_path_total", services.tables.ulrsOffFlatPath));
    counters.add(new Counter("bugs_contained_total", context.bulkhead.count()));
    counters.add(new Counter("table_bytes", tableBytes()));
    counters.add(new Counter("phones_attached", sumOf(SubscriberTable::attached)));
    counters.add(new Counter("phones_roaming", sumOf(SubscriberTable::roaming)));
    counters.add(new Counter("held_bytes", services.memory.heldBytes()));
    counters.add(
        new Counter(
            "disk_stalled", services.log.isStalled() || services.checkpoints.isHung() ? 1 : 0));
    counters.add(
        new Counter("notices_refused_lately", services.backlog.wasRefusedLately() ? 1 : 0));
    counters.add(new Counter("notices_queued", services.backlog.size()));
    counters.add(new Counter("site_agent_links", services.agents.heardAtThisSite()));
    counters.add(
        new Counter(
            "site_agent_reload_refused", services.agents.anyAtThisSiteRefusedAReload() ? 1 : 0));
    counters.add(new Counter("disk_full", services.log.isFull() ? 1 : 0));
    counters.add(new Counter("batches_off_flat_path", store.batchesPastSpool()));

    counters.add(
        new Counter(
            "replicas_being_filled",
            partitions.all().stream()
                .filter(p -> p.isRecovering() && (p.lane.isNew() || p.lane.isDamaged()))
                .count()));

    counters.add(
        new Counter(
            "replicas_in_doubt", partitions.all().stream().filter(Partition::isInDoubt).count()));
    counters.add(new Counter("disk_damaged_lately", services.damage.wasFoundLately() ? 1 : 0));
    counters.add(
        new Counter(
            "replicas_after_loss",
            partitions.all().stream().filter(p -> p.log.state().epochs.hasUnwaivedLoss).count()));
    counters.add(
        new Counter(
            "outrun_sites",
            partitions.all().stream()
                .mapToInt(p -> p.replica.outrunSites())
                .reduce(0, (some, more) -> some | more)));
    counters.addAll(partitions.counters());
    counters.addAll(services.health.counters());
    counters.addAll(services.files.counters());
    counters.addAll(
        context.follower.counters(
            partitions.all().stream().map(p -> p.log.state().subscribers.coverage).toList()));
    counters.addAll(processCounters.get());
    counters.add(
        new Counter(
            "lanes_unreported",
            partitions.all().stream()
                .filter(p -> p.lane.report(p.log.state().epochs) != null)
                .count()));
    return new Answer.Status(
        partitions.all().stream().map(Partition::status).toList(),
        counters,
        services.neighbours.reachable(),
        context.level(),
        Stream.concat(
                Stream.of(new Running(context.self, services.settings.release())),
                services.level.links().stream()
                    .map(link -> new Running(link.peer(), link.peerRelease())))
            .distinct()
            .toList());
  }

  @Override
  public void setTime(long nowNanos) {
    context.setTime(nowNanos);
    if (!started) {
      start();
    }
  }

  @Override
  public void onDialling() {
    context.dials.onBegin();
  }

  @Override
  public void onDialAnswered(long roundTripNanos) {
    context.dials.onAnswer(roundTripNanos);
  }

  @Override
  public void onOpen(Link link) {
    services.level.onOpen(link);
    if (link.peer().role() == Endpoint.Role.AGENT) {
      context.replies.onOpen(link);
      services.agents.onOpen(link);
      partitions.all().forEach(partition -> link.send(partition.announcedToAgents()));
      partitions.retirees.announceTo(link);
    } else {
      services.neighbours.onOpen(link);
      if (services.withdrawal.leaves(services.neighbours.at(link))) {
        return;
      }
      services.rosters.send(services.neighbours.at(link));
      partitions.all().forEach(partition -> link.send(partition.announced()));
      partitions.departures.announceTo(link);
      Endpoint self = services.settings.self();
      if (link.peer().site() == self.site() && link.peer().process() != self.process()) {
        services.neighbours.recollection.tell(services.neighbours.at(link));
      }
      if (link.peer().site() == self.site()) {
        partitions.retirees.tell(services.neighbours.at(link));
        services.grants.tell(services.neighbours.at(link));
      }
      link.send(new ToShard.Listed());
    }
  }

  @Override
  public void onMessage(Link link, Decoder message) {
    if (services.level.onMessage(message)) {
      return;
    }
    if (link.peer().role() == Endpoint.Role.AGENT) {
      fromAgent(link, message);
    } else {
      Neighbour sender = services.neighbours.at(link);
      if (!services.neighbours.readRepeated(sender, message, partitions)) {
        fromShard(sender, message);
      }
    }
  }

  @Override
  public void onClose(Link link) {
    calls.serve();
    services.level.onClose(link);
    if (link.peer().role() == Endpoint.Role.AGENT) {
      context.replies.onClose(link);
      services.agents.onClose(link);
    } else {
      services.neighbours.onClose(link);
    }
  }

  @Override
  public void startWrites() {
    calls.serve();
    long sealed = services.log.sealedNumber();
    if (!vouching) {
      services.log.endTurn();
    }
    if (services.log.sealedNumber() != sealed) {
      services.checkpoints.endTurn(); // One can begin only between two batches.
    }
  }

  @Override
  public void endTurn() {
    calls.serve();
    services.applies.run();
    if (services.health.onTurn(context.nanosSince(turnNanos))) {
      endWindow();
    }
    turnNanos = context.nowNanos();
    if (context.nanosSince(tickNanos) >= Timings.TICK_NANOS) {
      tickNanos = Timings.beatOf(context.nowNanos(), Timings.TICK_NANOS);
      tick();
    }
    if (!vouching) {
      services.log.endTurn();
      services.checkpoints.endTurn();
      services.applies.run();
    }
    services.workspace.setGathersReads(services.log.isBusy());
    services.transfers.proceed(context.nowNanos());
    services.agents.endTurn();
  }

  private void start() {
    started = true;
    turnNanos = context.nowNanos();
    tickNanos = context.nowNanos() - Timings.TICK_NANOS;
    pulseNanos = context.nowNanos() - context.timings.pulseNanos();
    heartbeatNanos = context.nowNanos() - context.timings.heartbeatNanos();
    services.log.start(opened.lastBatch());
    if (opened.vouched()) {
      services.neighbours.lineage.onVouchedStart(store.diskId(), opened.lastBatch());
      services.neighbours.recollection.load(store);
    } else {
      services.siteKeys.forgetAll();
    }
    partitions.start(opened.vouched(), !opened.damage().isEmpty());
    services.amnesia.start(opened.lastBatch() > 0 && opened.damage().isEmpty());
    // A folder that the operator has emptied leaves nothing to set aside.
    if (!opened.damage().isEmpty() && store.hasAside()) {
      services.damage.raiseAlarm();
    }
    if (!opened.vouched()) {
      // From here on it is each replica's recovery note that says what cannot be trusted.
      services.log.afterFlush(() -> {
        vouching = true;
        store.vouch(() -> vouching = false);
      });
    }
  }

  private void tick() {
    services.withdrawal.observe();
    if (context.nanosSince(pulseNanos) >= context.timings.pulseNanos()) {
      pulseNanos = Timings.beatOf(context.nowNanos(), context.timings.pulseNanos());
      services.neighbours.lineage.setFlushed(store.diskId(), services.log.flushedNumber());
      services.neighbours.sendHeartbeats(
          services.log.flushesQuickly(),
          services.log.canWrite() && !services.checkpoints.isHung(),
          id -> partitions.get(id) != null);
    }
    if (context.nanosSince(heartbeatNanos) >= context.timings.heartbeatNanos()) {
      heartbeatNanos = Timings.beatOf(context.nowNanos(), context.timings.heartbeatNanos());
      services.agents.sendHeartbeats();
      services.withdrawal.tick();
      services.placement.drained = services.health.givesUp(Relief.PARTITIONS);
      services.absentees.tick(services.stopping, services.placement.drained);
      services.memory.giveBack(context.nowNanos());
      context.follower.tick();
      services.neighbours.look();
      services.grants.tick();
      services.neighbours.recollection.save(store);
      services.siteKeys.tick();
      services.amnesia.tick();
      services.rosters.forgetNeedlessNodes(services.placement::isServedHere);
      partitions.fetchMissing();
      askForMending();
    }
    services.backlog.tick();
    services.detours.tick();
    services.digests.tick();
    partitions.tick();
  }

  private void endWindow() {
    if (services.transfers.areUnderWay()
        || partitions.all().stream().anyMatch(Partition::isCatchingUp)) {
      services.health.onCopying();
    }
    long tableBytes = tableBytes();
    services.digests.setTableBytes(tableBytes);
    services.health.endWindow(
        tableBytes, services.roomBytes.getAsLong(), services.agents.isSiteOverloaded());
  }

  private long sumOf(ToIntFunction<SubscriberTable> count) {
    return partitions.all().stream().map(p -> p.log.state().subscribers).mapToInt(count).sum();
  }

  private long tableBytes() {
    return partitions.all().stream().mapToLong(Partition::bytes).sum();
  }

  private void askForMending() {
    partitions.all().stream()
        .filter(partition -> partition.isInDoubt() && partition.log.isOwner())
        .mapToInt(Partition::id)
        .min()
        .ifPresent(id -> services.agents.sendToOneProcess(new ToAgent.Mend(id)));
    swaps.look(partitions.all(), context.nowNanos(), services.agents::sendToOneProcess);
  }

  private void fromAgent(Link link, Decoder message) {
    if (message.takeIf(CallHead.TAG)) {
      takeCall(link, message);
      context.count(Stat.CALLS);
    } else if (message.takeIf(DeliveredReport.TAG)) {
      Partition partition = partitions.get(delivered.read(message).partition);
      if (partition != null) {
        partition.deliveries.onEnded(delivered.copyId, delivered.outcome);
      }
    } else {
      fromAgent(link, ToNode.decode(message));
    }
  }

  private void takeCall(Link link, Decoder message) {
    head.read(message);
    try {
      if (!calls.addIfUsual(link, head, message)) {
        serve(link, Request.decode(message));
      }
    } catch (RuntimeException | StackOverflowError fault) {
      context.bulkhead.containUnlessMalformed(fault, link, "a call has failed");
      link.send(new ToAgent.Reply(head.id, Refusal.FATE_UNKNOWN.answer()));
    }
  }

  private void fromAgent(Link link, ToNode message) {
    switch (message) {
      case ToNode.Call _, ToNode.Delivered _ ->
          throw new IllegalStateException("it is read in place");
      case ToNode.Heartbeat heartbeat -> {
        services.agents.onHeartbeat(link, heartbeat);
        services.files.onAgent(link.peer(), heartbeat.clusterFile());
        heartbeat.samples().forEach(one -> context.sendingTimes.add(one, context.nowNanos()));
      }
      case ToNode.Reaches reaches -> {
        calls.serve();
        services.agents.onReaches(link, reaches);
      }
      case ToNode.BetweenAgents between -> services.agents.onBetweenAgents(link, between);
      case ToNode.KeysChanged news -> services.siteKeys.learn(news.change());
      case ToNode.Tried tried -> services.agents.onTried(tried);
      case ToNode.Disconnected disconnected -> {
        calls.serve();
        services.agents.onDisconnected(disconnected.connection());
      }
    }
  }

  /** The request follows the {@link #head} that was last read. */
  private void serve(Link link, Request request) {
    CallBounds.check(request);
    if (request instanceof Maintenance.Forget forget && forget.partition() == 0) {
      // Each agent has its own list of the MMEs that a migration's Reset must reach.
      services.agents.broadcast(new ToAgent.Retired(forget.hostKey()));
    }
    switch (request) {
      case Request.Keyed keyed ->
          calls.add(link, head, request, services.settings.topology().partitionOf(keyed.key()));
      case Request.Partitioned partitioned ->
          calls.add(link, head, request, partitioned.partition());
      case Maintenance.GetStatus _ -> link.send(new ToAgent.Reply(head.id, status()));
      case Maintenance.DrainNode(boolean drained) -> {
        setDrained(drained);
        link.send(new ToAgent.Reply(head.id, Answer.DONE));
      }
      case Maintenance.BackedUp report -> {
        context.follower.onReport(report, services.settings.topology());
        link.send(new ToAgent.Reply(head.id, Answer.DONE));
      }
      case Maintenance.Suspend(int site) -> {
        services.absentees.orderSuspension(site);
        link.send(new ToAgent.Reply(head.id, Answer.DONE));
      }
      case Maintenance.SetAside(int id, long index) -> {
        Partition partition = partitions.get(id);
        if (partition != null) {
          partition.halt.order(index);
        }
        link.send(new ToAgent.Reply(head.id, Answer.DONE));
      }
      case Maintenance.Waive waive -> {
        partitions
            .all()
            .forEach(partition ->
                partition.replica.waive(waive.site(), waive.orderId(), head.arrivedNanos));
        link.send(new ToAgent.Reply(head.id, Answer.DONE));
      }
    }
  }

  private void fromShard(Neighbour sender, Decoder message) {
    switch (services.neighbours.read(sender, message)) {
      case ToShard.Replication(int id, Envelope envelope) ->
          partitions.receive(sender, id, envelope.heading(), envelope.message());
      case ToShard.Offer(int id, int restarts, byte[] records, int piece) -> {
        Partition partition = partitions.get(id);
        if (partition != null) {
          services.health.onCopying();
          partition.lane.offer(records, restarts, piece);
        }
      }
      case ToShard.Granted granted -> services.grants.onGranted(sender, granted);
      case ToShard.Noted _ -> services.grants.release();
      case ToShard.Want want -> partitions.onWant(sender, want.partition());
      case ToShard.Handed handed -> partitions.onHanded(sender, handed);
      case ToShard.Condition condition -> services.health.onCondition(sender.endpoint(), condition);
      case ToShard.Ailing ailing -> services.withdrawal.onAiling(sender, ailing);
      case ToShard.Prospect prospect ->
          services.health.sickness.onProspect(sender.endpoint(), prospect);
      case ToShard.Detour detour -> calls.serve(sender, detour);
      case ToShard.Return back -> services.detours.onReturn(sender, back);
      case ToShard.CheckKeys question -> {
        Partition partition = partitions.get(question.partition());
        sender.send(new ToShard.KeysChecked(partition != null && partition.hasEnded(question)));
      }
      case ToShard.KeysChanged news -> services.siteKeys.learn(news.change());
      case ToShard.KeysEnded news -> services.siteKeys.histories.onHeard(sender, news);
      case ToShard.Hosting hosting when sender.endpoint().site() == context.site() ->
          services.siteKeys.learn(hosting);
      case ToShard.Heartbeat _,
          ToShard.Age _,
          ToShard.EarlierMove _,
          ToShard.Remembered _,
          ToShard.Remembers _,
          ToShard.KeysChecked _,
          ToShard.Hosting _,
          ToShard.Dropped _,
          ToShard.Holds _,
          ToShard.Listed _,
          ToShard.Missed _,
          ToShard.Withdrawn _,
          ToShard.Parted _,
          ToShard.Seen _,
          ToShard.Roster _ -> {}
    }
  }
}
