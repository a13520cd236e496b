package io.kestrel.agent.migration;

import io.kestrel.agent.peers.Peers;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;

/** Reports the SMS centres that the old HSS leaves waiting, which it may never alert. */
final class RoutedTexts {
  private final Peers peers;
  private final NodeClient client;
  private final Reports reports;

  RoutedTexts(Peers peers, NodeClient client) {
    this.peers = peers;
    this.client = client;
    reports = new Reports(client);
  }

  void poll(long nowNanos) {
    reports.poll(nowNanos);
  }

  /** Takes an SRA or an RDA. Either the IMSI or the number may be {@link Digits#NONE}. */
  void onAnswer(long holder, long msisdn, ServiceCentre centre, Message answer) {
    Result result = Result.orNone(answer);
    boolean waits =
        answer.command() == Command.SEND_ROUTING_INFO_FOR_SM
            ? result.equals(Result.ABSENT_USER)
            : result.isSuccess();
    if (!waits || !client.level().atLeast(Level.V8)) {
      return;
    }
    long imsi = holder == Digits.NONE ? routedSubjectOf(answer) : holder;
    reports.add(
        _ ->
            imsi == Digits.NONE
                ? new Request.RoutedWait(msisdn, true, centre, false)
                : new Request.RoutedWait(imsi, false, centre, !peers.settings().routesAway(imsi)),
        client.nowNanos());
  }

  private long routedSubjectOf(Message answer) {
    long imsi = FormerNumbers.subjectOf(answer);
    return imsi != Digits.NONE && peers.settings().routesAway(imsi) ? imsi : Digits.NONE;
  }
}
