package io.kestrel.node.procedure;

import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.node.state.Command;
import io.kestrel.node.state.PartitionLog;
import io.kestrel.node.state.PartitionState;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Takes ULRs through the log. Each is answered as its entry is applied, and so ahead of any notice
 * that a later entry owes. One that a live copy blocks is submitted again when that has ended.
 */
final class LocationUpdates {
  private static final long BLOCKED_NANOS = 1_000_000_000L;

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
   * @param sentIndex for a ULR that was held up, an entry that came before it was sent; else 0
   */
  void serve(
      Request.UpdateLocation request,
      long route,
      long sentIndex,
      long arrivedNanos,
      Consumer<Answer> reply) {
    new Update(request, route, sentIndex, arrivedNanos, reply).submit();
  }

  void tick() {
    if (blocked.isEmpty()) {
      return;
    }
    List<Update> waiting = List.copyOf(blocked);
    blocked.clear();
    for (Update update : waiting) {
      if (context.nanosSince(update.arrivedNanos) > BLOCKED_NANOS) {
        update.reply.accept(Refusal.BUSY.answer());
      } else if (update.isBlocked()) {
        blocked.add(update);
      } else {
        update.submit();
      }
    }
  }

  boolean isIdle() {
    return blocked.isEmpty();
  }

  void close() {
    blocked.forEach(update -> update.reply.accept(Refusal.BUSY.answer()));
    blocked.clear();
  }

  private final class Update implements Consumer<Answer> {
    private final Request.UpdateLocation request;
    private final long route;
    private final long sentIndex;
    private final long arrivedNanos;
    private final Consumer<Answer> reply;

    Update(
        Request.UpdateLocation request,
        long route,
        long sentIndex,
        long arrivedNanos,
        Consumer<Answer> reply) {
      this.request = request;
      this.route = route;
      this.sentIndex = sentIndex;
      this.arrivedNanos = arrivedNanos;
      this.reply = reply;
    }

    void submit() {
      submit(log.state().registrations.commandFor(context.site(), request, route));
    }

    private void submit(Command command) {
      log.submitSentAfter(command, arrivedNanos, sentIndex, this);
    }

    boolean isBlocked() {
      return log.state()
          .notices
          .blocks(request.imsi(), request.mme().host().key(), route, context.site());
    }

    @Override
    public void accept(Answer outcome) {
      if (outcome instanceof Answer.Done) {
        PartitionState state = log.state();
        int row = state.subscribers.find(request.imsi());
        reply.accept(new Answer.Registered(state.records.subscription(row)));
      } else if (Refusal.CONFLICT.matches(outcome)) {
        context.count(Stat.MMES_NAMED_AGAIN);
        submit(new Command.Call(context.site(), request.via(route)));
      } else if (Refusal.BUSY.matches(outcome) && isBlocked()) {
        context.count(Stat.UPDATES_BLOCKED);
        blocked.add(this);
      } else {
        reply.accept(outcome);
      }
    }
  }
}
