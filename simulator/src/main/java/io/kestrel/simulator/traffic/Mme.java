package io.kestrel.simulator.traffic;

import static io.kestrel.simulator.cluster.AgentHost.REALM;

import io.kestrel.check.Event;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.simulator.world.World;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** An MME. It believes the last thing that it heard, and holds its spare vectors for later. */
public final class Mme {
  /** Longer than the HSS may take. */
  public static final long PATIENT_NANOS = 3 * World.SECOND;

  private static final int EUTRAN = 1004;
  private static final int S6A_INITIAL_ATTACH = 0x22;
  private static final int SMS_REGISTRATION_REQUIRED = 0;

  /** NOR-Flags (TS 29.272 7.3.49). */
  private static final int READY_FOR_SM = 1 << 6;

  private record Held(byte[] vector, long sqn) {}

  private final World world;
  private final History history;
  private final Phones phones;
  private final Port port;
  private final int number;
  private final Map<Integer, ArrayDeque<Held>> held = new HashMap<>();
  private final Map<Integer, Integer> servedUplinks = new HashMap<>();
  private final BitSet updating = new BitSet();
  private int lastEndToEndId;

  Mme(World world, History history, Phones phones, Port port, int number) {
    this.world = world;
    this.history = history;
    this.phones = phones;
    this.port = port;
    this.number = number;
    port.serve(host(number), this::onRequest);
  }

  static String host(int number) {
    return "mme" + number + "." + REALM;
  }

  static int numberOf(String host) {
    return Integer.parseInt(host.substring("mme".length(), host.indexOf('.')));
  }

  public int number() {
    return number;
  }

  public Port port() {
    return port;
  }

  /** The uplink rate that it was last told, if it believes that it serves the subscriber. */
  public OptionalInt servedUplink(int subscriber) {
    Integer uplink = servedUplinks.get(subscriber);
    return uplink == null ? OptionalInt.empty() : OptionalInt.of(uplink);
  }

  /** Sends an AIR, and holds the vectors in place of any that it had. */
  public Reply fetch(int subscriber, int site, int count) {
    return requestVectors(subscriber, site, count, null);
  }

  /** Challenges the SIM with the next held vector, and resynchronises it if it refuses. */
  public Reply challenge(int subscriber, int site) {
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
    requestVectors(subscriber, site, world.between(1, 3), refusal)
        .then(fetched -> {
          phones.endResynchronisation(subscriber);
          if (fetched.succeeded()) {
            phones.accepts(subscriber, held(subscriber).remove().sqn, true);
          }
          reply.endLike(fetched);
        });
    return reply;
  }

  /** Fetches vectors and uses the first. */
  public Reply authenticate(int subscriber, int site, int count) {
    Reply reply = new Reply();
    fetch(subscriber, site, count)
        .then(fetched ->
            (fetched.succeeded() ? challenge(subscriber, site) : fetched).then(reply::endLike));
    return reply;
  }

  public Reply register(int subscriber, int site) {
    return register(subscriber, List.of(site), PATIENT_NANOS);
  }

  /** Sends a ULR to the first site, and after each failure retransmits it to the next. */
  public Reply register(int subscriber, List<Integer> sites, long timeoutNanos) {
    Leg leg = port.legTo(sites.getFirst());
    if (leg == null || updating.get(subscriber)) {
      return Reply.unsent();
    }
    var update = new Update(subscriber, sites.getFirst(), timeoutNanos);
    update.transmit(leg, sites.subList(1, sites.size()));
    return update.reply;
  }

  /** A NOR that says that the phone can take texts again. */
  public Reply notifyReadyForSm(int subscriber, int site) {
    return port.send(site, begin(Command.NOTIFY, subscriber).putInt32(Avp.NOR_FLAGS, READY_FOR_SM));
  }

  public Reply purge(int subscriber, int site) {
    Leg leg = port.legTo(site);
    if (leg == null || updating.get(subscriber)) {
      return Reply.unsent();
    }
    updating.set(subscriber);
    servedUplinks.remove(subscriber);
    Reply reply = new Reply();
    long call = history.sent(Procedure.PURGE, subscriber, number, site);
    leg.request(
        begin(Command.PURGE_UE, subscriber).end().toBytes(),
        PATIENT_NANOS,
        answer -> endUpdate(subscriber, call, Messages.outcome(answer), answer, reply));
    return reply;
  }

  private Reply requestVectors(int subscriber, int site, int count, byte @Nullable [] refusal) {
    Leg leg = port.legTo(site);
    if (leg == null) {
      return Reply.unsent();
    }
    MessageWriter out = begin(Command.AUTHENTICATION_INFORMATION, subscriber);
    out.beginGroup(Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO);
    out.putInt32(Avp.NUMBER_OF_REQUESTED_VECTORS, count);
    if (refusal != null) {
      out.putOctets(Avp.RE_SYNCHRONIZATION_INFO, refusal);
    }
    out.endGroup().putInt24(Avp.VISITED_PLMN_ID, TestSubscribers.PLMN);
    history.limits().onSeqsSpent(subscriber, count);
    Procedure procedure = refusal == null ? Procedure.AUTHENTICATE : Procedure.RESYNCHRONISE;
    long call = history.sent(procedure, subscriber, number, site);
    Reply reply = new Reply();
    leg.request(
        out.end().toBytes(),
        PATIENT_NANOS,
        answer -> {
          Outcome outcome = Messages.outcome(answer);
          if (answer != null && outcome == Outcome.SUCCESS) {
            reply.end(outcome, hold(subscriber, call, Messages.vectors(answer)));
          } else {
            history.ended(call, outcome, Messages.code(answer));
            reply.end(outcome, 0);
          }
        });
    return reply;
  }

  /** Returns the first SQN. */
  private long hold(int subscriber, long call, List<byte[]> vectors) {
    ArrayDeque<Held> queue = held(subscriber);
    queue.clear();
    vectors.forEach(vector -> queue.add(new Held(vector, phones.verify(subscriber, vector))));
    history.vectors(call, queue.stream().mapToLong(Held::sqn).toArray());
    return queue.element().sqn;
  }

  private void endUpdate(
      int subscriber, long call, Outcome outcome, @Nullable Message answer, Reply reply) {
    updating.clear(subscriber);
    history.ended(call, outcome, Messages.code(answer));
    reply.end(outcome, 0);
  }

  private Result onRequest(Message request) {
    int subscriber = Messages.subscriber(request);
    boolean known = servedUplinks.containsKey(subscriber);
    if (request.command() == Command.CANCEL_LOCATION) {
      servedUplinks.remove(subscriber);
      history.add(new Event.Cancelled(world.nowNanos(), subscriber, number));
    } else if (known && request.command() == Command.INSERT_SUBSCRIBER_DATA) {
      servedUplinks.put(subscriber, Messages.uplink(request));
    }
    return known || world.chance(0.5) ? Result.SUCCESS : Result.USER_UNKNOWN;
  }

  private MessageWriter begin(Command command, int subscriber) {
    return Messages.begin(command, host(number), ++lastEndToEndId)
        .putText(Avp.USER_NAME, TestSubscribers.imsi(subscriber));
  }

  private ArrayDeque<Held> held(int subscriber) {
    return held.computeIfAbsent(subscriber, _ -> new ArrayDeque<>());
  }

  /** A ULR with its retransmissions. */
  private final class Update {
    private final Reply reply = new Reply();
    private final int subscriber;
    private final long timeoutNanos;
    private final MessageWriter request;
    private final long call;
    private boolean doubted;

    Update(int subscriber, int site, long timeoutNanos) {
      this.subscriber = subscriber;
      this.timeoutNanos = timeoutNanos;
      updating.set(subscriber);
      call = history.sent(Procedure.REGISTER, subscriber, number, site);
      request =
          begin(Command.UPDATE_LOCATION, subscriber)
              .putInt32(Avp.RAT_TYPE, EUTRAN)
              .putInt32(Avp.ULR_FLAGS, S6A_INITIAL_ATTACH)
              .putInt24(Avp.VISITED_PLMN_ID, TestSubscribers.PLMN)
              .putTbcd(Avp.MME_NUMBER_FOR_MT_SMS, "99800" + number)
              .putInt32(Avp.SMS_REGISTER_REQUEST, SMS_REGISTRATION_REQUIRED)
              .end();
    }

    void transmit(Leg leg, List<Integer> laterSites) {
      leg.request(request.toBytes(), timeoutNanos, answer -> onAnswer(answer, laterSites));
    }

    private void onAnswer(@Nullable Message answer, List<Integer> laterSites) {
      Outcome outcome = Messages.outcome(answer);
      doubted |= outcome == Outcome.IN_DOUBT;
      boolean transientFailure = outcome == Outcome.IN_DOUBT || outcome == Outcome.REFUSED;
      Leg leg =
          transientFailure && !laterSites.isEmpty() ? port.legTo(laterSites.getFirst()) : null;
      if (leg != null) {
        history.trace(call, () -> outcome + ", so is sent again to site " + laterSites.getFirst());
        request.markRetransmitted();
        transmit(leg, laterSites.subList(1, laterSites.size()));
        return;
      }
      if (answer != null && outcome == Outcome.SUCCESS) {
        servedUplinks.put(subscriber, Messages.uplink(answer));
      } else {
        servedUplinks.remove(subscriber); // The attach fails, and the phone's context goes.
      }
      // Busy speaks for every copy. A deletion may have come after an earlier copy took effect.
      boolean unsure = doubted && outcome == Outcome.USER_UNKNOWN;
      endUpdate(subscriber, call, unsure ? Outcome.IN_DOUBT : outcome, answer, reply);
    }
  }
}
