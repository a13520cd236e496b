package io.kestrel.agent;

import io.kestrel.agent.app.Form;
import io.kestrel.agent.app.Particulars;
import io.kestrel.agent.messages.AnswerEncoder;
import io.kestrel.agent.overload.Arrival;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.client.Call;
import io.kestrel.client.FlatCalls;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Invariant;
import io.kestrel.codec.LittleEndian;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Gist;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.PackedEnvelope;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ClaimReply;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.NumberCall;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ReplyHead;
import io.kestrel.protocol.Request;
import java.util.Arrays;

/**
 * The requests under way that have a {@link Precedent}. Each lies in its call's slot. A usual
 * answer is written from there, and for any other it is unfolded into a {@link Transaction}.
 *
 * <pre>
 *  0  when it was read
 *  8  for an SRR by number, the version of the claim that it follows
 * 12  its {@link Particulars}; the IMSI of an SRR by number is NONE until a claim names one
 * 56  its {@link PackedEnvelope}
 * </pre>
 */
final class FlatTransactions implements FlatCalls.Caller {
  private static final int NO_SLOT = -1;
  private static final int READ_NANOS = 0;
  private static final int CLAIM_VERSION = 8;
  private static final int PARTICULARS = 12;
  private static final int ENVELOPE = PARTICULARS + Particulars.BYTES;
  static final int MOST_ENVELOPE_BYTES = FlatCalls.CALLERS_BYTES - ENVELOPE;

  private final MessageWriter out = new MessageWriter();

  private final ClaimReply claim = new ClaimReply();
  private final Transactions general;
  private final OpenUpdates updates;
  private final Peers peers;
  private final NodeClient client;
  private final FlatCalls calls;
  private final Serving serving;
  private final AnswerEncoder answers;

  /** By slot. */
  private Precedent[] precedents = new Precedent[0];

  /** Those of the request in hand. */
  final Particulars inHand = new Particulars();

  /** The slot whose particulars they are, if any. */
  private int loadedSlot = NO_SLOT;

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  // The time of day is read once for each of the thread's times.
  private long wallMillis;
  private long wallReadNanos;

  FlatTransactions(
      Transactions general,
      OpenUpdates updates,
      Peers peers,
      Serving serving,
      AnswerEncoder answers) {
    this.general = general;
    this.updates = updates;
    this.peers = peers;
    this.serving = serving;
    this.answers = answers;
    client = peers.client();
    calls = client.flatCalls();
    calls.setCaller(this);
  }

  /** Call it before a new request's particulars are read. */
  void clearHand() {
    loadedSlot = NO_SLOT;
    inHand.stores = false;
  }

  /** Starts a request that has been admitted. */
  void start(Precedent like, Gist gist, Message request, Arrival arrival) {
    Invariant.check(loadedSlot == NO_SLOT, "no other request has been in hand since it was read");
    Particulars particulars = inHand;
    if (like.isSampled) {
      general.sample(like.origin, request, arrival);
    }
    int slot = calls.claim(ENVELOPE + gist.envelopeBytes(request));
    try {
      fill(slot, like, gist, request, arrival);
    } catch (RuntimeException | StackOverflowError fault) {
      calls.giveBack(slot);
      throw fault;
    }
    serving.begin(like);
    calls.start(
        slot,
        like.byNumber ? particulars.msisdn : particulars.imsi,
        Transaction.arrivalOf(like.work, arrival, client.nowNanos()));
  }

  private void fill(int slot, Precedent like, Gist gist, Message request, Arrival arrival) {
    Particulars particulars = inHand;
    if (slot >= precedents.length) {
      precedents = Arrays.copyOf(precedents, 2 * slot + 1);
    }
    precedents[slot] = like;
    byte[] bytes = calls.array(slot);
    int at = FlatCalls.offset(slot);
    LittleEndian.putLong(bytes, at + READ_NANOS, arrival.readNanos());
    gist.packEnvelope(request, bytes, at + ENVELOPE);
    if (like.isUpdate()) {
      int session = PackedEnvelope.sessionHash(bytes, at + ENVELOPE);
      particulars.requestKey = Transaction.requestKey(like.hostKey, request.endToEndId(), session);
      like.form.start(particulars, wallMillis());
    }
    particulars.save(bytes, at + PARTICULARS);
    loadedSlot = slot;
  }

  @Override
  public void putRequest(Encoder call, int slot) {
    Particulars particulars = particularsOf(slot);
    if (particulars.imsi == Digits.NONE) {
      NumberCall.put(call, particulars.msisdn, false);
    } else {
      precedents[slot].form.putRequest(call, particulars);
    }
  }

  /** Each loop goes one reference further. */
  @Override
  public void expect(int[] slots, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += precedents[slots[i]].hash;
    }
    for (int i = 0; i < count; i++) {
      sum += precedents[slots[i]].fetchForAnswer();
    }
    fetched = sum;
  }

  @Override
  public boolean takes(int slot, Decoder answer) {
    Precedent like = precedents[slot];
    if (like.byNumber && answer.takeIf(ClaimReply.TAG)) {
      return follows(slot, claim.read(answer));
    }
    int start = answer.position();
    Result result = like.form.read(answer, calls);
    if (result == null) {
      answer.rewind(start);
      return like.command == Command.SEND_ROUTING_INFO_FOR_SM && turnsToStoring(slot, answer);
    }
    if ((like.byNumber && ReplyHead.readSuccessor(answer) != Digits.NONE)
        || !serving.mayPassOn(like, like.isUpdate(), calls.arrivedNanos(slot))) {
      return false;
    }
    calls.end(slot);
    serving.leaveGate(like);
    serving.end(like);
    if (like.isUpdate() && !updates.isEmpty()) {
      updates.remove(keyOf(slot));
    }
    try {
      write(slot, like, result, answer);
    } catch (RuntimeException | StackOverflowError fault) {
      client.bulkhead().contain(fault, "the answer to " + like.command + " has failed");
      general.writeFailure(open(slot));
    }
    return true;
  }

  @Override
  public Call unfold(int slot) {
    Precedent like = precedents[slot];
    Particulars particulars = particularsOf(slot);
    Transaction transaction = open(slot);
    peers.metrics().count(AgentMetrics.Event.REQUEST_OFF_FLAT_PATH);
    if (!like.byNumber) {
      return transaction;
    }
    long number = particulars.msisdn;
    int version = LittleEndian.getInt(calls.array(slot), FlatCalls.offset(slot) + CLAIM_VERSION);
    return general
        .callForHolder(
            transaction, number, imsi -> ((Form.ByNumber) like.form).requestFor(imsi, number))
        .resume(
            particulars.imsi == Digits.NONE ? null : new Answer.Claim(particulars.imsi, version));
  }

  private Transaction open(int slot) {
    Precedent like = precedents[slot];
    byte[] bytes = calls.array(slot);
    int at = FlatCalls.offset(slot);
    Transaction transaction = general.takeSpare();
    PackedEnvelope.unpack(bytes, at + ENVELOPE, like.offersDoic, transaction.envelope);
    transaction.open(like, subscriberOf(slot), LittleEndian.getLong(bytes, at + READ_NANOS));
    return transaction;
  }

  /** Shows an update to {@link OpenUpdates}. */
  void index(long number, int slot) {
    if (precedents[slot].isUpdate()) {
      updates.add(keyOf(slot), number);
    }
  }

  /** The first step of a {@link NumberedCall} has given a hint. */
  private boolean follows(int slot, ClaimReply hint) {
    Particulars particulars = particularsOf(slot);
    if (particulars.imsi != Digits.NONE || hint.imsi == Digits.NONE) {
      return false;
    }
    particulars.imsi = hint.imsi;
    particulars.save(calls.array(slot), FlatCalls.offset(slot) + PARTICULARS);
    LittleEndian.putInt(calls.array(slot), FlatCalls.offset(slot) + CLAIM_VERSION, hint.version);
    calls.next(slot, hint.imsi);
    return true;
  }

  /** See {@link Request.RouteSms#mayStore}. */
  private boolean turnsToStoring(int slot, Decoder answer) {
    Particulars particulars = particularsOf(slot);
    if (particulars.imsi == Digits.NONE || !Refusal.CONFLICT.matches(Answer.decode(answer))) {
      return false;
    }
    particulars.stores = true;
    particulars.save(calls.array(slot), FlatCalls.offset(slot) + PARTICULARS);
    calls.again(slot);
    return true;
  }

  private void write(int slot, Precedent like, Result result, Decoder answer) {
    byte[] bytes = calls.array(slot);
    int at = FlatCalls.offset(slot);
    PackedEnvelope.beginAnswer(out, like.command.application(), bytes, at + ENVELOPE)
        .putEncoded(answers.opening(like.command, result));
    serving.putReport(out, like);
    like.form.putBody(out, answer);
    PackedEnvelope.endAnswer(out, bytes, at + ENVELOPE);
    long readNanos = LittleEndian.getLong(bytes, at + READ_NANOS);
    long subscriber = peers.traces().areOn() ? subscriberOf(slot) : Digits.NONE;
    serving.send(out, like, result, like.isUpdate(), readNanos, subscriber);
  }

  private long keyOf(int slot) {
    return OpenUpdates.keyOf(particularsOf(slot).requestKey, precedents[slot].link);
  }

  private long subscriberOf(int slot) {
    Particulars particulars = particularsOf(slot);
    return precedents[slot].byNumber ? particulars.msisdn : particulars.imsi;
  }

  private Particulars particularsOf(int slot) {
    if (slot != loadedSlot) {
      loadedSlot = slot;
      inHand.load(calls.array(slot), FlatCalls.offset(slot) + PARTICULARS);
    }
    return inHand;
  }

  private long wallMillis() {
    if (wallMillis == 0 || wallReadNanos != client.nowNanos()) {
      wallReadNanos = client.nowNanos();
      wallMillis = general.wallMillis();
    }
    return wallMillis;
  }
}
