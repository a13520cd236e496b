package io.kestrel.agent.app.swx;

import io.kestrel.agent.app.DiameterApp;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.DigitAvps;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.NoticeApplication;
import io.kestrel.protocol.Subscription;

/** Serves MAR and SAR, and sends RTR and PPR. */
public final class Swx implements DiameterApp {
  @Override
  public Application application() {
    return Application.SWX;
  }

  @Override
  public Role role() {
    return Role.AAA_SERVER;
  }

  @Override
  public NoticeApplication notices() {
    return NoticeApplication.SWX;
  }

  @Override
  public Handler.Work work(Command command) {
    return workOf(command);
  }

  @Override
  public Handler newHandler(RequestFields fields) {
    return new SwxHandler(fields);
  }

  @Override
  public void write(Notice notice, long imsi, Outbox out) {
    MessageWriter request =
        out.begin(
                notice instanceof Notice.AaaPush
                    ? Command.AAA_PUSH_PROFILE
                    : Command.AAA_TERMINATION)
            .putApplication(Application.SWX);
    DigitAvps.putText(request, Avp.USER_NAME, imsi);
    if (notice instanceof Notice.AaaPush(Subscription subscription)) {
      Non3gppUserData.put(request, subscription);
    } else {
      request
          .beginGroup(Avp.DEREGISTRATION_REASON)
          .putInt32(Avp.REASON_CODE, ((Notice.AaaTermination) notice).reason().ordinal())
          .endGroup();
    }
    out.send(request);
  }

  static Handler.Work workOf(Command command) {
    return switch (command) {
      case AAA_AUTH -> Handler.Work.AUTHENTICATION;
      case AAA_ASSIGNMENT -> Handler.Work.UPDATE;
      default -> throw new DiameterException(Result.COMMAND_UNSUPPORTED);
    };
  }
}
