package io.kestrel.agent.app.s6a;

import io.kestrel.agent.app.Form;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Result;
import org.jspecify.annotations.Nullable;

/** Takes one thread's S6a requests. */
final class S6aHandler implements Handler {
  private final S6a app;
  private final S6aFields fields;
  private Command command = Command.UNKNOWN;

  S6aHandler(S6a app, RequestFields common) {
    this.app = app;
    fields = new S6aFields(common);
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
    fields.common.requireForSubscriber(S6aCommand.of(command).required);
    // TS 29.272 7.3.7: it is an SGSN's, whatever its radio, and must not displace the MME.
    if (command == Command.UPDATE_LOCATION && !fields.isUlrOfMme()) {
      throw new DiameterException(Result.UNABLE_TO_COMPLY);
    }
  }

  @Override
  public @Nullable String objection(PeerRule rule, AgentSettings settings) {
    // The next hop of a routed request must read the network that we have checked.
    if (fields.common.isFaulty(Avp.VISITED_PLMN_ID)) {
      fields.common.requireValid();
    }
    boolean namesNetwork =
        command == Command.AUTHENTICATION_INFORMATION
            || command == Command.UPDATE_LOCATION
            || fields.has(Avp.VISITED_PLMN_ID);
    return namesNetwork && !ServingNetworks.allow(fields, rule, settings)
        ? ServingNetworks.describeRefusal(fields)
        : null;
  }

  @Override
  public boolean registersSender() {
    return command == Command.UPDATE_LOCATION && fields.isUlrOfMme();
  }

  @Override
  public S6aAnswers asked() {
    return app.asked(S6aCommand.of(command), fields.has(Avp.SUPPORTED_FEATURES));
  }

  @Override
  public void start(AgentSettings settings, Caller caller) {
    caller.ask(
        switch (S6aCommand.of(command)) {
          case AIR -> S6aRequests.authenticate(fields, fields.common.originKey(), settings);
          case ULR -> new UlrForm(fields, caller, settings, asked()).request(caller);
          case PUR -> S6aRequests.purge(fields, caller.host().key());
          case NOR -> S6aRequests.notification(fields, caller, settings);
        });
  }

  @Override
  public @Nullable Form form(AgentSettings settings, Asker asker) {
    if (command == Command.UPDATE_LOCATION) {
      return new UlrForm(fields, asker, settings, asked());
    }
    return command == Command.AUTHENTICATION_INFORMATION && !fields.has(Avp.RE_SYNCHRONIZATION_INFO)
        ? new AirForm(
            S6aRequests.authenticate(fields, fields.common.originKey(), settings),
            fields.visited(settings),
            asked())
        : null;
  }
}
