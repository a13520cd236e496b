package io.kestrel.agent.app.ims;

import io.kestrel.agent.app.DiameterApp;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.NoticeApplication;
import java.util.List;

/** An application of the IMS. It is offered only if some peer has its role. */
public abstract class ImsApp implements DiameterApp {
  /** A request that we serve, with the AVPs that it needs. */
  public record Served(Command command, Handler.Work work, Avp... required) {}

  /** Our Feature-List 1. */
  final int features;

  private final Role role;
  private final NoticeApplication notices;
  private final List<Served> served;

  protected ImsApp(Role role, NoticeApplication notices, int features, Served... served) {
    this.role = role;
    this.notices = notices;
    this.features = features;
    this.served = List.of(served);
  }

  @Override
  public final Application application() {
    return served.getFirst().command.application();
  }

  @Override
  public final Role role() {
    return role;
  }

  @Override
  public final NoticeApplication notices() {
    return notices;
  }

  @Override
  public final Handler.Work work(Command command) {
    return served(command).work;
  }

  final Served served(Command command) {
    for (Served each : served) {
      if (each.command == command) {
        return each;
      }
    }
    throw new DiameterException(Result.COMMAND_UNSUPPORTED);
  }
}
