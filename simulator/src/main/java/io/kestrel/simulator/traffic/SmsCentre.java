package io.kestrel.simulator.traffic;

import static io.kestrel.simulator.cluster.AgentHost.REALM;

import io.kestrel.check.Event;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** An SMS centre. It remembers for which numbers it was promised an alert. */
public final class SmsCentre {
  static final String HOST = "smsc." + REALM;

  /** MWD-Status (TS 29.338 5.3.3.8). */
  private static final int SC_ADDRESS_NOT_INCLUDED = 1;

  /** SM-Delivery-Cause (TS 29.338 5.3.3.19). */
  private static final int ABSENT_USER = 1;

  private final History history;
  private final Port port;
  private final Set<String> awaited = new TreeSet<>();
  private final Map<String, Integer> alerts = new HashMap<>();
  private int lastEndToEndId;

  SmsCentre(History history, Port port) {
    this.history = history;
    this.port = port;
    port.serve(HOST, this::onAlert);
  }

  public Port port() {
    return port;
  }

  /** The MSISDNs for which an alert is still due. */
  public Set<String> awaited() {
    return Collections.unmodifiableSet(awaited);
  }

  /** Asks by IMSI where a subscriber is. */
  public Reply query(int subscriber, int site) {
    MessageWriter out = begin().putText(Avp.USER_NAME, TestSubscribers.imsi(subscriber));
    return ask(out, Procedure.QUERY, subscriber, site, SmsCentre::servingMme, _ -> {});
  }

  /** Asks by the subscriber's own MSISDN, and to be alerted if it is absent. */
  public Reply queryAndWait(int subscriber, int site) {
    String msisdn = TestSubscribers.msisdn(subscriber);
    int alertsBefore = alerts.getOrDefault(msisdn, 0);
    MessageWriter out = begin().putTbcd(Avp.MSISDN, msisdn).putTbcd(Avp.SC_ADDRESS, "99700");
    return ask(
        out,
        Procedure.QUERY,
        subscriber,
        site,
        SmsCentre::servingMme,
        answer -> {
          AvpReader avps = answer.avps();
          boolean stored =
              avps.find(Avp.MWD_STATUS) && (avps.int32() & SC_ADDRESS_NOT_INCLUDED) == 0;
          // An alert may overtake the answer through another site.
          if (stored && alerts.getOrDefault(msisdn, 0) == alertsBefore) {
            awaited.add(msisdn);
          }
        });
  }

  /** Reports that a text found the subscriber absent, and asks to be alerted. */
  public Reply reportAbsent(int subscriber, int site) {
    String msisdn = TestSubscribers.msisdn(subscriber);
    MessageWriter report =
        Messages.begin(Command.REPORT_SM_DELIVERY_STATUS, HOST, ++lastEndToEndId)
            .beginGroup(Avp.USER_IDENTIFIER)
            .putTbcd(Avp.MSISDN, msisdn)
            .endGroup()
            .putTbcd(Avp.SC_ADDRESS, "99700")
            .beginGroup(Avp.SM_DELIVERY_OUTCOME)
            .beginGroup(Avp.MME_SM_DELIVERY_OUTCOME)
            .putInt32(Avp.SM_DELIVERY_CAUSE, ABSENT_USER)
            .endGroup()
            .endGroup();
    Reply reply = port.send(site, report);
    reply.then(ended -> {
      if (ended.succeeded()) {
        awaited.add(msisdn);
      }
    });
    return reply;
  }

  /** Asks whose a number is. */
  public Reply queryNumber(int number, int site) {
    MessageWriter out = begin().putTbcd(Avp.MSISDN, TestSubscribers.msisdn(number));
    return ask(out, Procedure.QUERY_NUMBER, number, site, Messages::subscriber, _ -> {});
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

  private Result onAlert(Message request) {
    String msisdn = request.avps().require(Avp.USER_IDENTIFIER).group().require(Avp.MSISDN).tbcd();
    awaited.remove(msisdn);
    alerts.merge(msisdn, 1, Integer::sum);
    return Result.SUCCESS;
  }

  private MessageWriter begin() {
    return Messages.begin(Command.SEND_ROUTING_INFO_FOR_SM, HOST, ++lastEndToEndId);
  }

  private static int servingMme(Message answer) {
    AvpReader avps = answer.avps();
    return avps.find(Avp.SERVING_NODE)
        ? Mme.numberOf(avps.group().require(Avp.MME_NAME).identity())
        : Event.ABSENT;
  }
}
