package io.kestrel.agent;

import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.AnswerEncoder;
import io.kestrel.agent.messages.Plmn;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.overload.Admission;
import io.kestrel.agent.overload.Arrival;
import io.kestrel.agent.overload.LargeAnswers;
import io.kestrel.agent.peers.Origin;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.peers.RetryCodes;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.client.NodeClient;
import io.kestrel.client.NumberedCall;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Reason;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Visit;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Serves requests: asks the nodes, and writes each answer the moment that it comes. */
final class Transactions {
  /** Session-Id and Proxy-Info are held while a request is under way, so they have a limit. */
  private static final int MAX_HELD_BYTES = 4096;

  private static final int MAX_RETRIES = 3;

  private final MessageWriter out = new MessageWriter();
  private final OpenUpdates updates;
  private final SpareTransactions spare = new SpareTransactions(this);
  private final Peers peers;
  private final NodeClient client;
  private final Doorway doorway;
  private final FlatTransactions slots;
  private final FlatRequests flat;
  private final Serving serving;
  private final AnswerEncoder answers;
  private final LongSupplier wallMillis;

  Transactions(
      Peers peers,
      NodeClient client,
      Admission admission,
      AnswerEncoder answers,
      LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
    this.peers = peers;
    this.client = client;
    updates = new OpenUpdates(client);
    doorway = new Doorway(peers, client, admission, answers);
    serving = new Serving(peers, admission);
    this.answers = answers;
    slots = new FlatTransactions(this, updates, peers, serving, answers);
    flat = new FlatRequests(peers, doorway, slots);
  }

  long wallMillis() {
    return wallMillis.getAsLong();
  }

  Level level() {
    return client.level();
  }

  /**
   * The record for the next request, into whose envelope that is read. It is spare until it is
   * served.
   */
  Transaction next() {
    return spare.next();
  }

  Doorway doorway() {
    return doorway;
  }

  FlatRequests flat() {
    return flat;
  }

  Transaction takeSpare() {
    return spare.take();
  }

  /** Throws unless the request whose fields the link holds may be served. Returns its sender. */
  Origin check(PeerLink link, Command command) {
    link.handler().validate();
    Origin origin = authorise(link, command);
    if (next().envelope.heldBytes() > MAX_HELD_BYTES) {
      throw new DiameterException(Result.UNABLE_TO_COMPLY);
    }
    return origin;
  }

  /** Serves a request that has been checked, in the {@link #next} record. */
  void serve(
      PeerLink link,
      Origin origin,
      Message request,
      Arrival arrival,
      Transaction.@Nullable Elsewhere elsewhere) {
    Command command = request.command();
    if (!doorway.admits(link, origin, workOf(command), request, next().envelope, arrival)) {
      return;
    }
    sample(origin, request, arrival);
    if (FlatRequests.areFor(command)) {
      peers.metrics().count(AgentMetrics.Event.REQUEST_OFF_FLAT_PATH);
    }
    Transaction transaction = spare.take();
    transaction.open(link, origin, request, arrival, client.nowNanos());
    transaction.elsewhere = elsewhere;
    if (transaction.retransmitted && transaction.isUpdate() && joinOriginal(transaction)) {
      peers.metrics().count(AgentMetrics.Event.RETRY_JOINED);
      return;
    }
    start(transaction, link.fields());
  }

  void sample(Origin origin, Message request, Arrival arrival) {
    if (!request.isRetransmitted() && origin.sampler().takes(arrival.readNanos())) {
      client.sample(origin.hostKey(), request.endToEndId(), arrival.echoNanos());
    }
  }

  Handler.Work workOf(Command command) {
    return peers.applications().of(command.application()).work(command);
  }

  /** The sender of the request whose fields the link holds. Throws unless it may ask that. */
  Origin authorise(PeerLink link, Command command) {
    Origin origin = link.authorise(command.application());
    String objection = link.handler().objection(origin.rule(), peers.settings());
    if (objection != null) {
      peers.log().add(objection);
      throw new DiameterException(Result.AUTHORIZATION_REJECTED);
    }
    return origin;
  }

  /** Changes nothing, and is refused as USER_UNKNOWN unless we have this subscriber and number. */
  static Request lookUp(long imsi, long msisdn) {
    return new Request.RouteSms(imsi, msisdn, List.of(), false);
  }

  /** Answers a request that is at fault, or that cannot be routed. */
  void reject(
      PeerLink link, Envelope envelope, Message request, long subscriber, DiameterException fault) {
    Result result = RetryCodes.inPlaceOf(fault.result(), link, request);
    answers.begin(out, envelope, result);
    if (envelope.offersDoic()) {
      Admission.putFeatures(out);
    }
    if (subscriber == link.fields().imsi()) { // It may be an MSISDN.
      AnswerEncoder.putBareBody(out, envelope, result, subscriber);
    }
    fault.putDetails(out);
    link.connection().send(envelope.endAnswer(out));
    link.metrics().record(request.command(), result, 0);
    peers.traces().offer(subscriber, link.host(), false, out.array(), 0);
  }

  private void start(Transaction transaction, RequestFields fields) {
    serving.begin(transaction);
    if (LargeAnswers.mayFollow(transaction.command())) {
      transaction.largeCount = transaction.link.largeAnswers().begin(transaction.origin.sender());
    }
    if (fields.has(Avp.RE_SYNCHRONIZATION_INFO)) {
      peers.metrics().count(AgentMetrics.Event.RESYNCHRONISATION);
    }
    try {
      transaction.link.handler().start(peers.settings(), transaction);
    } catch (RuntimeException | StackOverflowError fault) {
      client.bulkhead().contain(fault, transaction.command() + " has failed");
      if (!transaction.hasBegun) {
        transaction.lastStep = null;
        transaction.refuse(Refusal.OUT_OF_BOUNDS);
      }
    }
  }

  void call(Transaction transaction, Request request) {
    client.call(transaction, transaction.marked(request), transaction.arrivedNanos());
    transaction.hasBegun = true;
  }

  /** The call has yet to be started. */
  NumberedCall callForHolder(Transaction transaction, long msisdn, LongFunction<Request> request) {
    updates.add(transaction);
    return new NumberedCall(client, msisdn) {
      @Override
      protected Request requestFor(long imsi) {
        return transaction.elsewhere != null && transaction.elsewhere.takes(imsi)
            ? lookUp(imsi, msisdn)
            : transaction.marked(request.apply(imsi));
      }

      @Override
      protected long fetch() {
        return super.fetch() + transaction.fetch();
      }

      @Override
      protected void onResult(Answer answer) {
        transaction.holder = holder();
        transaction.failAs(this);
        finish(transaction, answer);
      }
    };
  }

  /**
   * Only updates join: a shared AIA would put one SQN on the wire twice, and a query could go
   * stale.
   */
  private boolean joinOriginal(Transaction retry) {
    Transaction last = updates.originalOf(retry, slots);
    if (last == null || last.command() != retry.command() || last.subscriber != retry.subscriber) {
      return false;
    }
    int retries = 0;
    for (; last.retry != null; last = last.retry) {
      retries++;
    }
    if (retries < MAX_RETRIES) {
      last.retry = retry;
    } else {
      write(retry, retry.fateUnknown(), null);
    }
    return true;
  }

  void finish(Transaction original, Answer answer) {
    original.hasBegun = true;
    serving.leaveGate(original);
    if (original.largeCount > 0) {
      original.link.largeAnswers().end();
    }
    if (original.lastStep == null) {
      reply(original, answer);
    } else {
      original.lastStep.accept(answer, () -> reply(original, answer));
    }
  }

  private void reply(Transaction original, Answer answer) {
    serving.end(original);
    updates.remove(original);

    boolean isUla = answer instanceof Answer.Registered;
    if (!(answer instanceof Answer.Refused)
        && !serving.mayPassOn(original, isUla, original.arrivedNanos())) {
      serving.onWithheld(isUla, original.arrivedNanos());
      answer = original.timeOut();
    }

    for (Transaction next = original; next != null; next = next.retry) {
      if (next.retry != null) {
        next.retry.failAs(original);
      }
      try {
        if (!isRelayed(original, next, answer)) {
          write(next, next.resultOf(answer), answer);
        }
      } catch (RuntimeException | StackOverflowError fault) {
        client.bulkhead().contain(fault, "the answer to " + next.command() + " has failed");
        writeFailure(next);
      }
    }
    if (answer instanceof Answer.Refused(Refusal reason)
        && reason.deniesService()
        && reason != Refusal.USER_UNKNOWN) {
      noteDenial(original, reason);
    }
    spare.offer(original);
  }

  /** An AIR leaves no trace in the log, where a ULR's refusal is kept for customer care. */
  private void noteDenial(Transaction denied, Refusal reason) {
    if (denied.command() == Command.AUTHENTICATION_INFORMATION) {
      long visit = Visit.of(wallMillis(), Plmn.digits(denied.visitedPlmn), Visit.NO_RAT);
      var note = new Request.NoteDenial(denied.subscriber, denied.host(), visit, reason);
      if (level().atLeast(note.level())) {
        client.call(note, client.nowNanos(), _ -> {});
      }
    }
  }

  /** The original's routes decide, since they chose between a look-up and the request itself. */
  private boolean isRelayed(Transaction original, Transaction copy, Answer answer) {
    long holder = Refusal.USER_UNKNOWN.matches(answer) ? Digits.NONE : original.holder;
    if (original.elsewhere == null
        || Refusal.BUSY.matches(answer)
        || Refusal.FATE_UNKNOWN.matches(answer)
        || !original.elsewhere.takes(holder)) {
      return false;
    }
    if (copy.elsewhere != null && copy.elsewhere.takes(holder)) {
      copy.elsewhere.forward(holder);
    } else {
      write(copy, copy.fateUnknown(), null);
    }
    return true;
  }

  /** Answers a request whose own answer could not be written. */
  void writeFailure(Transaction transaction) {
    write(transaction, transaction.fateUnknown(), null);
  }

  private void write(Transaction transaction, Result result, @Nullable Answer answer) {
    answers.begin(out, transaction.envelope, result);
    serving.putReport(out, transaction);
    if (answer == null) {
      AnswerEncoder.putBareBody(out, transaction.envelope, result, transaction.subscriber);
    } else if (!result.isProtocolError()) {
      transaction.asked.putBody(out, answer);
    }
    if (Reason.isDueFor(result)) {
      transaction.reasonOf(answer).put(out);
    }
    transaction.envelope.endAnswer(out);
    if (transaction.largeCount > 0) {
      transaction.link.largeAnswers().onAnswer(out.length(), transaction.largeCount);
    }
    boolean isUla = answer instanceof Answer.Registered;
    serving.send(out, transaction, result, isUla, transaction.readNanos, transaction.subscriber);
  }
}
