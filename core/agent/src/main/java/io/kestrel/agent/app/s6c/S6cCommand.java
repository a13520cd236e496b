package io.kestrel.agent.app.s6c;

import io.kestrel.agent.app.Handler.Work;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Result;

/** What an SMS centre may ask, with the AVPs that each request needs (TS 29.338 5.3.2). */
enum S6cCommand {
  SRR(Command.SEND_ROUTING_INFO_FOR_SM, Work.QUERY),
  RDR(
      Command.REPORT_SM_DELIVERY_STATUS,
      Work.UPDATE,
      Avp.USER_IDENTIFIER,
      Avp.SC_ADDRESS,
      Avp.SM_DELIVERY_OUTCOME,
      Avp.MME_SM_DELIVERY_OUTCOME);

  private static final S6cCommand[] ALL = values();

  final Command command;
  final Work work;

  @SuppressWarnings("ImmutableEnumChecker")
  final Avp[] required;

  S6cCommand(Command command, Work work, Avp... required) {
    this.command = command;
    this.work = work;
    this.required = required;
  }

  static S6cCommand of(Command command) {
    for (S6cCommand served : ALL) {
      if (served.command == command) {
        return served;
      }
    }
    throw new DiameterException(Result.COMMAND_UNSUPPORTED);
  }
}
