package io.kestrel.node;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.node.lane.Lane;
import io.kestrel.node.procedure.PartitionLog;
import io.kestrel.node.procedure.Procedures;
import io.kestrel.protocol.AirCall;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.NumberCall;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.SrrCall;
import io.kestrel.protocol.UlrCall;
import io.kestrel.raft.Replica;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Decides which requests a replica may serve in its present state. */
final class Reception {
  private final Partition partition;
  private final int id;
  private final Services shard;
  private final Context context;
  private final Replica<Answer> replica;
  private final PartitionLog log;
  private final Lane lane;
  private final Procedures procedures;
  private final Upkeep upkeep;

  Reception(Partition partition, Services shard, Procedures procedures, Upkeep upkeep) {
    this.partition = partition;
    this.shard = shard;
    this.procedures = procedures;
    this.upkeep = upkeep;
    id = partition.id();
    context = shard.context;
    replica = partition.replica;
    log = partition.log;
    lane = partition.lane;
  }

  // Each of these four takes its call if nothing is unusual, and else changes nothing.

  boolean serve(AirCall air, int caller, long callId) {
    return serves(air.imsi)
        && !upkeep.sharesItsHalf()
        && procedures.authenticate(air, caller, callId);
  }

  boolean serve(UlrCall ulr, long arrivedNanos, int caller, long callId) {
    boolean serves = serves(ulr.imsi);
    if (serves) {
      procedures.register(ulr, arrivedNanos, caller, callId);
    }
    return serves;
  }

  boolean serve(NumberCall number, int caller, long callId) {
    if (number.fresh || !serves(number.msisdn)) {
      return false;
    }
    log.state().numbers.find(number.msisdn, context.replies.begin(caller, callId));
    context.replies.end(number.msisdn);
    return true;
  }

  boolean serve(SrrCall srr, long arrivedNanos, int caller, long callId) {
    boolean serves = serves(srr.imsi);
    if (serves) {
      procedures.route(srr, arrivedNanos, caller, callId);
    }
    return serves;
  }

  void serve(Request request, long arrivedNanos, Consumer<Answer> reply) {
    if (context.isWithdrawn()
        || replica.isStateInDoubt()
        || (replica.isHalted() && request.operation().needsOwner())) {
      reply.accept(Refusal.NOT_HERE.answer());
    } else if (request instanceof Request.Keyed keyed && partition.halt.isAbout(keyed.key())) {
      reply.accept(Refusal.NOT_HERE.answer());
    } else if (request instanceof Request.Keyed keyed && log.state().isSetAside(keyed.key())) {
      context.count(Stat.CALLS_SET_ASIDE);
      boolean saysWhy = request instanceof Provision && context.level().atLeast(Level.V10);
      reply.accept((saysWhy ? Refusal.SET_ASIDE : Refusal.BUSY).answer());
    } else {
      // A request may wait while an entry throws.
      admit(
          request,
          arrivedNanos,
          answer ->
              reply.accept(replica.isStateInDoubt() ? request.operation().brokenOff() : answer));
    }
  }

  private void admit(Request request, long arrivedNanos, Consumer<Answer> reply) {
    if (!partition.isRunning()
        && (readsTheLastCopy(request)
            || (request instanceof Request.Authenticate
                && partition.isRecovering()
                && partition.issuesFromAKeptLane()))) {
      procedures.serve(request, arrivedNanos, reply);
    } else if (!isInService()) {
      reply.accept(Refusal.NOT_HERE.answer());
    } else if (standsAside()) {
      reply.accept(Refusal.NOT_HERE.answer());
    } else if (partition.isApart() && isBetterServedElsewhere(request)) {
      reply.accept(Refusal.NOT_HERE.answer());
    } else if (request instanceof Request.Authenticate && leavesVectorsToAnotherSite()) {
      reply.accept(Refusal.NOT_HERE.answer());
    } else if (partition.isApart() && request instanceof Request.Change) {
      reply.accept(Refusal.BUSY.answer());
    } else if (needsACover(request) && mayLackACover()) {
      reply.accept(Refusal.BUSY.answer());
    } else if (request instanceof Maintenance.EndDoubt && !partition.isInDoubt()) {
      reply.accept(Refusal.NOT_HERE.answer());
    } else if (restsOnClaims(request)) {
      procedures.serve(
          request,
          arrivedNanos,
          answer -> reply.accept(hidesADoubt() ? request.operation().brokenOff() : answer));
    } else {
      procedures.serve(request, arrivedNanos, reply);
    }
  }

  private boolean serves(long key) {
    return !context.isWithdrawn()
        && isInService()
        && !partition.isApart()
        && !partition.halted
        && !standsAside()
        && !log.state().isSetAside(key);
  }

  private boolean standsAside() {
    return partition.comparer.isOdd() && shard.neighbours.anotherSiteServes(id);
  }

  private boolean isInService() {
    return partition.isRunning() && partition.announced().readiness() != Readiness.GONE;
  }

  /**
   * The surcharge and the feed are how callers learn that history was lost. Before level 7, writes
   * rest on lifted versions.
   */
  private boolean needsACover(Request request) {
    return (request instanceof Maintenance.GetSurcharge get && get.fresh())
        || request instanceof Feed.Read
        || ((request instanceof Provision.Put || request instanceof Provision.Delete)
            && !log.state().level().atLeast(Level.V7));
  }

  private boolean readsTheLastCopy(Request request) {
    return switch (request.operation()) {
      case SCAN_LOCALLY,
          GET_LOCALLY,
          GET_ITEMS_LOCALLY,
          GET_MMES_LOCALLY,
          GET_SWAP_STEPS,
          GET_KEPT_STEPS,
          GET_SURCHARGE_LOCALLY,
          GUESS_NUMBER ->
          isWhole() && !shard.neighbours.reachesAnotherSite(id);
      default -> false;
    };
  }

  /**
   * An old disk is stale as any local read may be, but an empty or damaged one has gaps. A replica
   * that has had a successor must know that this got no further.
   */
  private boolean isWhole() {
    if (lane.isNew() || replica.appliedIndex() == 0) {
      return false;
    }
    return (partition.isRecovering() && !lane.isDamaged())
        || (partition.tenure.descent().original()
            && shard.placement.isAheadOnNoSibling(id, replica.stored()));
  }

  private static boolean restsOnClaims(Request request) {
    return (request instanceof Request.FindNumber find && find.fresh())
        || request instanceof Provision.ClaimNumber;
  }

  /** Whether changes may have been lost, and the agents have yet to hear so. */
  private boolean hidesADoubt() {
    long doubt = log.state().numbers.doubt();
    return (doubt != 0 && doubt != partition.announcedDoubt())
        || upkeep.awaitsACover()
        || mayLackACover();
  }

  /**
   * A waiver or two lost disks may have lost history. The first recovery to end covers that, and
   * until then no other site runs but a waived one.
   */
  private boolean mayLackACover() {
    return (!shard.neighbours.anotherSiteRuns(id) && !replica.hasRecoveredFarPeer())
        || (log.state().epochs.isNew(replica.waiver())
            && IntStream.range(0, Endpoint.SITES)
                .anyMatch(site ->
                    (replica.waivedSites() & 1 << site) != 0
                        && shard.neighbours.reaches(site, id)));
  }

  /** Even an AIR is, since the keys may have changed. */
  private boolean isBetterServedElsewhere(Request request) {
    return (request instanceof Request.Change || request.operation().issuesVectors())
        && shard.neighbours.anotherSiteServes(id);
  }

  /** With a silent former holder on each half of the INDs, any vector could spoil theirs. */
  private boolean leavesVectorsToAnotherSite() {
    return upkeep.sharesItsHalf()
        && IntStream.range(0, Endpoint.SITES)
            .anyMatch(site ->
                site != context.site()
                    && !log.state().epochs.sharesItsHalf(site)
                    && shard.neighbours.servesAt(site, id));
  }
}
