package io.kestrel.node;

import io.kestrel.codec.Bulkhead;
import io.kestrel.codec.ClusterLevel;
import io.kestrel.codec.Level;
import io.kestrel.codec.Link;
import io.kestrel.node.context.Context;
import io.kestrel.node.disk.Checkpoints;
import io.kestrel.node.disk.GroupCommit;
import io.kestrel.node.health.Health;
import io.kestrel.node.link.Absentees;
import io.kestrel.node.link.Agents;
import io.kestrel.node.link.ClusterFiles;
import io.kestrel.node.link.Detours;
import io.kestrel.node.link.Neighbours;
import io.kestrel.node.notice.Backlog;
import io.kestrel.node.procedure.VectorMaker;
import io.kestrel.protocol.Timings;
import io.kestrel.raft.Pace;
import io.kestrel.raft.Transfers;
import io.kestrel.raft.Workspace;
import io.kestrel.state.table.Epochs;
import io.kestrel.state.table.ShardTables;
import io.kestrel.store.Memory;
import io.kestrel.store.Store;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The parts of a shard that all its partitions share. */
final class Services {
  final ShardSettings settings;
  final Store store;
  final Context context;
  final ClusterLevel level = new ClusterLevel(this::onRise);
  final Pace pace;
  final Memory memory = new Memory();
  final ShardTables tables;
  final Applies applies;
  final VectorMaker vectors;
  final GroupCommit log;
  final Checkpoints checkpoints;
  final Transfers transfers;
  final Workspace workspace = new Workspace();
  final Agents agents;
  final Neighbours neighbours;
  final ClusterFiles files;
  final Detours detours;
  final Backlog backlog;
  final Absentees absentees;
  final Rosters rosters;
  final Placement placement;
  final Grants grants;
  final Farewell farewell = new Farewell(this);
  final Offers offers = new Offers(this);
  final Digests digests = new Digests(this);
  final Health health;
  final Withdrawal withdrawal;
  final DiskDamage damage;
  final SiteKeys siteKeys;
  final Halts halts = new Halts(this);
  final Amnesia amnesia = new Amnesia(this);
  final List<Partition> hosted = new ArrayList<>();
  final @Nullable Partition[] hostedById;

  /** Those, and the {@link Arrivals} that the disk must keep. */
  final List<Partition> stored = new ArrayList<>();

  boolean stopping;

  /** The bytes of tables for which this shard has memory and disk left. */
  LongSupplier roomBytes = () -> Long.MAX_VALUE;

  final Consumer<String> say;
  private final Set<String> said = new HashSet<>();

  Services(ShardSettings settings, Store store, RandomGenerator random, Consumer<String> say) {
    this.settings = settings;
    this.store = store;
    this.say = say;
    hostedById = new Partition[settings.topology().partitions()];
    Timings timings = settings.timings();
    Tuning tuning = settings.tuning();
    context = new Context(settings.self(), timings, random, new Bulkhead(say, this::tidy));
    context.feedBytes = tuning.feedBytes();
    pace =
        new Pace(
            timings.roundTripNanos(),
            timings.heartbeatNanos(),
            timings.electionNanos(),
            tuning.settleNanos(),
            tuning.suspendNanos(),
            timings.callNanos(),
            tuning.windowEntries(),
            tuning.retainedEntries(),
            tuning.patience().standbys() ? tuning.windowEntries() / 8 : 0);
    tables = new ShardTables(memory, new Epochs.Rules(tuning.windowSeqs(), tuning.ceilingEpochs()));
    tables.raises = context.follower::onRaise;
    applies = new Applies(tables.lookahead, context.bulkhead);
    vectors = new VectorMaker(random);
    agents = new Agents(context);
    neighbours = new Neighbours(context, settings.topology().partitions());
    files = new ClusterFiles(context);
    detours = new Detours(context, neighbours);
    log = new GroupCommit(context, store, tuning.busyBytes(), neighbours::otherSitesFlushQuickly);
    checkpoints =
        new Checkpoints(context, store, log, tuning.minLogBytes(), tuning.maxLogBytes(), stored);
    transfers = new Transfers(pace);
    backlog = new Backlog(context, agents);
    absentees =
        new Absentees(
            context, neighbours, tuning.patience(), tuning.suspendNanos(), tuning.settleNanos());
    rosters = new Rosters(context, settings.topology(), neighbours, say);
    placement =
        new Placement(context, settings.topology(), neighbours, absentees, rosters, hostedById);
    health = new Health(context, neighbours, tuning.settleNanos(), say);
    withdrawal = new Withdrawal(this);
    damage = new DiskDamage(context, hosted, this::sayOnce);
    siteKeys = new SiteKeys(this);
    grants = new Grants(this, settings.topology().partitions());
    health.reconfigure(settings.topology());
  }

  private void onRise(Level higher) {
    context.setLevel(higher);
    if (store.level() != higher) {
      store.raise(higher);
      RecordKind.FILLER.write(0, _ -> {}, log); // So that an idle disk has it too.
      say.accept("the cluster's feature level is now " + higher.number());
    }
  }

  private void tidy() {
    level.links().forEach(Link::abandon);
    log.records().abandonFrame();
  }

  /** Takes a partition off the disk. */
  void erase(int partition) {
    RecordKind.DROP.write(partition, _ -> {}, log);
    log.afterFlush(() -> store.deleteSnapshot(partition));
  }

  /** Logs what would otherwise be repeated for each partition and each try. */
  void sayOnce(String line) {
    if (said.add(line)) {
      say.accept(line);
    }
  }
}
