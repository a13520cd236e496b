package io.kestrel.agent.app.s6a;

import io.kestrel.agent.app.Handler.Work;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Result;

/** What an MME may ask, with the AVPs that each request needs (TS 29.272 7.2). */
enum S6aCommand {
  AIR(Command.AUTHENTICATION_INFORMATION, Work.AUTHENTICATION, Avp.USER_NAME, Avp.VISITED_PLMN_ID),
  ULR(
      Command.UPDATE_LOCATION,
      Work.UPDATE,
      Avp.USER_NAME,
      Avp.RAT_TYPE,
      Avp.ULR_FLAGS,
      Avp.VISITED_PLMN_ID),
  PUR(Command.PURGE_UE, Work.UPDATE, Avp.USER_NAME),
  NOR(Command.NOTIFY, Work.UPDATE, Avp.USER_NAME);

  private static final S6aCommand[] ALL = values();

  final Command command;
  final Work work;

  @SuppressWarnings("ImmutableEnumChecker")
  final Avp[] required;

  S6aCommand(Command command, Work work, Avp... required) {
    this.command = command;
    this.work = work;
    this.required = required;
  }

  static S6aCommand of(Command command) {
    for (S6aCommand served : ALL) {
      if (served.command == command) {
        return served;
      }
    }
    throw new DiameterException(Result.COMMAND_UNSUPPORTED);
  }
}
