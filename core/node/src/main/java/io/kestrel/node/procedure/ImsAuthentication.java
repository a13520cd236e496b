package io.kestrel.node.procedure;

import io.kestrel.aka.Sqn;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ImsAnswer;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.Refusal;
import io.kestrel.state.PartitionState;
import io.kestrel.state.table.SubscriberTable;
import java.util.function.Consumer;

/**
 * Answers MARs. The entry that stores the S-CSCF also reserves the SEQ, and the replica that
 * proposed it makes the vector as it applies that entry. So the keys are never out of date.
 */
final class ImsAuthentication {
  private final Context context;
  private final PartitionLog log;
  private final Authentication lte;
  private final VectorMaker maker;

  ImsAuthentication(Context context, PartitionLog log, Authentication lte) {
    this.context = context;
    this.log = log;
    this.lte = lte;
    maker = lte.maker();
  }

  void serve(ImsRequest.Challenge mar, long arrivedNanos, Consumer<Answer> reply) {
    if (!context.level().atLeast(mar.level())) {
      reply.accept(Refusal.BUSY.answer());
    } else if (!mar.resynchronises()) {
      reserve(mar, arrivedNanos, reply);
    } else {
      log.query(
          arrivedNanos,
          current -> {
            if (current) {
              resynchronise(mar, arrivedNanos, reply);
            } else {
              reply.accept(Refusal.BUSY.answer());
            }
          });
    }
  }

  /** TS 33.102 6.3.5: a counter that the card would accept is left alone, which disarms replays. */
  private void resynchronise(ImsRequest.Challenge mar, long arrivedNanos, Consumer<Answer> reply) {
    PartitionState state = log.state();
    int row = state.subscribers.find(mar.key());
    if (row == SubscriberTable.NO_ROW) {
      reply.accept(Refusal.USER_UNKNOWN.answer());
      return;
    }
    maker.useKeysOf(state.subscribers, row);
    long sqn = maker.sqnOf(mar.resynchronisation());
    context.count(sqn < 0 ? Stat.BAD_AUTS : Stat.RESYNCHRONISATIONS);
    long nextSeq = state.ims.assignments.nextSeq(row);
    if (sqn >= 0 && Sqn.seq(sqn) >= nextSeq) {
      long seq = Sqn.seq(sqn) + 1;
      boolean isOurs = seq <= state.epochs.boundFor(state.subscribers.offset(row));
      long lead = isOurs ? lte.shortLead(state.epochs) : lte.leadAbove(seq);
      reserve(mar.from(seq + lead), arrivedNanos, reply);
    } else if (sqn >= 0 && nextSeq - Sqn.seq(sqn) > Sqn.DELTA) {
      refuse(reply); // The phone's next attach walks the card up.
    } else {
      reserve(mar, arrivedNanos, reply);
    }
  }

  private void reserve(ImsRequest.Challenge mar, long arrivedNanos, Consumer<Answer> reply) {
    if (!lte.logCoversLosses()) {
      refuse(reply);
      return;
    }
    log.submitAbridged(
        mar,
        arrivedNanos,
        answer -> reply.accept(answer instanceof Answer.Done ? vectorFor(mar.key()) : answer));
  }

  private Answer vectorFor(long imsi) {
    PartitionState state = log.state();
    int row = state.subscribers.find(imsi);
    maker.useKeysOf(state.subscribers, row);
    context.count(Stat.VECTORS);
    return ImsAnswer.ofVector(maker.makeForIms(state.ims.assignments.lastSeq(row)));
  }

  private void refuse(Consumer<Answer> reply) {
    context.count(Stat.VECTORS_UNAVAILABLE);
    reply.accept(Refusal.VECTORS_UNAVAILABLE.answer());
  }
}
