package io.kestrel.agent.app.cx;

import io.kestrel.agent.app.Handler.Work;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Result;

/** What a CSCF may ask, with the AVPs that each request needs (TS 29.229 6.1). */
enum CxCommand {
  UAR(
      Command.USER_AUTHORIZATION,
      Work.QUERY,
      Avp.USER_NAME,
      Avp.PUBLIC_IDENTITY,
      Avp.VISITED_NETWORK_IDENTIFIER),
  /** It writes, but as an update it would share its vector with a retransmission. */
  MAR(
      Command.MULTIMEDIA_AUTH,
      Work.QUERY,
      Avp.USER_NAME,
      Avp.PUBLIC_IDENTITY,
      Avp.SIP_AUTH_DATA_ITEM,
      Avp.SIP_NUMBER_AUTH_ITEMS,
      Avp.SERVER_NAME),
  SAR(
      Command.SERVER_ASSIGNMENT,
      Work.UPDATE,
      Avp.SERVER_NAME,
      Avp.SERVER_ASSIGNMENT_TYPE,
      Avp.USER_DATA_ALREADY_AVAILABLE),
  LIR(Command.LOCATION_INFO, Work.QUERY, Avp.PUBLIC_IDENTITY);

  private static final CxCommand[] ALL = values();

  final Command command;
  final Work work;

  @SuppressWarnings("ImmutableEnumChecker")
  final Avp[] required;

  CxCommand(Command command, Work work, Avp... required) {
    this.command = command;
    this.work = work;
    this.required = required;
  }

  static CxCommand of(Command command) {
    for (CxCommand served : ALL) {
      if (served.command == command) {
        return served;
      }
    }
    throw new DiameterException(Result.COMMAND_UNSUPPORTED);
  }
}
