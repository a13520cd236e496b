package io.kestrel.agent.app.slh;

import io.kestrel.agent.app.DiameterApp;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Command;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.NoticeApplication;
import org.jspecify.annotations.Nullable;

/** Serves RIR. */
public final class Slh implements DiameterApp {
  @Override
  public Application application() {
    return Application.SLH;
  }

  @Override
  public Role role() {
    return Role.GMLC;
  }

  @Override
  public @Nullable NoticeApplication notices() {
    return null;
  }

  /** An emergency call may be waiting. */
  @Override
  public Handler.Work work(Command command) {
    return Handler.Work.ROUTING;
  }

  @Override
  public Handler newHandler(RequestFields fields) {
    return new SlhHandler(fields);
  }

  @Override
  public void write(Notice notice, long imsi, Outbox out) {
    throw new IllegalStateException("SLh has no notices");
  }
}
