package io.kestrel.agent;

import io.kestrel.client.NodeClient;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ShSubscription;
import io.kestrel.protocol.SubscriberState;
import java.util.function.Consumer;

/**
 * The PNR that ends a subscription is owed by the SIM that had the number then. It must not reach a
 * server that has since subscribed again, perhaps at another SIM, in another partition.
 */
final class LastPnrs {
  private final NodeClient client;

  LastPnrs(NodeClient client) {
    this.client = client;
  }

  /** Asks the number's present holder, and then has the copy either sent or ended. */
  void check(Notice.Changed pnr, Host server, Runnable send, Consumer<CopyOutcome> end) {
    long msisdn = ShSubscription.numberIn(pnr.publicIdentity());
    findHolder(
        msisdn,
        answer -> {
          if (answer instanceof Answer.Refused) {
            end.accept(CopyOutcome.UNWRITTEN);
          } else if (answer instanceof Answer.Found(SubscriberState holder)
              && holder.subscriber().msisdn() == msisdn
              && holder.ims().subscriptions().stream()
                  .anyMatch(each -> renews(each, pnr, server))) {
            end.accept(CopyOutcome.ACCEPTED);
          } else {
            send.run();
          }
        });
  }

  /** A claim outlasts its number, and names the old SIM of a swap until that has ended. */
  private void findHolder(long msisdn, Consumer<Answer> done) {
    Consumer<Answer> ofClaimant =
        claimant -> {
          if (claimant instanceof Answer.Found(SubscriberState old)
              && old.subscriber().successor() != Digits.NONE) {
            get(
                old.subscriber().successor(),
                next -> done.accept(lacks(next, msisdn) ? claimant : next));
          } else {
            done.accept(claimant);
          }
        };
    client.call(
        new Request.FindNumber(msisdn, true),
        client.nowNanos(),
        answer -> {
          if (answer instanceof Answer.Claim claim && claim.imsi() != Digits.NONE) {
            get(claim.imsi(), ofClaimant);
          } else {
            done.accept(answer);
          }
        });
  }

  private void get(long imsi, Consumer<Answer> done) {
    client.call(new Provision.Get(imsi, true), client.nowNanos(), done);
  }

  private static boolean lacks(Answer sim, long msisdn) {
    return sim instanceof Answer.Found(SubscriberState found)
        ? found.subscriber().msisdn() != msisdn
        : !(sim instanceof Answer.Refused);
  }

  private static boolean renews(ShSubscription present, Notice.Changed pnr, Host server) {
    return present.server().key() == server.key()
        && present.data() == pnr.data()
        && pnr.now().documents().stream()
            .allMatch(each -> each.serviceIndication().equals(present.serviceIndication()));
  }
}
