package io.kestrel.simulator.traffic;

import io.kestrel.check.Event;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.ShMessages;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.simulator.cluster.AgentHost;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.world.World;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Two application servers. One writes each subscriber's repository data, and the other subscribes
 * to it. The history's checker judges their answers.
 */
public final class ApplicationServers {
  private static final String WRITER = "portal." + AgentHost.IMS_DOMAIN;
  private static final String LISTENER = "telephony." + AgentHost.IMS_DOMAIN;

  private final History history;
  private final Port writer;
  private final Port listener;

  /** The document in each subscriber's last PNR. */
  private final Map<Integer, Integer> told = new HashMap<>();

  private int serial;

  ApplicationServers(World world, Cluster cluster, History history) {
    this.history = history;
    writer = new Port(world, WRITER, Application.SH.id(), cluster.agents());
    listener = new Port(world, LISTENER, Application.SH.id(), cluster.agents());
    listener.serve(LISTENER, this::onNotification);
  }

  public Port listener() {
    return listener;
  }

  boolean isConnected() {
    return writer.isConnected() && listener.isConnected();
  }

  /** Whether the last PNR had this document, or {@link Event#ABSENT} for its deletion. */
  public boolean wasTold(int user, long value) {
    return told.containsKey(user) && told.get(user) == value;
  }

  /** The value is the document's. */
  public Reply read(int user, int site) {
    return ask(
        Procedure.READ_REPOSITORY,
        user,
        0,
        site,
        ShMessages.udr(Messages.begin(Command.USER_DATA, WRITER, ++serial), user));
  }

  /** Replaces the document that has this value. */
  public Reply write(int user, int site, long over) {
    int value = ShMessages.value(++serial, ShMessages.sequenceNumber((int) over) + 1);
    return ask(
        Procedure.WRITE_REPOSITORY,
        user,
        value,
        site,
        ShMessages.pur(Messages.begin(Command.PROFILE_UPDATE, WRITER, serial), user, value));
  }

  public Reply subscribe(int user, int site) {
    return ask(
        Procedure.SUBSCRIBE,
        user,
        0,
        site,
        ShMessages.snr(Messages.begin(Command.SUBSCRIBE_NOTIFICATIONS, LISTENER, ++serial), user));
  }

  /** The checker follows neither this nor the next. */
  public Reply writeStnSr(int user, int site, int number) {
    String xml =
        "<Sh-Data><Sh-IMS-Data>%s<STN-SR>%d</STN-SR>%s</Sh-IMS-Data></Sh-Data>"
            .formatted("<Extension>".repeat(4), number, "</Extension>".repeat(4));
    MessageWriter pur = Messages.begin(Command.PROFILE_UPDATE, WRITER, ++serial);
    return writer.send(
        site, ShMessages.udr(pur, user, ShMessages.STN_SR).putText(Avp.SH_USER_DATA, xml));
  }

  public Reply readStnSr(int user, int site) {
    MessageWriter udr =
        ShMessages.udr(
            Messages.begin(Command.USER_DATA, WRITER, ++serial), user, ShMessages.STN_SR);
    Reply reply = new Reply();
    Objects.requireNonNull(writer.legTo(site))
        .request(
            udr.end().toBytes(),
            Mme.PATIENT_NANOS,
            answer ->
                reply.end(
                    Messages.outcome(answer),
                    answer == null
                        ? 0
                        : ShMessages.numberAfter("<STN-SR>", ShMessages.dataIn(answer))));
    return reply;
  }

  private Reply ask(Procedure procedure, int user, int written, int site, MessageWriter request) {
    Leg leg = (procedure == Procedure.SUBSCRIBE ? listener : writer).legTo(site);
    if (leg == null) {
      return Reply.unsent();
    }
    long call = history.sent(procedure, user, written, site);
    Reply reply = new Reply();
    leg.request(
        request.end().toBytes(),
        Mme.PATIENT_NANOS,
        answer -> {
          int code = Messages.code(answer);
          Outcome outcome =
              code == ShMessages.OUT_OF_SYNC.code() || code == ShMessages.DATA_ABSENT.code()
                  ? Outcome.REFUSED
                  : Messages.outcome(answer);
          int value = code;
          if (answer != null && outcome == Outcome.SUCCESS) {
            value = procedure == Procedure.READ_REPOSITORY ? ShMessages.valueIn(answer) : written;
          }
          history.ended(call, outcome, value);
          reply.end(outcome, value);
        });
    return reply;
  }

  private Result onNotification(Message pnr) {
    int user = ShMessages.subscriberIn(pnr);
    int value =
        ShMessages.dataIn(pnr).contains("<ServiceData>") ? ShMessages.valueIn(pnr) : Event.ABSENT;
    told.put(user, value);
    history.ended(history.sent(Procedure.NOTIFY, user, value, 0), Outcome.SUCCESS, 0);
    return Result.SUCCESS;
  }
}
