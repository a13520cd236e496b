package io.kestrel.node.procedure;

import io.kestrel.node.context.Context;
import io.kestrel.node.lane.Lane;
import io.kestrel.node.notice.Deliveries;
import io.kestrel.node.state.Command;
import io.kestrel.node.state.PartitionLog;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Provision;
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
  private final LocationUpdates updates;
  private final SmsRouting routing;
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
    updates = new LocationUpdates(context, log);
    routing = new SmsRouting(context, log);
    nextSeq = row -> lane.shownSeq(row, log.state().subscribers.offset(row), log.state().epochs);
  }

  public void serve(Request request, long arrivedNanos, Consumer<Answer> reply) {
    switch (request) {
      case Request.Authenticate air -> authentication.serve(air, arrivedNanos, reply);
      case Request.UpdateLocation ulr -> register(ulr, 0, arrivedNanos, reply);
      case Request.HeldUp(long ageNanos, Request.UpdateLocation ulr) ->
          register(ulr, log.indexAt(arrivedNanos - ageNanos), arrivedNanos, reply);
      case PeerReport.Purge pur -> purge(pur, arrivedNanos, reply);
      case Request.RouteSms srr -> routing.serve(srr, arrivedNanos, reply);
      case Request.FindNumber find ->
          read(find.fresh(), arrivedNanos, reply, () -> log.state().numbers.find(find.msisdn()));
      case Provision.Get get ->
          read(
              get.fresh(), arrivedNanos, reply, () -> log.state().records.get(get.imsi(), nextSeq));
      case Provision.Scan scan ->
          read(scan.fresh(), arrivedNanos, reply, () -> log.state().records.scan(scan, nextSeq));
      case Maintenance.GetMmes _ ->
          read(true, arrivedNanos, reply, () -> log.state().records.mmes());
      case Provision.GetProfiles _ ->
          read(
              true, arrivedNanos, reply, () -> new Answer.Profiles(log.state().records.profiles()));
      case Provision.Put put -> provision(put, arrivedNanos, reply);
      case Provision.Delete delete -> provision(delete, arrivedNanos, reply);
      case Request.Change change -> change(change, arrivedNanos, reply);
      case Maintenance.GetStatus _, Maintenance.Waive _ -> reply.accept(Refusal.NOT_HERE.answer());
    }
  }

  public void tick() {
    authentication.tick();
    updates.tick();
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
    updates.close();
  }

  public boolean isIdle() {
    return held.isEmpty() && updates.isIdle();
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

  private void register(
      Request.UpdateLocation request, long sentIndex, long arrivedNanos, Consumer<Answer> reply) {
    updates.serve(
        request, deliveries.routeOf(request.connection()), sentIndex, arrivedNanos, reply);
  }

  /** A PUR yields to any registration since its arrival, so that must be known closely. */
  private void purge(PeerReport.Purge request, long arrivedNanos, Consumer<Answer> reply) {
    if (context.nanosSince(arrivedNanos) < context.timings.heartbeatNanos()) {
      log.submitFresh(new Command.Call(context.site(), request), arrivedNanos, reply);
    } else {
      change(request, arrivedNanos, reply);
    }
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
