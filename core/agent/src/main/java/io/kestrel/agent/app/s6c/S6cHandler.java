package io.kestrel.agent.app.s6c;

import io.kestrel.agent.app.Form;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Takes one thread's S6c requests. */
final class S6cHandler implements Handler {
  private static final int SRR_PRIORITY = 1 << 1;
  private static final int SRR_SINGLE_ATTEMPT = 1 << 2;
  private static final int RDR_SINGLE_ATTEMPT = 1;

  private final S6cFields fields;
  private final SrrForm.Reply reply = new SrrForm.Reply();
  private Command command = Command.UNKNOWN;

  S6cHandler(RequestFields common) {
    fields = new S6cFields(common);
  }

  @Override
  public void open(Command command) {
    this.command = command;
    fields.clear();
  }

  @Override
  public void read(AvpReader avps) {
    fields.read(avps);
  }

  @Override
  public void validate() {
    fields.common.requireForSubscriber(S6cCommand.of(command).required);
    if (fields.centreFault != null && command == Command.REPORT_SM_DELIVERY_STATUS && mayWait()) {
      throw fields.centreFault;
    }
  }

  @Override
  public @Nullable String objection(PeerRule rule, AgentSettings settings) {
    return null;
  }

  @Override
  public boolean registersSender() {
    return false;
  }

  @Override
  public long waitingAddress() {
    return mayWait() && !fields.common.isFaulty(Avp.SC_ADDRESS)
        ? fields.centreAddress
        : Digits.NONE;
  }

  private boolean mayWait() {
    return fields.has(Avp.SC_ADDRESS)
        && switch (S6cCommand.of(command)) {
          case SRR ->
              (fields.flags & SRR_SINGLE_ATTEMPT) == 0 && !fields.has(Avp.SM_DELIVERY_NOT_INTENDED);
          case RDR ->
              (fields.flags & RDR_SINGLE_ATTEMPT) == 0
                  && fields.deliveryCause() != PeerReport.DeliveryCause.DELIVERED;
        };
  }

  @Override
  public S6cAnswers asked() {
    return S6cAnswers.of(S6cCommand.of(command), fields);
  }

  @Override
  public void start(AgentSettings settings, Caller caller) {
    if (fields.paths() == PeerReport.Paths.GATEWAY && !caller.level().atLeast(Level.V9)) {
      caller.refuse(Refusal.BUSY);
      return;
    }
    LongFunction<Request> request =
        switch (S6cCommand.of(command)) {
          case SRR -> routeSms(caller);
          case RDR -> reportDelivery(caller.host());
        };
    if (fields.common.imsi() == Digits.NONE) {
      caller.askForHolder(fields.common.msisdn(), request);
    } else {
      caller.ask(request.apply(fields.common.imsi()));
    }
  }

  @Override
  public @Nullable Form form(AgentSettings settings, Asker asker) {
    return command == Command.SEND_ROUTING_INFO_FOR_SM && fields.paths() != PeerReport.Paths.GATEWAY
        ? srrForm(asker)
        : null;
  }

  private SrrForm srrForm(Asker asker) {
    return new SrrForm(
        asker.host().key(),
        waitingAddress() == Digits.NONE ? null : asker.host().asCentre(fields.centreAddress),
        (fields.flags & SRR_PRIORITY) != 0,
        asker.has(Role.IP_SM_GW),
        asked(),
        reply);
  }

  /** An SRR, for whichever IMSI turns out to have the number. */
  private LongFunction<Request> routeSms(Asker asker) {
    SrrForm form = srrForm(asker);
    long msisdn = fields.common.msisdn();
    return imsi -> form.requestFor(imsi, msisdn);
  }

  /** An RDR, for whichever IMSI turns out to have the number. */
  private LongFunction<Request> reportDelivery(Host host) {
    ServiceCentre centre = new ServiceCentre(host, fields.centreAddress);
    long msisdn = fields.common.msisdn();
    PeerReport.DeliveryCause cause = fields.deliveryCause();
    boolean singleAttempt = (fields.flags & RDR_SINGLE_ATTEMPT) != 0;
    int absence = fields.absence;
    long mmeKey = fields.failedKey();
    PeerReport.Paths paths = fields.paths();
    return imsi ->
        new PeerReport.ReportDelivery(
            imsi, msisdn, centre, cause, singleAttempt, absence, mmeKey, paths);
  }
}
