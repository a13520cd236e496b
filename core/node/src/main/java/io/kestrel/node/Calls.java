package io.kestrel.node;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Link;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.ToShard;
import io.kestrel.protocol.AirCall;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CallBounds;
import io.kestrel.protocol.CallHead;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.NumberCall;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.SrrCall;
import io.kestrel.protocol.Topology;
import io.kestrel.protocol.UlrCall;
import io.kestrel.state.eps.Searches;
import io.kestrel.store.Lookahead;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the calls for partitions, and serves them in order once their rows are in the cache.
 *
 * <p>An AIR, a ULR, a number's look-up and an SRR are read into places that are reused, and tried
 * on the flat path. That either takes the call or changes nothing. Only then is a {@link Request}
 * made, for the general code.
 */
final class Calls {
  private static final int AT_ONCE = 64;

  private enum Kind {
    AIR,
    ULR,
    NUMBER,
    SRR,
    OTHER
  }

  /** The place of one call. Its kind says which of the last five fields has its request. */
  private static final class Pending {
    Kind kind = Kind.OTHER;
    int caller;
    long id;
    long arrivedNanos;
    int partition;
    final AirCall air = new AirCall();
    final UlrCall ulr = new UlrCall();
    final NumberCall number = new NumberCall();
    final SrrCall srr = new SrrCall();
    @Nullable Request other;

    Request request() {
      return switch (kind) {
        case AIR -> air.toRequest();
        case ULR -> ulr.toRequest();
        case NUMBER -> number.toRequest();
        case SRR -> srr.toRequest();
        case OTHER -> Objects.requireNonNull(other);
      };
    }
  }

  private final Services shard;
  private final Context context;
  private final Partitions partitions;
  private final Topology topology;
  private final Lookahead lookahead;
  private final Pending[] pending = new Pending[AT_ONCE];
  private int count;

  Calls(Services shard, Partitions partitions) {
    this.shard = shard;
    context = shard.context;
    this.partitions = partitions;
    topology = shard.settings.topology();
    lookahead = shard.tables.lookahead;
    Arrays.setAll(pending, _ -> new Pending());
    context.replies.setSuccessors(this::successorOf);
  }

  /**
   * Takes the request that follows the head if it is of a usual kind, and returns whether it was.
   */
  boolean addIfUsual(Link link, CallHead head, Decoder request) {
    Pending call = pending[count];
    long key;
    if (request.takeIf(AirCall.TAG)) {
      CallBounds.check(call.air.read(request));
      call.kind = Kind.AIR;
      key = call.air.imsi;
    } else if (request.takeIf(UlrCall.TAG)) {
      CallBounds.check(call.ulr.read(request));
      call.kind = Kind.ULR;
      key = call.ulr.imsi;
    } else if (request.takeIf(NumberCall.TAG)) {
      CallBounds.check(call.number.read(request));
      call.kind = Kind.NUMBER;
      key = call.number.msisdn;
    } else if (request.takeIf(SrrCall.TAG)) {
      CallBounds.check(call.srr.read(request));
      call.kind = Kind.SRR;
      key = call.srr.imsi;
    } else {
      return false;
    }
    add(call, link, head, topology.partitionOf(key));
    return true;
  }

  void add(Link link, CallHead head, Request request, int partition) {
    Pending call = pending[count];
    call.kind = Kind.OTHER;
    call.other = request;
    add(call, link, head, partition);
  }

  private void add(Pending call, Link link, CallHead head, int partition) {
    call.caller = context.replies.callerOf(link);
    call.id = head.id;
    call.arrivedNanos = head.arrivedNanos;
    call.partition = partition;
    if (++count == AT_ONCE) {
      serve();
    }
  }

  /** Call it before any event that must come after the calls so far. */
  void serve() {
    if (count == 0) {
      return;
    }
    for (int i = 0; i < count; i++) {
      try {
        expect(pending[i]);
      } catch (RuntimeException fault) {
        context.bulkhead.contain(fault, "a row was not fetched ahead");
      }
    }
    lookahead.fetch();
    for (int i = 0; i < count; i++) {
      try {
        if (!serveFlat(pending[i])) {
          serveInGeneral(pending[i]);
        }
      } catch (RuntimeException | StackOverflowError fault) {
        fail(pending[i], fault);
      }
    }
    count = 0;
  }

  /** Only an entry changes the state, but a write may have been proposed. */
  private void fail(Pending call, Throwable fault) {
    Request request = call.request();
    call.other = null;
    context.bulkhead.contain(fault, Halts.nameOf(request) + " has failed");
    context.replies.send(call.caller, call.id, Digits.NONE, request.operation().brokenOff());
  }

  void serve(Neighbour sender, ToShard.Detour detour) {
    CallBounds.check(detour.air());
    Consumer<Answer> reply = answer -> sender.send(new ToShard.Return(detour.id(), answer));
    try {
      serve(
          topology.partitionOf(detour.air().key()),
          detour.air(),
          context.nowNanos() - Math.clamp(detour.ageNanos(), 0, 2 * context.timings.callNanos()),
          reply);
    } catch (RuntimeException | StackOverflowError fault) {
      context.bulkhead.contain(fault, Halts.nameOf(detour.air()) + " has failed");
      reply.accept(Refusal.BUSY.answer());
    }
  }

  private void serve(int id, Request request, long arrivedNanos, Consumer<Answer> reply) {
    Partition hosted = partitions.get(id);
    Partition partition = hosted != null ? hosted : partitions.retirees.get(id);
    if (partition == null) {
      reply.accept(Refusal.NOT_HERE.answer());
    } else if (hosted != null && hasExpired(arrivedNanos)) {
      context.count(Stat.CALLS_EXPIRED);
      // Our clock may have jumped. Another try of an AIR is harmless, so its agent judges the age.
      boolean declines = request instanceof Request.Authenticate && !partition.isCutOff();
      reply.accept((declines ? Refusal.NOT_HERE : Refusal.BUSY).answer());
    } else {
      partition.reception.serve(request, arrivedNanos, reply);
    }
  }

  /** Adds the rows that the call will read at once. */
  private void expect(Pending call) {
    Partition partition = partitions.get(call.partition);
    if (partition == null) {
      return;
    }
    if (call.kind == Kind.AIR) {
      partition.lane.expect(partition.machine.state().subscribers, call.air.imsi, lookahead);
    } else if (call.kind == Kind.NUMBER) {
      partition.machine.state().numbers.expect(call.number.msisdn, lookahead);
    } else if (call.kind == Kind.SRR && !call.srr.mayStore) {
      partition.machine.state().subscribers.expectSrr(call.srr.imsi, lookahead);
    }
  }

  private boolean serveFlat(Pending call) {
    Partition partition = partitions.get(call.partition);
    if (partition == null || hasExpired(call.arrivedNanos)) {
      return false;
    }
    Reception reception = partition.reception;
    return switch (call.kind) {
      case AIR -> reception.serve(call.air, call.caller, call.id);
      case ULR -> reception.serve(call.ulr, call.arrivedNanos, call.caller, call.id);
      case NUMBER -> reception.serve(call.number, call.caller, call.id);
      case SRR -> reception.serve(call.srr, call.arrivedNanos, call.caller, call.id);
      case OTHER -> false;
    };
  }

  private void serveInGeneral(Pending call) {
    context.count(Stat.CALLS_OFF_FLAT_PATH, call.kind == Kind.OTHER ? 0 : 1);
    Request request = call.request();
    long key = request instanceof Request.Keyed keyed ? keyed.key() : Digits.NONE;
    Consumer<Answer> reply = context.replies.to(call.caller, call.id, key);
    serve(
        call.partition,
        request,
        call.arrivedNanos,
        request instanceof Request.Authenticate air ? orElsewhere(air, call, reply) : reply);
    call.other = null;
  }

  /** An AIR that this replica declines goes to another site. */
  private Consumer<Answer> orElsewhere(
      Request.Authenticate air, Pending call, Consumer<Answer> reply) {
    int caller = call.caller;
    int id = call.partition;
    long arrivedNanos = call.arrivedNanos;
    return answer -> {
      if (Refusal.NOT_HERE.matches(answer)) {
        Partition here = partitions.get(id);
        long keysIndex = here == null ? Long.MAX_VALUE : here.log.state().keysIndex();
        Link link = context.replies.linkOf(caller);
        int missedSites = link == null ? 0 : shard.agents.missedSites(link);
        shard.detours.sendOn(air, id, keysIndex, missedSites, arrivedNanos, reply);
      } else {
        reply.accept(answer);
      }
    };
  }

  private boolean hasExpired(long arrivedNanos) {
    return context.nanosSince(arrivedNanos) > context.timings.callNanos();
  }

  private long successorOf(long key) {
    Partition here = partitions.get(topology.partitionOf(key));
    Searches searches = here == null ? null : here.machine.state().eps.searches;
    return searches != null && searches.anyIsSwapping()
        ? searches.successorInASwap(key)
        : Digits.NONE;
  }
}
