package io.kestrel.agent.app.cx;

import io.kestrel.agent.app.DiameterApp;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.ImsIdentities;
import io.kestrel.protocol.ImsProfile;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.NoticeApplication;
import io.kestrel.protocol.Request;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Serves UAR, MAR, SAR and LIR, and sends RTR and PPR. */
public final class Cx implements DiameterApp {
  /** User unknown, too much data, and data not supported (TS 29.228 6.2.2.1). */
  private static final Set<Result> PROFILE_NOT_TAKEN =
      Set.of(Result.USER_UNKNOWN, Result.tgpp(5008), Result.tgpp(5009));

  @Override
  public Application application() {
    return Application.CX;
  }

  @Override
  public Role role() {
    return Role.CSCF;
  }

  @Override
  public boolean isOffered(AgentSettings settings) {
    return settings.peers().stream().anyMatch(rule -> rule.has(role()));
  }

  @Override
  public NoticeApplication notices() {
    return NoticeApplication.CX;
  }

  @Override
  public Handler.Work work(Command command) {
    return CxCommand.of(command).work;
  }

  @Override
  public Handler newHandler(RequestFields fields) {
    return new CxHandler(fields);
  }

  @Override
  public void write(Notice notice, long imsi, Outbox out) {
    if (notice instanceof Notice.Push(ImsProfile profile)) {
      MessageWriter ppr = begin(out, Command.PUSH_PROFILE, profile.identities());
      UserData.put(ppr, profile);
      out.send(ppr);
      return;
    }
    var termination = (Notice.Termination) notice;
    MessageWriter rtr = begin(out, Command.REGISTRATION_TERMINATION, termination.identities());
    // They are optional for most reasons, but Kamailio ignores an RTR without them.
    termination
        .identities()
        .publicIdentities()
        .forEach(each -> rtr.putText(Avp.PUBLIC_IDENTITY, each));
    rtr.beginGroup(Avp.DEREGISTRATION_REASON)
        .putInt32(Avp.REASON_CODE, termination.reason().ordinal());
    out.send(rtr.endGroup());
  }

  @Override
  public @Nullable Request sequelTo(Notice notice, long imsi, long hostKey, Message answer) {
    return notice instanceof Notice.Push && PROFILE_NOT_TAKEN.contains(Result.orNone(answer))
        ? new ImsRequest.Unassign(imsi, hostKey)
        : null;
  }

  private static MessageWriter begin(Outbox out, Command command, ImsIdentities user) {
    return out.begin(command)
        .putApplication(Application.CX)
        .putText(Avp.USER_NAME, user.privateIdentity());
  }
}
