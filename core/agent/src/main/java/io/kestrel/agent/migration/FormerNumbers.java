package io.kestrel.agent.migration;

import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.peers.RelayListener;
import io.kestrel.client.NodeClient;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;

/**
 * The old HSS keeps the records of a range that has moved here. Asked for a number that such a
 * subscriber has since given up, it names that subscriber, and an MME of long ago.
 */
final class FormerNumbers {
  private final Peers peers;
  private final NodeClient client;

  FormerNumbers(Peers peers, NodeClient client) {
    this.peers = peers;
    this.client = client;
  }

  /**
   * Passes the old HSS's answer on, unless it is about a subscriber that is or was ours.
   *
   * @param holder the routed subscriber that had the number here when it was asked for, if any
   */
  void vet(long msisdn, long holder, Message answer, RelayListener.Exit exit) {
    long imsi = subjectOf(answer);
    if (imsi == Digits.NONE || imsi == holder || peers.settings().routesAway(imsi)) {
      exit.pass(answer);
      return;
    }
    Message kept = new Message().wrap(answer.copy(), 0);
    client.call(
        new Provision.Get(imsi, false),
        client.nowNanos(),
        held -> {
          switch (held) {
            // An SMS router makes its IMSIs up (TS 23.040 8.1.4).
            case Answer.Missing missing when missing.version() == 0 -> exit.pass(kept);
            // It has come here since, so a repeat is served here.
            case Answer.Found found when found.state().subscriber().msisdn() == msisdn ->
                exit.refuse(new DiameterException(Result.UNABLE_TO_DELIVER));
            case Answer.Missing _, Answer.Found _ ->
                exit.refuse(new DiameterException(Result.USER_UNKNOWN));
            default -> exit.refuse(new DiameterException(Result.UNABLE_TO_DELIVER));
          }
        });
  }

  static long subjectOf(Message answer) {
    try {
      AvpReader avps = answer.avps();
      return avps.find(Avp.USER_NAME) ? Digits.pack(avps.text()) : Digits.NONE;
    } catch (DiameterException unreadable) {
      return Digits.NONE; // Its centre can make nothing of it either.
    }
  }
}
