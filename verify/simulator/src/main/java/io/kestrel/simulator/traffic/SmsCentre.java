package io.kestrel.simulator.traffic;

import static io.kestrel.simulator.cluster.AgentHost.REALM;

import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.PeerReport.DeliveryCause;
import io.kestrel.simulator.model.Step;
import io.kestrel.simulator.world.World;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** An SMS centre. It remembers for which numbers it was promised an alert. */
public final class SmsCentre {
  static final String HOST = "smsc." + REALM;

  /** It speaks for several centres, whose addresses end in their numbers. */
  private static final String ADDRESS_PREFIX = "9970";

  /** SRR-Flags (TS 29.338 5.3.3.4). */
  private static final int PRIORITY = 1 << 1;

  private final World world;
  private final History history;
  private final Causes causes;
  private final Port port;
  private final Map<String, Long> awaited = new TreeMap<>();
  private BiConsumer<Integer, Integer> onCustomerAlert = (_, _) -> {};
  private int lastEndToEndId;

  SmsCentre(World world, History history, Causes causes, Port port) {
    this.world = world;
    this.history = history;
    this.causes = causes;
    this.port = port;
    port.serve(HOST, this::onAlert);
  }

  public Port port() {
    return port;
  }

  /** The MSISDNs for which an alert is still due, and when each was last asked for. */
  public Map<String, Long> awaited() {
    return Collections.unmodifiableMap(awaited);
  }

  /** Asks by IMSI where a subscriber is. */
  public Reply query(int subscriber, int site) {
    MessageWriter out = begin().putText(Avp.USER_NAME, TestSubscribers.imsi(subscriber));
    return ask(out, Procedure.QUERY, subscriber, site, Messages::servingMme, _ -> {});
  }

  /** Asks by the subscriber's own MSISDN, and to be alerted if it is absent. */
  public Reply queryAndWait(int subscriber, int site) {
    String msisdn = TestSubscribers.msisdn(subscriber);
    long askedNanos = world.nowNanos();
    MessageWriter out =
        begin().putTbcd(Avp.MSISDN, msisdn).putTbcd(Avp.SC_ADDRESS, ADDRESS_PREFIX + 0);
    Reply reply =
        ask(
            out,
            Procedure.QUERY,
            subscriber,
            site,
            Messages::servingMme,
            answer -> {
              if (Messages.isCentreStored(answer)) {
                awaited.merge(msisdn, askedNanos, Math::max);
              }
            });
    return followWait(subscriber, reply);
  }

  /** Reports that a text found the subscriber absent, and asks to be alerted. */
  public Reply reportAbsent(int subscriber, int site) {
    String msisdn = TestSubscribers.msisdn(subscriber);
    long askedNanos = world.nowNanos();
    long packed = TestSubscribers.packedMsisdn(subscriber);
    Reply reply = send(new Step.Report(packed, 0, DeliveryCause.ABSENT, false), site);
    reply.then(ended -> {
      if (ended.succeeded()) {
        awaited.merge(msisdn, askedNanos, Math::max);
      }
    });
    return followWait(subscriber, reply);
  }

  /** Asks whose a number is. */
  public Reply queryNumber(int number, int site) {
    MessageWriter out = begin().putTbcd(Avp.MSISDN, TestSubscribers.msisdn(number));
    return ask(out, Procedure.QUERY_NUMBER, number, site, Messages::subscriber, _ -> {});
  }

  static int numberOf(String address) {
    return Integer.parseInt(address.substring(ADDRESS_PREFIX.length()));
  }

  /** The listener is told the customer and the centre of each alert. */
  void onCustomerAlert(BiConsumer<Integer, Integer> listener) {
    onCustomerAlert = listener;
  }

  Reply send(int subscriber, Step.Query query, int site) {
    MessageWriter out =
        query.msisdn() == Digits.NONE
            ? begin().putText(Avp.USER_NAME, TestSubscribers.imsi(subscriber))
            : begin().putTbcd(Avp.MSISDN, Digits.unpack(query.msisdn()));
    if (query.centre() != Step.NO_CENTRE) {
      out.putTbcd(Avp.SC_ADDRESS, ADDRESS_PREFIX + query.centre());
    }
    return port.send(site, out.putInt32(Avp.SRR_FLAGS, query.priority() ? PRIORITY : 0));
  }

  Reply send(Step.Report report, int site) {
    return port.send(site, rdr(report));
  }

  MessageWriter rdr(Step.Report report) {
    MessageWriter out =
        Messages.begin(Command.REPORT_SM_DELIVERY_STATUS, HOST, ++lastEndToEndId)
            .beginGroup(Avp.USER_IDENTIFIER)
            .putTbcd(Avp.MSISDN, Digits.unpack(report.msisdn()))
            .endGroup()
            .putTbcd(Avp.SC_ADDRESS, ADDRESS_PREFIX + report.centre())
            .beginGroup(Avp.SM_DELIVERY_OUTCOME)
            .beginGroup(Avp.MME_SM_DELIVERY_OUTCOME)
            .putInt32(Avp.SM_DELIVERY_CAUSE, report.cause().ordinal())
            .endGroup()
            .endGroup()
            .putInt32(Avp.RDR_FLAGS, report.singleAttempt() ? 1 : 0);
    return report.mme() == Step.Report.NO_MME
        ? out
        : out.beginGroup(Avp.SERVING_NODE).putText(Avp.MME_NAME, Mme.host(report.mme())).endGroup();
  }

  private Reply followWait(int subscriber, Reply reply) {
    return causes.follow(Causes.Kind.WAIT, each -> each == subscriber, Causes.NO_MME, reply);
  }

  private Reply ask(
      MessageWriter request,
      Procedure procedure,
      int subject,
      int site,
      ToIntFunction<Message> value,
      Consumer<Message> onSuccess) {
    Leg leg = port.legTo(site);
    if (leg == null) {
      return Reply.unsent();
    }
    Reply reply = new Reply();
    long call = history.sent(procedure, subject, 0, site);
    leg.request(
        request.end().toBytes(),
        Mme.PATIENT_NANOS,
        answer -> {
          Outcome outcome = Messages.outcome(answer);
          int result = Messages.code(answer);
          if (answer != null && outcome == Outcome.SUCCESS) {
            result = value.applyAsInt(answer);
            onSuccess.accept(answer);
          }
          history.ended(call, outcome, result);
          reply.end(outcome, result);
        });
    return reply;
  }

  public void refuseNextAlert() {
    int[] seen = {0};
    port.serve(HOST, request -> seen[0]++ == 0 ? Result.TOO_BUSY : onAlert(request));
  }

  private Result onAlert(Message request) {
    AvpReader user = request.avps().require(Avp.USER_IDENTIFIER).group();
    user.next();
    String name = user.avp() == Avp.MSISDN ? user.tbcd() : user.text();
    int customer = Customers.named(name);
    if (Customers.includes(customer)) {
      onCustomerAlert.accept(customer, numberOf(request.avps().require(Avp.SC_ADDRESS).tbcd()));
    } else {
      awaited.remove(name);
    }
    return Result.SUCCESS;
  }

  private MessageWriter begin() {
    return Messages.begin(Command.SEND_ROUTING_INFO_FOR_SM, HOST, ++lastEndToEndId);
  }
}
