package io.kestrel.agent.app.ims.cx;

import io.kestrel.agent.app.Handler;
import io.kestrel.agent.app.PeerRequests;
import io.kestrel.agent.app.ims.ImsApp;
import io.kestrel.agent.app.ims.MmeRequests;
import io.kestrel.agent.messages.RequestFields;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves UAR, MAR, SAR and LIR, and sends RTR and PPR. */
public final class Cx extends ImsApp {
  // Feature-List 1 (TS 29.229 7.1.1).
  static final int SCSCF_RESTORATION = 1 << 2;
  private static final int PCSCF_RESTORATION = 1 << 3;

  /** User unknown, too much data, and data not supported (TS 29.228 6.2.2.1). */
  private static final Set<Result> PROFILE_NOT_TAKEN =
      Set.of(Result.USER_UNKNOWN, Result.TOO_MUCH_DATA, Result.tgpp(5009));

  private final MmeRequests mmes;

  /** The required AVPs are those of TS 29.229 6.1. */
  public Cx(Supplier<PeerRequests> peers) {
    super(
        Role.CSCF,
        NoticeApplication.CX,
        SCSCF_RESTORATION | PCSCF_RESTORATION,
        new Served(
            Command.USER_AUTHORIZATION,
            Handler.Work.ROUTING,
            Avp.USER_NAME,
            Avp.PUBLIC_IDENTITY,
            Avp.VISITED_NETWORK_IDENTIFIER),
        // It writes, but as an update it would share its vector with a retransmission.
        new Served(
            Command.MULTIMEDIA_AUTH,
            Handler.Work.QUERY,
            Avp.USER_NAME,
            Avp.PUBLIC_IDENTITY,
            Avp.SIP_AUTH_DATA_ITEM,
            Avp.SIP_NUMBER_AUTH_ITEMS,
            Avp.SERVER_NAME),
        new Served(
            Command.SERVER_ASSIGNMENT,
            Handler.Work.UPDATE,
            Avp.SERVER_NAME,
            Avp.SERVER_ASSIGNMENT_TYPE,
            Avp.USER_DATA_ALREADY_AVAILABLE),
        new Served(Command.LOCATION_INFO, Handler.Work.ROUTING, Avp.PUBLIC_IDENTITY));
    mmes = new MmeRequests(peers);
  }

  @Override
  public Handler newHandler(RequestFields fields) {
    return new CxHandler(this, fields, mmes);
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
