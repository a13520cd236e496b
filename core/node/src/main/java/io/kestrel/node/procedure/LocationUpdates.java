package io.kestrel.node.procedure;

import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscription;
import io.kestrel.state.PartitionState;
import io.kestrel.state.entry.Command;
import io.kestrel.state.eps.Overtakings;
import io.kestrel.state.eps.Registrations;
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
   * @param heldUpIndex for a ULR that was held up, an entry that came before it was sent; else 0
   */
  void serve(
      Request.UpdateLocation request,
      long route,
      long heldUpIndex,
      long arrivedNanos,
      Consumer<Answer> reply) {
    long hostKey = request.mme().host().key();
    OptionalLong sent =
        context.sendingTimes.by(
            hostKey,
            Hashes.endToEndId(hostKey, request.requestKey()),
            (route & Carrier.RELAYED) != 0,
            context.nowNanos());
    long leastAgeNanos = arrivedNanos - sent.orElse(arrivedNanos);
    // Its MME's later requests have come by another way, so a relay has held it up.
    boolean late = leastAgeNanos > context.timings.callNanos();
    var update =
        new Update(
            late ? request.asRetransmitted() : request, route, heldUpIndex, arrivedNanos, reply);
    if (leastAgeNanos > context.timings.failoverNanos()
        && !log.state().eps.registrations.applied.wasAppliedAfter(0, request)) {
      update.refuse(Refusal.OLD_COPY); // What has followed it may be too old to be protected.
    } else {
      update.submit();
    }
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

  private final class Update extends Submission {
    private final Request.UpdateLocation request;
    private final long route;
    private final long heldUpIndex;
    private final long arrivedNanos;
    private final Consumer<Answer> reply;

    /**
     * The entry at which it was first blocked, or a later report, or 0. It was in order until then.
     */
    private long blockedIndex;

    /**
     * A registration that it once yielded to, but that proved to be of an earlier request; or 0.
     */
    private long earlierIndex;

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
      super(log, false, arrivedNanos);
      this.request = request;
      this.route = route;
      this.heldUpIndex = heldUpIndex;
      this.arrivedNanos = arrivedNanos;
      this.reply = reply;
    }

    void submit() {
      gaveWay = isOvertaken();
      submit(!log.state().eps.registrations.holds(request.mme()));
    }

    private void submit(boolean withNames) {
      named = withNames;
      submittedNanos = context.nowNanos();
      log.submit(this, arrivalIndex(), sentIndex());
    }

    private long arrivalIndex() {
      return Math.max(earlierIndex, blockedIndex > 0 ? blockedIndex : log.indexAt(arrivedNanos));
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

    private long sentIndex() {
      if (!request.retransmitted()) {
        return suspect ? blockedIndex : 0;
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
      return log.state()
          .notices
          .blocks(request.imsi(), request.mme().host().key(), route, context.site());
    }

    @Override
    protected void onResult(Answer outcome) {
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
      } else if (reason == Refusal.STRAGGLER && !gaveWay && datesItselfLater()) {
        submit();
      } else if (reason == Refusal.OLD_COPY && !gaveWay && succeededEarlier()) {
        gaveWay = true;
        submit(true);
      } else if ((reason == Refusal.OLD_COPY || reason == Refusal.STRAGGLER) && passesReports()) {
        submit();
      } else {
        refuse(reason);
      }
    }

    /** It need not yield to requests that were here before it arrived, and shared its delay. */
    private boolean datesItselfLater() {
      Registrations registrations = log.state().eps.registrations;
      if (request.retransmitted() || suspect || registrations.isRefusedAsOldSim(request)) {
        return false;
      }
      long knownIndex = arrivalIndex();
      long index = registrations.indexIfProposedBy(request.imsi(), knownIndex, arrivedNanos);
      earlierIndex = Math.max(earlierIndex, index);
      return index > knownIndex;
    }

    /**
     * While no MME is registered, a delivered text speaks for none that a suspect could displace.
     */
    private boolean passesReports() {
      if (!suspect
          || gaveWay
          || request.retransmitted()
          || context.nanosSince(arrivedNanos) > context.timings.blockedNanos()) {
        return false;
      }
      long index = log.state().eps.registrations.indexIfOnlyReported(request.imsi(), blockedIndex);
      if (index <= blockedIndex) {
        return false;
      }
      blockedIndex = index;
      return true;
    }

    /** Whether an attempt that its agent gave up took effect, and was then superseded. */
    private boolean succeededEarlier() {
      return request.isRepeated()
          && !request.retransmitted()
          && log.state()
              .eps
              .registrations
              .applied
              .wasAppliedAfter(log.indexAt(arrivedNanos), request);
    }

    private Subscription subscription() {
      PartitionState state = log.state();
      if (gaveWay) {
        context.count(Stat.UPDATES_OVERTAKEN);
        return state.eps.registrations.subscriptionOfOvertaken(request);
      }
      return state.eps.records.subscription(state.subscribers.find(request.imsi()));
    }

    private void block() {
      PartitionState state = log.state();
      suspect |= state.notices.insists(request.imsi(), request.mme().host().key());
      if (state.eps.registrations.isRefusedAsOldSim(request)) {
        refuse(Refusal.NOTICE_IN_FLIGHT);
        return;
      }
      if (blockedIndex == 0) {
        context.count(Stat.UPDATES_BLOCKED);
        blockedIndex = log.appliedIndex();
      }
      // A retransmission may have taken effect before, so its place in the order is not known.
      if ((overtaking == null || gaveWay) && !request.retransmitted()) {
        stopWatching();
        overtaking = log.state().eps.registrations.overtakings.watch(request);
      }
      blocked.add(this);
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
