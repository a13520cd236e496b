package io.kestrel.simulator.traffic;

import io.kestrel.aka.Sqn;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Answer;
import io.kestrel.simulator.world.World;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An MME's AIRs. It holds its spare vectors for later, and uses them in order. */
final class Authenticator {
  private record Held(byte[] vector, long sqn, boolean utran) {}

  private final World world;
  private final History history;
  private final Phones phones;
  private final Mme mme;
  private final Map<Integer, ArrayDeque<Held>> held = new HashMap<>();

  Authenticator(World world, History history, Phones phones, Mme mme) {
    this.world = world;
    this.history = history;
    this.phones = phones;
    this.mme = mme;
  }

  Reply challenge(int subscriber, int site) {
    Held next = phones.isResynchronising(subscriber) ? null : held(subscriber).poll();
    if (next == null) {
      return Reply.unsent();
    }
    Reply reply = new Reply();
    if (phones.accepts(subscriber, next.sqn, false)) {
      reply.end(Outcome.SUCCESS, next.sqn);
      return reply;
    }
    byte[] refusal = phones.beginResynchronisation(subscriber, next.vector);
    int count = world.between(1, 3);
    fetch(subscriber, site, next.utran ? 0 : count, next.utran ? count : 0, refusal)
        .then(fetched -> {
          phones.endResynchronisation(subscriber);
          if (fetched.succeeded()) {
            phones.accepts(subscriber, held(subscriber).remove().sqn, true);
          }
          reply.endLike(fetched);
        });
    return reply;
  }

  Reply fetch(int subscriber, int site, int eutran, int utran, byte @Nullable [] refusal) {
    Leg leg = mme.port().legTo(site);
    if (leg == null) {
      return Reply.unsent();
    }
    history.limits().onSeqsSpent(subscriber, eutran + utran);
    Procedure procedure = refusal == null ? Procedure.AUTHENTICATE : Procedure.RESYNCHRONISE;
    long call = history.sent(procedure, subscriber, mme.number(), site);
    Reply reply = new Reply();
    leg.request(
        request(subscriber, eutran, utran, refusal).end().toBytes(),
        Mme.PATIENT_NANOS,
        answer -> {
          Outcome outcome = Messages.outcome(answer);
          if (answer != null && outcome == Outcome.SUCCESS) {
            ArrayDeque<Held> queue = held(subscriber);
            queue.clear();
            hold(subscriber, answer, false, eutran, refusal != null);
            hold(subscriber, answer, true, utran, refusal != null);
            history.vectors(call, queue.stream().mapToLong(Held::sqn).toArray());
            reply.end(outcome, queue.element().sqn);
          } else {
            history.ended(call, outcome, Messages.code(answer));
            reply.end(outcome, 0);
          }
        });
    return reply;
  }

  MessageWriter request(int subscriber, int eutran, int utran, byte @Nullable [] refusal) {
    MessageWriter out = mme.begin(Command.AUTHENTICATION_INFORMATION, subscriber);
    putWish(out, Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO, eutran, refusal);
    putWish(out, Avp.REQUESTED_UTRAN_GERAN_AUTHENTICATION_INFO, utran, refusal);
    return out.putInt24(Avp.VISITED_PLMN_ID, TestSubscribers.PLMN);
  }

  private static void putWish(MessageWriter out, Avp kind, int count, byte @Nullable [] refusal) {
    if (count > 0) {
      out.beginGroup(kind).putInt32(Avp.NUMBER_OF_REQUESTED_VECTORS, count);
      if (refusal != null) {
        out.putOctets(Avp.RE_SYNCHRONIZATION_INFO, refusal);
      }
      out.endGroup();
    }
  }

  private void hold(
      int subscriber, Message answer, boolean utran, int asked, boolean resynchronises) {
    List<byte[]> vectors = Messages.vectors(answer, utran);
    for (byte[] vector : vectors) {
      held(subscriber).add(new Held(vector, phones.verify(subscriber, vector, utran), utran));
    }
    boolean stepOfAWalk =
        resynchronises
            && asked > 0
            && vectors.size() == 1
            && Sqn.ind(held(subscriber).getLast().sqn) == Answer.Vectors.SPARE_IND;
    if (vectors.size() != asked && !stepOfAWalk) {
      throw new Violation("RIGHT_ANSWER " + vectors.size() + " vectors in place of " + asked);
    }
  }

  private ArrayDeque<Held> held(int subscriber) {
    return held.computeIfAbsent(subscriber, _ -> new ArrayDeque<>());
  }
}
