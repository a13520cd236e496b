package io.kestrel.agent;

import io.kestrel.agent.peers.PeerLink;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Digits;

/** Answers the requests that we do not pass on. */
final class Rejections {
  private final MessageWriter out = new MessageWriter();
  private final Transactions transactions;
  private final byte[] origin;

  /** {@code origin} is our Origin-Host and Origin-Realm. */
  Rejections(Transactions transactions, byte[] origin) {
    this.transactions = transactions;
    this.origin = origin;
  }

  void reject(PeerLink link, Envelope envelope, Message request, DiameterException fault) {
    Command command = request.command();
    if (command != Command.UNKNOWN) {
      transactions.reject(link, envelope, request, Digits.NONE, fault);
      return;
    }
    // We do not know this answer's grammar, so it takes that of an error (RFC 6733 7.1.5).
    envelope.beginAnswer(out, fault.result()).markError().putEncoded(origin);
    fault.putDetails(out);
    link.connection().send(envelope.endAnswer(out));
    link.metrics().record(command, fault.result(), 0);
  }
}
