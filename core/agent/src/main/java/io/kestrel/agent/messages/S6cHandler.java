package io.kestrel.agent.messages;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** What an SMS centre may ask, with the AVPs that each request needs (TS 29.338 5.3.2). */
enum S6cHandler implements Handler {
  SRR(Command.SEND_ROUTING_INFO_FOR_SM, Work.QUERY),
  RDR(
      Command.REPORT_SM_DELIVERY_STATUS,
      Work.UPDATE,
      Avp.USER_IDENTIFIER,
      Avp.SC_ADDRESS,
      Avp.SM_DELIVERY_OUTCOME,
      Avp.MME_SM_DELIVERY_OUTCOME);

  static final Role ROLE = Role.SMS_CENTRE;

  private static final int SRR_PRIORITY = 1 << 1;
  private static final int SRR_SINGLE_ATTEMPT = 1 << 2;
  private static final int RDR_SINGLE_ATTEMPT = 1;

  private final Command command;
  private final Work work;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Avp[] required;

  S6cHandler(Command command, Work work, Avp... required) {
    this.command = command;
    this.work = work;
    this.required = required;
  }

  @Override
  public Command command() {
    return command;
  }

  @Override
  public Work work() {
    return work;
  }

  @Override
  public void validate(RequestFields fields) {
    fields.requireForSubscriber(required);
  }

  @Override
  public @Nullable String objection(RequestFields fields, PeerRule rule, AgentSettings settings) {
    return null;
  }

  @Override
  public void start(RequestFields fields, AgentSettings settings, Caller caller) {
    LongFunction<Request> request =
        switch (this) {
          case SRR -> routeSms(fields, caller.host());
          case RDR -> reportDelivery(fields, caller.host());
        };
    if (fields.imsi() == Digits.NONE) {
      caller.askForHolder(fields.msisdn(), request);
    } else {
      caller.ask(request.apply(fields.imsi()));
    }
  }

  @Override
  public Result resultOf(Asked asked, Answer answer) {
    return answer instanceof Answer.Absent && asked.identityDigits() == 0
        ? Result.ABSENT_USER
        : Result.SUCCESS;
  }

  @Override
  public Result resultOf(Refusal reason, Result busy, Result fateUnknown) {
    return Results.of(reason, busy, fateUnknown);
  }

  @Override
  public void putBody(
      MessageWriter out, Asked asked, Answer answer, SubscriptionEncoder subscriptions) {
    switch (this) {
      case SRR -> S6cAnswers.putSra(out, asked, answer);
      case RDR -> {}
    }
  }

  /** An SRR, for whichever IMSI turns out to have the number. */
  private static LongFunction<Request> routeSms(RequestFields fields, Host centre) {
    boolean mayWait =
        fields.has(Avp.SC_ADDRESS)
            && (fields.flags & SRR_SINGLE_ATTEMPT) == 0
            && !fields.has(Avp.SM_DELIVERY_NOT_INTENDED);
    List<ServiceCentre> waiting =
        mayWait ? List.of(centre.asCentre(fields.centreAddress)) : List.of();
    long msisdn = fields.msisdn();
    boolean priority = (fields.flags & SRR_PRIORITY) != 0;
    return imsi -> new Request.RouteSms(imsi, msisdn, waiting, priority);
  }

  /** An RDR, for whichever IMSI turns out to have the number. */
  private static LongFunction<Request> reportDelivery(RequestFields fields, Host host) {
    ServiceCentre centre = new ServiceCentre(host, fields.centreAddress);
    long msisdn = fields.msisdn();
    PeerReport.DeliveryCause cause = fields.deliveryCause;
    boolean singleAttempt = (fields.flags & RDR_SINGLE_ATTEMPT) != 0;
    int absence = fields.absence;
    return imsi ->
        new PeerReport.ReportDelivery(imsi, msisdn, centre, cause, singleAttempt, absence);
  }
}
