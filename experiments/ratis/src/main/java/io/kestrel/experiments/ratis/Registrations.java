package io.kestrel.experiments.ratis;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * Maps an IMSI to its MME. A request is pairs of longs (IMSI, MME), whose MME a query ignores. An
 * answer is pairs of (MME, log index of that registration): the former one for an update.
 */
final class Registrations extends BaseStateMachine {
  static final int PAIR_BYTES = 2 * Long.BYTES;

  private record Registration(long mme, long index) {}

  private static final Registration NONE = new Registration(0, 0);

  private final Map<Long, Registration> byImsi = new ConcurrentHashMap<>();

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    ByteBuffer in = entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer();
    ByteBuffer out = ByteBuffer.allocate(in.remaining());
    while (in.hasRemaining()) {
      Registration old = byImsi.put(in.getLong(), new Registration(in.getLong(), entry.getIndex()));
      write(old == null ? NONE : old, out);
    }
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(message(out));
  }

  @Override
  public CompletableFuture<Message> query(Message request) {
    ByteBuffer in = request.getContent().asReadOnlyByteBuffer();
    ByteBuffer out = ByteBuffer.allocate(in.remaining());
    for (int at = in.position(); at < in.limit(); at += PAIR_BYTES) {
      write(byImsi.getOrDefault(in.getLong(at), NONE), out);
    }
    return CompletableFuture.completedFuture(message(out));
  }

  static Message message(ByteBuffer pairs) {
    return Message.valueOf(ByteString.copyFrom(pairs.array()));
  }

  private static void write(Registration registration, ByteBuffer out) {
    out.putLong(registration.mme()).putLong(registration.index());
  }
}
