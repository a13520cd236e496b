package io.kestrel.agent;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.agent.app.Asked;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.messages.Results;
import io.kestrel.agent.overload.Arrival;
import io.kestrel.agent.overload.Sender;
import io.kestrel.agent.peers.Origin;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.RetryCodes;
import io.kestrel.client.Call;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Reason;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Age;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingAnswer;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A request that we serve, from its arrival to its answer. The record is then used for another. */
// Only a record that has been opened is read.
@SuppressWarnings("NullAway.Init")
final class Transaction extends Call implements Handler.Caller, LinkAsker, Serving.Served {
  /** Relays a request that names a number, if its holder is another HSS's. */
  interface Elsewhere {
    /** {@code imsi} is {@link Digits#NONE} if none of our subscribers has the number. */
    boolean takes(long imsi);

    void forward(long imsi);
  }

  PeerLink link;
  Origin origin;
  final Envelope envelope = new Envelope();
  private final Transactions transactions;
  Asked asked;
  long subscriber;

  /** An AIR's, once it has its answer. */
  int visitedPlmn;

  /** Also set for a request that was held up: its sender may have repeated it another way. */
  boolean retransmitted;

  private Age age = Age.PROMPT;

  /** Whether a call will end it, or it has ended. */
  boolean hasBegun;

  boolean hostRouted;
  long readNanos;

  /** Its place among its connection's open calls whose answers may be large, or 0. */
  int largeCount;

  /** The next retransmission that waits for the same answer. */
  @Nullable Transaction retry;

  @Nullable Elsewhere elsewhere;
  @Nullable BiConsumer<Answer, Runnable> lastStep;

  /** The last subscriber that was asked because it seemed to have the request's number. */
  long holder = Digits.NONE;

  Transaction(Transactions transactions) {
    this.transactions = transactions;
  }

  @Override
  protected void onAnswer(Request answered, Answer answer) {
    if (answered instanceof Request.Authenticate air) {
      visitedPlmn = air.visitedPlmn();
    }
    transactions.finish(this, answer);
  }

  @Override
  protected long fetch() {
    return super.fetch() + holder + envelope.fetch();
  }

  /** Takes the request whose fields the link holds, and whose AVPs {@link #envelope} has kept. */
  void open(PeerLink link, Origin origin, Message request, Arrival arrival, long nowNanos) {
    RequestFields fields = link.fields();
    open(link, origin, link.handler().asked(), fields.subscriber());
    arrivedNanos = arrivalOf(asked.work(), arrival, nowNanos);
    this.retransmitted = mayBeACopy(request, arrival);
    if (request.isRetransmitted()) {
      age = Age.RETRANSMITTED;
    } else {
      age = retransmitted ? Age.heldUp(arrivedNanos - arrival.echoNanos()) : Age.PROMPT;
    }
    this.hostRouted = fields.has(Avp.DESTINATION_HOST);
    this.readNanos = arrival.readNanos();
  }

  /** Takes over from a slot. Its call will bring the time of arrival. */
  void open(Precedent like, long subscriber, long readNanos) {
    open(like.link, like.origin, like.asked, subscriber);
    retransmitted = false;
    age = Age.PROMPT;
    hostRouted = like.hostRouted;
    this.readNanos = readNanos;
  }

  private void open(PeerLink link, Origin origin, Asked asked, long subscriber) {
    this.link = link;
    this.origin = origin;
    this.asked = asked;
    this.subscriber = subscriber;
    hasBegun = false;
    retry = null;
    lastStep = null;
    elsewhere = null;
    largeCount = 0;
    holder = Digits.NONE;
  }

  /** Vectors are as good late as early, so an AIR's wait does not count against its call. */
  static long arrivalOf(Handler.Work work, Arrival arrival, long nowNanos) {
    return work == Handler.Work.AUTHENTICATION ? nowNanos : arrival.arrivedNanos();
  }

  long arrivedNanos() {
    return arrivedNanos;
  }

  Command command() {
    return asked.command();
  }

  @Override
  public PeerLink link() {
    return link;
  }

  @Override
  public Origin origin() {
    return origin;
  }

  @Override
  public Sender sender() {
    return origin.sender();
  }

  @Override
  public Handler.Work work() {
    return asked.work();
  }

  @Override
  public boolean offersDoic() {
    return envelope.offersDoic();
  }

  @Override
  public boolean isHostRouted() {
    return hostRouted;
  }

  @Override
  public void record(Result result, long waitNanos) {
    link.metrics().record(command(), result, waitNanos);
  }

  @Override
  public boolean isRetransmitted() {
    return retransmitted;
  }

  @Override
  public Level level() {
    return transactions.level();
  }

  @Override
  public long wallMillis() {
    return transactions.wallMillis();
  }

  @Override
  public void ask(Request request) {

    transactions.call(this, request);
  }

  @Override
  public void beforeAnswering(BiConsumer<Answer, Runnable> step) {
    lastStep = step;
  }

  @Override
  public void refuse(Refusal reason) {
    refusedAs = reason;
    timedOut = false;
    transactions.finish(this, reason.answer());
  }

  @Override
  public void askForHolder(long msisdn, LongFunction<Request> request) {
    transactions.callForHolder(this, msisdn, request).start(arrivedNanos);
    hasBegun = true;
  }

  @Override
  public long requestKey() {
    return requestKey(origin.hostKey(), envelope.endToEndId(), envelope.sessionHash());
  }

  static long requestKey(long hostKey, int endToEndId, int sessionHash) {
    return Hashes.requestKey(hostKey, endToEndId, sessionHash);
  }

  Request marked(Request request) {
    return age.mark(request);
  }

  /** Busy says that nothing happened, which we cannot know of a retransmitted update. */
  static Result busy(
      PeerLink link, Origin origin, Command command, Handler.Work work, boolean retransmitted) {
    return retransmitted && work == Handler.Work.UPDATE
        ? RetryCodes.fateUnknown(link, origin.rule(), command)
        : RetryCodes.busy(link, origin.rule(), command);
  }

  static boolean mayBeACopy(Message request, Arrival arrival) {
    return request.isRetransmitted() || arrival.isHeldUp();
  }

  Result resultOf(Answer answer) {
    if (answer instanceof ServingAnswer.ViaGateway route
        && route.gateway().host().key() == origin.hostKey()) {
      return Result.LOOP_DETECTED; // The gateway that a profile names lacks its role.
    }
    return answer instanceof Answer.Refused(Refusal reason)
        ? asked.resultOf(
            reason, busy(link, origin, command(), asked.work(), retransmitted), fateUnknown())
        : asked.resultOf(answer);
  }

  /** Why the request has failed with this answer, or with none. */
  Reason reasonOf(@Nullable Answer answer) {
    if (!(answer instanceof Answer.Refused(Refusal told))) {
      return answer == null ? Reason.UNCONFIRMED : Reason.UNDELIVERABLE;
    }
    Reason reason =
        timedOut ? Reason.TIMEOUT : Results.reasonOf(requireNonNullElse(refusedAs, told));
    boolean yielded = reason == Reason.OLD_COPY || reason == Reason.STRAGGLER;
    return yielded && age.isHeldUp() ? Reason.HELD_UP : reason;
  }

  /** The node's answer has come too late to be passed on. */
  Answer timeOut() {
    timedOut = true;
    return Refusal.FATE_UNKNOWN.answer();
  }

  Result fateUnknown() {
    return RetryCodes.fateUnknown(link, origin.rule(), command());
  }
}
