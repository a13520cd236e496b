package io.kestrel.simulator.traffic;

import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.TestSubscribers;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.simulator.cluster.Cluster;
import java.util.Arrays;

/**
 * All of 5G's requests for vectors. The checker takes them for one more MME's, and so holds them to
 * the same promises, beside the real MMEs' vectors for the same SIMs.
 */
public final class Ausf {
  private static final int HOME = 1001;

  private final Cluster cluster;
  private final History history;
  private final Phones phones;
  private final int number;

  public Ausf(Cluster cluster, History history, Clients clients) {
    this.cluster = cluster;
    this.history = history;
    phones = clients.phones();
    number = clients.mmes().size();
  }

  /** Fetches a vector and challenges the phone, with a resynchronisation if need be. */
  public Reply authenticate(int subscriber, int site) {
    Reply reply = new Reply();
    fetch(subscriber, site, new byte[0], reply);
    return reply;
  }

  private void fetch(int subscriber, int site, byte[] refusal, Reply reply) {
    boolean resynchronises = refusal.length > 0;
    history.limits().onSeqsSpent(subscriber, 1);
    long call =
        history.sent(
            resynchronises ? Procedure.RESYNCHRONISE : Procedure.AUTHENTICATE,
            subscriber,
            number,
            site);
    var request =
        Request.Authenticate.forFiveG(
            TestSubscribers.packedImsi(subscriber),
            HOME,
            ServingNode.NO_PLMN,
            ServingNode.NO_PLMN,
            refusal);
    cluster
        .firstAgent(site)
        .administer(
            (client, done) ->
                client.call(request, client.nowNanos(), answer -> done.accept(lasting(answer))),
            answer -> {
              if (resynchronises) {
                phones.endResynchronisation(subscriber);
              }
              if (!(answer instanceof Answer.Vectors vector)) {
                history.ended(call, Outcome.REFUSED, 0);
                reply.end(Outcome.REFUSED, 0);
                return;
              }
              long sqn = phones.verifyFiveG(subscriber, HOME, vector.bytes());
              history.vectors(call, new long[] {sqn});
              if (phones.accepts(subscriber, sqn, resynchronises) || resynchronises) {
                reply.end(Outcome.SUCCESS, sqn);
              } else {
                fetch(
                    subscriber,
                    site,
                    phones.beginResynchronisation(subscriber, vector.bytes()),
                    reply);
              }
            });
  }

  private static Answer lasting(Answer answer) {
    return answer instanceof Answer.Vectors one
        ? new Answer.Vectors(
            Arrays.copyOfRange(one.bytes(), one.start(), one.start() + one.eutranBytes()),
            0,
            one.eutranBytes(),
            0,
            one.site(),
            one.ind(),
            one.firstSeq())
        : answer;
  }
}
