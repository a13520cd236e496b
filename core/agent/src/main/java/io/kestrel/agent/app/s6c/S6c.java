package io.kestrel.agent.app.s6c;

import io.kestrel.agent.app.DiameterApp;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.DigitAvps;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.NoticeApplication;

/** Serves SRR and RDR, and sends ALR. */
public final class S6c implements DiameterApp {
  @Override
  public Application application() {
    return Application.S6C;
  }

  @Override
  public Role role() {
    return Role.SMS_CENTRE;
  }

  @Override
  public NoticeApplication notices() {
    return NoticeApplication.S6C;
  }

  @Override
  public Handler.Work work(Command command) {
    return S6cCommand.of(command).work;
  }

  @Override
  public Handler newHandler(RequestFields fields) {
    return new S6cHandler(fields);
  }

  @Override
  public void write(Notice notice, long imsi, Outbox out) {
    var alert = (Notice.Alert) notice;
    MessageWriter alr =
        DigitAvps.putTbcd(
                out.begin(Command.ALERT_SERVICE_CENTRE), Avp.SC_ADDRESS, alert.centreAddress())
            .beginGroup(Avp.USER_IDENTIFIER);
    if (alert.msisdn() == Digits.NONE) {
      DigitAvps.putText(alr, Avp.USER_NAME, imsi);
    } else {
      DigitAvps.putTbcd(alr, Avp.MSISDN, alert.msisdn());
    }
    alr.endGroup();
    if (alert.availableUntil() != Notice.Alert.NO_TIME) {
      alr.putInt32(Avp.MAXIMUM_UE_AVAILABILITY_TIME, alert.availableUntil());
    }
    out.send(alr);
  }
}
