package io.kestrel.agent;

import io.kestrel.agent.messages.Asked;
import io.kestrel.agent.messages.NodeRequests;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.peers.Origin;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Request;
import org.jspecify.annotations.Nullable;

/** A request that we serve, from its arrival to its answer. */
final class Transaction {
  /** Relays a request that names a number, if its holder is another HSS's. */
  interface Elsewhere {
    /** {@code imsi} is {@link Digits#NONE} if none of our subscribers has the number. */
    boolean takes(long imsi);
  }

  final PeerLink link;
  final Origin origin;
  final Envelope envelope;
  final Asked asked;
  final long subscriber;

  /** Also set for a request that was held up: its sender may have repeated it another way. */
  final boolean retransmitted;

  /** The greatest age at arrival of a request that was held up and has no T flag; else -1. */
  private final long heldUpNanos;

  final boolean hostRouted;
  final long arrivedNanos;
  final long readNanos;

  /** The next retransmission that waits for the same answer. */
  @Nullable Transaction retry;

  @Nullable Elsewhere elsewhere;

  /** The last subscriber that was asked because it seemed to have the request's number. */
  long holder = Digits.NONE;

  Transaction(
      PeerLink link,
      Origin origin,
      Envelope envelope,
      Message request,
      long arrivedNanos,
      long readNanos) {
    RequestFields fields = link.fields();
    this.link = link;
    this.origin = origin;
    this.envelope = envelope;
    this.asked = Asked.of(request.command(), fields);
    this.subscriber = fields.subscriber();
    this.retransmitted = request.isRetransmitted() || link.isHeldUp();
    this.heldUpNanos =
        retransmitted && !request.isRetransmitted()
            ? Math.max(0, arrivedNanos - link.echoNanos())
            : -1;
    this.hostRouted = fields.has(Avp.DESTINATION_HOST);
    this.arrivedNanos = arrivedNanos;
    this.readNanos = readNanos;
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

  Result fateUnknown() {
    return Result.base(origin.rule().fateUnknownCode());
  }
}
