package io.kestrel.node.procedure;

import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;
import io.kestrel.raft.Replica;
import io.kestrel.state.entry.Command;
import io.kestrel.state.eps.UnreadableException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps a subscriber whose reading throws from failing every list, backup and feed. The log notes
 * it, so that each later answer names it, and the feed makes up for it once it is resumed.
 */
final class BulkReads {
  private final Context context;
  private final PartitionLog log;

  BulkReads(Context context, PartitionLog log) {
    this.context = context;
    this.log = log;
  }

  void serve(Supplier<Answer> reader, long arrivedNanos, Consumer<Answer> reply) {
    Answer answer;
    try {
      answer = reader.get();
    } catch (UnreadableException at) {
      context.bulkhead.contain(at.fault, "the reading of " + Digits.unpack(at.imsi));
      withhold(at.imsi, arrivedNanos, () -> serve(reader, arrivedNanos, reply), reply);
      return;
    }
    reply.accept(answer);
  }

  private void withhold(long imsi, long arrivedNanos, Runnable again, Consumer<Answer> reply) {
    if (!context.level().atLeast(Level.V10)
        || log.replica.owner() == Replica.NO_OWNER
        || log.replica.isHalted()
        || !log.state().quarantine.mayWithhold(imsi)) {
      reply.accept(Refusal.BUSY.answer());
      return;
    }
    log.submit(
        new Command.Withhold(imsi),
        arrivedNanos,
        outcome -> {
          if (outcome instanceof Answer.Done) {
            again.run();
          } else {
            reply.accept(Refusal.BUSY.answer());
          }
        });
  }
}
