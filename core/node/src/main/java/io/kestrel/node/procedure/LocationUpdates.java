package io.kestrel.node.procedure;

import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.protocol.Age;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscription;
import io.kestrel.raft.Ticket;
import io.kestrel.state.PartitionState;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.UlrEntry;
import io.kestrel.state.eps.EpsPart;
import io.kestrel.state.eps.Overtakings;
import io.kestrel.state.notice.Carrier;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes ULRs through the log. Each is answered as its entry is applied, and so ahead of any notice
 * that a later entry owes. One that a live copy blocks is submitted again when that has ended, or
 * when another ULR has overtaken it.
 */
final class LocationUpdates {
  /** How often a waiting ULR has a cancel repeated that its MME must accept first. */
  private static final long REPEAT_NANOS = 100_000_000;

  private final Context context;
  private final PartitionLog log;
  private final List<Update> blocked = new ArrayList<>();

  LocationUpdates(Context context, PartitionLog log) {
    this.context = context;
    this.log = log;
  }

  /**
   * Registers an MME.
   *
   * @param route the way that the ULA will take
   */
  void serve(
      Request.UpdateLocation request,
      long route,
      Age age,
      long arrivedNanos,
      Consumer<Answer> reply) {
    long heldUpIndex = age.isHeldUp() ? log.indexAt(arrivedNanos - age.heldUpNanos()) : 0;
    long leastAgeNanos = leastAgeNanos(request.mme(), request.requestKey(), route, arrivedNanos);
    boolean late = isLate(leastAgeNanos);
    var update =
        new Update(
            late ? request.asRetransmitted() : request, route, heldUpIndex, arrivedNanos, reply);
    if (leastAgeNanos > context.timings.failoverNanos()
        && !log.state().eps.applied.wasAppliedAfter(0, request)) {
      update.refuse(Refusal.OLD_COPY); // What has followed it may be too old to be protected.
    } else {
      update.submit();
    }
  }

  /** How old its End-to-End id shows a ULR to have been when it arrived. */
  long leastAgeNanos(ServingNode mme, long requestKey, long route, long arrivedNanos) {
    if (context.sendingTimes.isEmpty()) {
      return 0;
    }
    long hostKey = mme.host().key();
    OptionalLong sent =
        context.sendingTimes.by(
            hostKey,
            Hashes.endToEndId(hostKey, requestKey),
            (route & Carrier.RELAYED) != 0,
            context.nowNanos());
    return arrivedNanos - sent.orElse(arrivedNanos);
  }

  /** Whether its MME's later requests have come by another way, so that a relay has held it up. */
  boolean isLate(long leastAgeNanos) {
    return leastAgeNanos > context.timings.callNanos();
  }

  /**
   * Goes on with one of the {@link PromptUlrs} whose entry has not succeeded.
   *
   * @param request has its route in place of a connection
   */
  void resume(
      Request.UpdateLocation request,
      long datedIndex,
      Answer result,
      Ticket ticket,
      Consumer<Answer> reply) {
    var update = new Update(request, request.connection(), 0, ticket.bornNanos(), reply);
    update.datedIndex = datedIndex;
    update.submittedNanos = ticket.askedNanos();
    update.onResult(result, ticket);
  }

  void tick() {
    if (blocked.isEmpty()) {
      return;
    }
    List<Update> waiting = List.copyOf(blocked);
    blocked.clear();
    for (Update update : waiting) {
      if (update.isOvertaken() || !update.isBlocked()) {
        update.submit();
      } else if (context.nanosSince(update.arrivedNanos) > context.timings.blockedNanos()) {
        update.refuse(Refusal.NOTICE_IN_FLIGHT);
      } else if (update.callsForCopy()) {
        update.submit();
      } else {
        blocked.add(update);
      }
    }
  }

  boolean isIdle() {
    return blocked.isEmpty();
  }

  void close() {
    blocked.forEach(update -> update.refuse(Refusal.BUSY));
    blocked.clear();
  }

  private final class Update extends LateRequest {
    private final Request.UpdateLocation request;
    private final long route;

    /** If it was held up, an entry that came before it was sent; else 0. */
    private final long heldUpIndex;

    private final long arrivedNanos;

    private boolean wasBlocked;

    private Overtakings.@Nullable Watch overtaking;
    private boolean gaveWay;
    private long submittedNanos;

    /** Whether it was sent before its MME took a revocation, and so may be the old SIM's. */
    private boolean suspect;

    /** Whether the command has the MME's names, and not just their fingerprint. */
    private boolean named;

    Update(
        Request.UpdateLocation request,
        long route,
        long heldUpIndex,
        long arrivedNanos,
        Consumer<Answer> reply) {
      super(LocationUpdates.this.log, arrivedNanos, reply);
      this.request = request;
      this.route = route;
      this.heldUpIndex = heldUpIndex;
      this.arrivedNanos = arrivedNanos;
    }

    @Override
    long imsi() {
      return request.imsi();
    }

    @Override
    void submit() {
      gaveWay = isOvertaken();
      submit(!log.state().eps.registrations.holds(request.mme().fingerprint()));
    }

    private void submit(boolean withNames) {
      named = withNames;
      submittedNanos = context.nowNanos();
      datedIndex = Math.max(datedIndex, log.indexAt(arrivedNanos));
      super.submit();
    }

    @Override
    protected Command command() {
      if (gaveWay) {
        return new Command.Overtaken(context.site(), request.via(route));
      }
      // Like a retransmission, a suspect yields to what has registered while it waited.
      Request.UpdateLocation ulr = suspect ? request.asRetransmitted() : request;
      return named
          ? new Command.Call(context.site(), ulr.via(route))
          : new Command.Register(context.site(), ulr, route);
    }

    @Override
    long sentIndex() {
      if (!request.retransmitted()) {
        return suspect ? datedIndex : 0;
      }
      long hostKey = request.mme().host().key();
      OptionalLong dated =
          context.sendingTimes.before(hostKey, Hashes.endToEndId(hostKey, request.requestKey()));
      return Math.max(heldUpIndex, dated.isPresent() ? log.indexAt(dated.getAsLong()) : 0);
    }

    boolean isOvertaken() {
      return overtaking != null && overtaking.hasFired();
    }

    boolean callsForCopy() {
      return context.nanosSince(submittedNanos) >= REPEAT_NANOS
          && log.state().notices.needsCopy(request.imsi(), request.mme().host().key());
    }

    boolean isBlocked() {
      PartitionState state = log.state();
      return state.notices.blocks(request.imsi(), request.mme().host().key(), route, context.site())
          || (state.level().atLeast(Level.V8) && state.eps.ulrs.mayBringOldSim(asEntry()));
    }

    @Override
    boolean hasYielded(Answer result) {
      if (!(result instanceof Answer.Refused(Refusal reason))
          || gaveWay
          || request.retransmitted()) {
        return false;
      }
      return switch (reason) {
        case STRAGGLER -> !isOvertaken();
        case OLD_COPY -> suspect && !succeededEarlier();
        default -> false;
      };
    }

    @Override
    boolean mayFollow(long index) {
      EpsPart eps = log.state().eps;
      if (suspect) {
        // While no MME is registered, a delivered text speaks for none that a suspect could
        // displace.
        return context.nanosSince(arrivedNanos) <= context.timings.blockedNanos()
            && !eps.registrations.hasMme(imsi())
            && eps.recent.obstacle(index, datedIndex, stamp -> stamp.report()) == 0;
      }
      // Requests that this replica had proposed before this one reached its agent are older.
      return !eps.ulrs.isRefusedAsOldSim(asEntry())
          && eps.recent.obstacle(
                  index,
                  datedIndex,
                  stamp -> !stamp.report() && stamp.askedNanos() - arrivedNanos < 0)
              == 0;
    }

    @Override
    void conclude(Answer outcome) {
      if (!(outcome instanceof Answer.Refused(Refusal reason))) {
        stopWatching();
        reply.accept(new Answer.Registered(subscription()));
      } else if (reason == Refusal.CONFLICT) {
        context.count(Stat.MMES_NAMED_AGAIN);
        submit(true);
      } else if (reason == Refusal.NOTICE_IN_FLIGHT) {
        block();
      } else if (reason == Refusal.STRAGGLER && !gaveWay && isOvertaken()) {
        submit();

      } else if (reason == Refusal.OLD_COPY && !gaveWay && succeededEarlier()) {
        gaveWay = true;
        submit(true);

      } else {
        refuse(reason);
      }
    }

    /**
     * Whether a copy has taken effect since it arrived, and was then superseded. That is an attempt
     * that its agent gave up, or its MME's retransmission.
     */
    private boolean succeededEarlier() {
      return !request.retransmitted()
          && log.state().eps.applied.wasAppliedAfter(log.indexAt(arrivedNanos), request);
    }

    private Subscription subscription() {
      PartitionState state = log.state();
      if (gaveWay) {
        context.count(Stat.UPDATES_OVERTAKEN);
        return state.eps.ulrs.subscriptionOfOvertaken(request);
      }
      return state.eps.records.subscription(state.subscribers.find(request.imsi()));
    }

    private void block() {
      PartitionState state = log.state();
      suspect |= state.notices.insists(request.imsi(), request.mme().host().key());
      if (state.eps.ulrs.isRefusedAsOldSim(asEntry())) {
        refuse(Refusal.NOTICE_IN_FLIGHT);
        return;
      }
      if (!wasBlocked) {
        context.count(Stat.UPDATES_BLOCKED);
        wasBlocked = true;
        datedIndex = log.appliedIndex(); // It was in order until here.
      }
      // A retransmission may have taken effect before, so its place in the order is not known.
      if ((overtaking == null || gaveWay) && !request.retransmitted()) {
        stopWatching();
        overtaking = log.state().eps.overtakings.watch(request);
      }
      blocked.add(this);
    }

    private UlrEntry asEntry() {
      return UlrEntry.of(context.site(), request);
    }

    private void stopWatching() {
      if (overtaking != null) {
        overtaking.close();
      }
    }

    void refuse(Refusal reason) {
      switch (reason) {
        case NOTICE_IN_FLIGHT -> context.count(Stat.UPDATES_REFUSED_NOTICE_IN_FLIGHT);
        case STRAGGLER -> context.count(Stat.UPDATES_REFUSED_STRAGGLER);
        case OLD_COPY ->
            context.count(
                heldUpIndex == 0
                    ? Stat.UPDATES_REFUSED_RETRANSMITTED
                    : Stat.UPDATES_REFUSED_HELD_UP);
        case BUSY, FATE_UNKNOWN -> context.count(Stat.UPDATES_REFUSED_UNAVAILABLE);
        default -> {} // The subscription's own answer.
      }
      stopWatching();
      reply.accept(reason.answer());
    }
  }
}
