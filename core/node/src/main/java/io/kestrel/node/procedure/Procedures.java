package io.kestrel.node.procedure;

import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.node.lane.Lane;
import io.kestrel.node.notice.Deliveries;
import io.kestrel.node.state.Command;
import io.kestrel.node.state.MessageWaiting;
import io.kestrel.node.state.PartitionLog;
import io.kestrel.node.state.PartitionState;
import io.kestrel.node.state.SubscriberTable;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/** Takes each request of one partition to the lane, through the log, or through a query. */
public final class Procedures {
  /** An answer that waits for a condition, or at the longest until a time. */
  private record Held(long untilNanos, BooleanSupplier releasesEarly, Runnable answer) {}

  private final Context context;
  private final PartitionLog log;
  private final Authentication authentication;
  private final Deliveries deliveries;
  private final IntToLongFunction nextSeq;
  private final List<Held> held = new ArrayList<>();

  public Procedures(
      Context context,
      PartitionLog log,
      Lane lane,
      Authentication authentication,
      Deliveries deliveries) {
    this.context = context;
    this.log = log;
    this.authentication = authentication;
    this.deliveries = deliveries;
    nextSeq = row -> lane.shownSeq(row, log.state().subscribers.offset(row), log.state().epochs);
  }

  public void serve(Request request, long arrivedNanos, Consumer<Answer> reply) {
    switch (request) {
      case Request.Authenticate air -> authentication.serve(air, arrivedNanos, reply);
      case Request.UpdateLocation ulr -> register(ulr, arrivedNanos, reply);
      case Request.Purge pur -> purge(pur, arrivedNanos, reply);
      case Request.EnforceBar bar -> {
        deliveries.onBarIgnored(bar.imsi(), bar.hostKey());
        change(bar, arrivedNanos, reply);
      }
      case Request.RouteSms srr -> routeSms(srr, arrivedNanos, reply);
      case Request.FindNumber find ->
          read(find.fresh(), arrivedNanos, reply, () -> log.state().numbers.find(find.msisdn()));
      case Request.Get get ->
          read(
              get.fresh(), arrivedNanos, reply, () -> log.state().records.get(get.imsi(), nextSeq));
      case Request.Scan scan ->
          read(scan.fresh(), arrivedNanos, reply, () -> log.state().records.scan(scan, nextSeq));
      case Request.GetMmes _ -> read(true, arrivedNanos, reply, () -> log.state().records.mmes());
      case Request.GetProfiles _ ->
          read(
              true, arrivedNanos, reply, () -> new Answer.Profiles(log.state().records.profiles()));
      case Request.Put put -> provision(put, arrivedNanos, reply);
      case Request.Delete delete -> provision(delete, arrivedNanos, reply);
      case Request.Change change -> change(change, arrivedNanos, reply);
      case Request.GetStatus _, Request.Waive _ -> reply.accept(Refusal.NOT_HERE.answer());
    }
  }

  public void tick() {
    authentication.tick();
    if (!held.isEmpty()) {
      List<Held> due = new ArrayList<>();
      held.removeIf(one ->
          (context.nanosSince(one.untilNanos) >= 0 || one.releasesEarly.getAsBoolean())
              && due.add(one));
      due.forEach(one -> one.answer.run());
    }
  }

  /** Drops the held answers. Their callers time out, and so learn that the fate is unknown. */
  public void close() {
    held.clear();
  }

  public boolean isIdle() {
    return held.isEmpty();
  }

  private void change(Request.Change request, long arrivedNanos, Consumer<Answer> done) {
    log.submit(new Command.Call(context.site(), request), arrivedNanos, done);
  }

  private void read(
      boolean fresh, long arrivedNanos, Consumer<Answer> reply, Supplier<Answer> reader) {
    if (fresh) {
      log.query(
          arrivedNanos, current -> reply.accept(current ? reader.get() : Refusal.BUSY.answer()));
    } else {
      reply.accept(reader.get());
    }
  }

  private void register(Request.UpdateLocation request, long arrivedNanos, Consumer<Answer> reply) {
    updateLocation(
        log.state().registrations.commandFor(context.site(), request),
        request,
        arrivedNanos,
        reply);
  }

  private void updateLocation(
      Command command, Request.UpdateLocation request, long arrivedNanos, Consumer<Answer> reply) {
    log.submit(
        command,
        arrivedNanos,
        outcome -> {
          if (outcome instanceof Answer.Done) {
            acknowledge(request, arrivedNanos, reply);
          } else if (Refusal.CONFLICT.matches(outcome)) {
            context.count(Stat.MMES_NAMED_AGAIN);
            updateLocation(new Command.Call(context.site(), request), request, arrivedNanos, reply);
          } else {
            reply.accept(outcome);
          }
        });
  }

  /** A copy of an earlier cancel may still reach this MME. The ULA must come after it. */
  private void acknowledge(
      Request.UpdateLocation request, long arrivedNanos, Consumer<Answer> reply) {
    long quietNanos = deliveries.answerableNanos(request.imsi(), request.mme().host().key());
    if (context.nanosSince(quietNanos) >= 0) {
      confirm(request, arrivedNanos, reply);
    } else if (quietNanos - arrivedNanos > context.timings.callNanos()) {
      reply.accept(Refusal.FATE_UNKNOWN.answer());
    } else {
      context.count(Stat.ANSWERS_HELD);
      held.add(new Held(quietNanos, () -> false, () -> confirm(request, arrivedNanos, reply)));
    }
  }

  /** Success, unless the registration was superseded or barred while its answer was held. */
  private void confirm(Request.UpdateLocation request, long arrivedNanos, Consumer<Answer> reply) {
    PartitionState state = log.state();
    int row = state.subscribers.find(request.imsi());
    if (row == SubscriberTable.NO_ROW || !state.registrations.isLatest(row, request)) {
      reply.accept(Refusal.FATE_UNKNOWN.answer());
    } else if (state.registrations.ignoresBar(row, request)) {
      change(
          new Request.EnforceBar(request.imsi(), request.mme().host().key()),
          arrivedNanos,
          outcome ->
              reply.accept(
                  (outcome instanceof Answer.Done ? Refusal.BARRED : Refusal.FATE_UNKNOWN)
                      .answer()));
    } else {
      reply.accept(new Answer.Registered(state.records.subscription(row)));
    }
  }

  /** A PUR yields to any registration since its arrival, so that must be known closely. */
  private void purge(Request.Purge request, long arrivedNanos, Consumer<Answer> reply) {
    if (context.nanosSince(arrivedNanos) < context.timings.heartbeatNanos()) {
      log.submitFresh(new Command.Call(context.site(), request), arrivedNanos, reply);
    } else {
      change(request, arrivedNanos, reply);
    }
  }

  /** An SRR for an absent subscriber is a write. The local copy guesses which kind this one is. */
  private void routeSms(Request.RouteSms request, long arrivedNanos, Consumer<Answer> reply) {
    if (MessageWaiting.mustStore(request, log.state().messageWaiting.route(request))) {
      change(request, arrivedNanos, reply);
      return;
    }
    log.query(
        arrivedNanos,
        current -> {
          Answer answer =
              current ? log.state().messageWaiting.route(request) : Refusal.BUSY.answer();
          if (MessageWaiting.mustStore(request, answer)) {
            change(request, arrivedNanos, reply);
          } else {
            reply.accept(answer);
          }
        });
  }

  /** Each site authenticates from its own copy, so a change waits briefly for the third as well. */
  private void provision(Request.Change request, long arrivedNanos, Consumer<Answer> reply) {
    change(
        request,
        arrivedNanos,
        outcome -> {
          if (outcome instanceof Answer.Refused
              || (outcome instanceof Answer.Stored stored && stored.created())) {
            reply.accept(outcome);
          } else {
            long index = log.appliedIndex();
            long waitNanos =
                Math.min(
                    context.timings.electionNanos(),
                    context.timings.callNanos() - context.nanosSince(arrivedNanos));
            held.add(
                new Held(
                    context.nowNanos() + waitNanos,
                    () -> log.everywhereIndex() >= index,
                    () -> reply.accept(outcome)));
          }
        });
  }
}
