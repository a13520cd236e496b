package io.kestrel.agent;

import io.kestrel.agent.messages.Asked;
import io.kestrel.agent.messages.NodeRequests;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.messages.Results;
import io.kestrel.agent.overload.Arrival;
import io.kestrel.agent.peers.Origin;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.client.Call;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A request that we serve, from its arrival to its answer. The record is then used for another. */
// Only a record that has been opened is read.
@SuppressWarnings("NullAway.Init")
final class Transaction extends Call {
  /** Relays a request that names a number, if its holder is another HSS's. */
  interface Elsewhere {
    /** {@code imsi} is {@link Digits#NONE} if none of our subscribers has the number. */
    boolean takes(long imsi);
  }

  PeerLink link;
  Origin origin;
  final Envelope envelope = new Envelope();
  private final BiConsumer<Transaction, Answer> finish;
  Asked asked;
  long subscriber;

  /** Also set for a request that was held up: its sender may have repeated it another way. */
  boolean retransmitted;

  /** The greatest age at arrival of a request that was held up and has no T flag; else -1. */
  private long heldUpNanos;

  boolean hostRouted;
  long arrivedNanos;
  long readNanos;

  /** What its gate knows it by. */
  int place;

  /** The next retransmission that waits for the same answer. */
  @Nullable Transaction retry;

  @Nullable Elsewhere elsewhere;

  /** The last subscriber that was asked because it seemed to have the request's number. */
  long holder = Digits.NONE;

  Transaction(BiConsumer<Transaction, Answer> finish) {
    this.finish = finish;
  }

  @Override
  protected void onAnswer(Answer answer) {
    finish.accept(this, answer);
  }

  /** Takes the request whose fields the link holds, and whose AVPs {@link #envelope} has kept. */
  void open(PeerLink link, Origin origin, Message request, Arrival arrival, long nowNanos) {
    retry = null;
    holder = Digits.NONE;
    RequestFields fields = link.fields();
    this.link = link;
    this.origin = origin;

    this.asked = Asked.of(request.command(), fields);
    this.subscriber = fields.subscriber();
    // Vectors are as good late as early, so an AIR's wait does not count against its call.
    this.arrivedNanos =
        request.command() == Command.AUTHENTICATION_INFORMATION ? nowNanos : arrival.arrivedNanos();
    this.retransmitted = request.isRetransmitted() || arrival.isHeldUp();
    this.heldUpNanos =
        retransmitted && !request.isRetransmitted()
            ? Math.max(0, arrivedNanos - arrival.echoNanos())
            : -1;
    this.hostRouted = fields.has(Avp.DESTINATION_HOST);
    this.readNanos = arrival.readNanos();
  }

  Command command() {
    return asked.command();
  }

  long requestKey() {
    return Hashes.requestKey(origin.hostKey(), envelope.endToEndId());
  }

  Request marked(Request request) {
    if (heldUpNanos >= 0 && request instanceof Request.UpdateLocation update) {
      return new Request.HeldUp(heldUpNanos, update);
    }
    return retransmitted ? NodeRequests.retransmitted(request) : request;
  }

  /** Whether it reports a change, so that its original may have made one. */
  boolean isUpdate() {
    return command() != Command.AUTHENTICATION_INFORMATION
        && command() != Command.SEND_ROUTING_INFO_FOR_SM;
  }

  /** Busy says that nothing happened, which we cannot know of a retransmitted update. */
  Result busy() {
    return retransmitted && isUpdate() ? fateUnknown() : Result.base(origin.rule().busyCode());
  }

  /** 3004 would have the peer try the other sites. A code that the operator chose stands. */
  Result busyEverywhere() {
    Result busy = busy();
    return busy.equals(Result.TOO_BUSY) ? Result.UNABLE_TO_COMPLY : busy;
  }

  Result resultOf(Answer answer) {
    return answer instanceof Answer.Refused(Refusal reason)
        ? Results.of(command(), reason, busy(), fateUnknown())
        : Results.of(asked, answer);
  }

  Result fateUnknown() {
    return Result.base(origin.rule().fateUnknownCode());
  }
}
