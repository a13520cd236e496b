package io.kestrel.agent.app.ims.sh;

import io.kestrel.agent.app.Handler;
import io.kestrel.agent.app.PeerRequests;
import io.kestrel.agent.app.ims.ImsApp;
import io.kestrel.agent.app.ims.MmeRequests;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.NoticeApplication;
import java.util.function.Supplier;

/** Serves UDR, PUR and SNR, and sends PNR. */
public final class Sh extends ImsApp {
  /** Several references in one request (TS 29.329 7.1). */
  static final int NOTIF_EFF = 1;

  private final MmeRequests mmes;

  /** The required AVPs are those of TS 29.329 6.1. */
  public Sh(Supplier<PeerRequests> peers) {
    super(
        Role.APPLICATION_SERVER,
        NoticeApplication.SH,
        NOTIF_EFF,
        new Served(Command.USER_DATA, Handler.Work.ROUTING, Avp.USER_IDENTITY, Avp.DATA_REFERENCE),
        new Served(
            Command.PROFILE_UPDATE,
            Handler.Work.UPDATE,
            Avp.USER_IDENTITY,
            Avp.DATA_REFERENCE,
            Avp.SH_USER_DATA),
        new Served(
            Command.SUBSCRIBE_NOTIFICATIONS,
            Handler.Work.UPDATE,
            Avp.USER_IDENTITY,
            Avp.DATA_REFERENCE,
            Avp.SUBS_REQ_TYPE));
    mmes = new MmeRequests(peers);
  }

  @Override
  public Handler newHandler(RequestFields fields) {
    return new ShHandler(this, fields, mmes);
  }

  @Override
  public void write(Notice notice, long imsi, Outbox out) {
    var changed = (Notice.Changed) notice;
    MessageWriter pnr =
        out.begin(Command.PUSH_NOTIFICATION)
            .putApplication(Application.SH)
            .beginGroup(Avp.USER_IDENTITY)
            .putText(Avp.PUBLIC_IDENTITY, changed.publicIdentity())
            .endGroup();
    ShData.put(pnr, changed);
    out.send(pnr);
  }
}
