package io.kestrel.agent;

import io.kestrel.agent.peers.Peers;
import io.kestrel.client.NodeClient;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import java.util.function.Consumer;

/**
 * The old HSS keeps the records of a range that has moved here. Asked for a number that such a
 * subscriber has since given up, it names that subscriber, and an MME of long ago.
 */
final class FormerNumbers {
  /** A number, and the routed subscriber that had it here when it was asked for, if any. */
  record Question(long msisdn, long holder) {}

  private final Peers peers;
  private final NodeClient client;

  FormerNumbers(Peers peers, NodeClient client) {
    this.peers = peers;
    this.client = client;
  }

  /** Passes the old HSS's answer on, unless it is about a subscriber that is or was ours. */
  void vet(
      Question asked, Message answer, Consumer<Message> pass, Consumer<DiameterException> refuse) {
    long imsi = subjectOf(answer);
    if (imsi == Digits.NONE || imsi == asked.holder() || peers.settings().routesAway(imsi)) {
      pass.accept(answer);
      return;
    }
    Message kept = new Message().wrap(answer.copy(), 0);
    client.call(
        new Provision.Get(imsi, false),
        client.nowNanos(),
        held -> {
          switch (held) {
            // An SMS router makes its IMSIs up (TS 23.040 8.1.4).
            case Answer.Missing missing when missing.version() == 0 -> pass.accept(kept);
            // It has come here since, so a repeat is served here.
            case Answer.Found found when found.state().subscriber().msisdn() == asked.msisdn() ->
                refuse.accept(new DiameterException(Result.UNABLE_TO_DELIVER));
            case Answer.Missing _, Answer.Found _ ->
                refuse.accept(new DiameterException(Result.USER_UNKNOWN));
            default -> refuse.accept(new DiameterException(Result.UNABLE_TO_DELIVER));
          }
        });
  }

  private static long subjectOf(Message answer) {
    try {
      AvpReader avps = answer.avps();
      return avps.find(Avp.USER_NAME) ? Digits.pack(avps.text()) : Digits.NONE;
    } catch (DiameterException unreadable) {
      return Digits.NONE; // Its centre can make nothing of it either.
    }
  }
}
