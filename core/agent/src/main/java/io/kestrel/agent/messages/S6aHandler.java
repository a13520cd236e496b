package io.kestrel.agent.messages;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Subscription;
import org.jspecify.annotations.Nullable;

/** What an MME may ask, with the AVPs that each request needs (TS 29.272 7.2). */
enum S6aHandler implements Handler {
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

  static final Role ROLE = Role.MME;

  private final Command command;
  private final Work work;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Avp[] required;

  S6aHandler(Command command, Work work, Avp... required) {
    this.command = command;
    this.work = work;
    this.required = required;
  }

  @Override
  public Command command() {
    return command;
  }

  @Override
  public Work work() {
    return work;
  }

  @Override
  public void validate(RequestFields fields) {
    fields.requireForSubscriber(required);
    // TS 29.272 7.3.7: it is an SGSN's, whatever its radio, and must not displace the MME.
    if (this == ULR && !fields.isUlrOfMme()) {
      throw new DiameterException(Result.UNABLE_TO_COMPLY);
    }
  }

  @Override
  public @Nullable String objection(RequestFields fields, PeerRule rule, AgentSettings settings) {
    return this == AIR && !ServingNetworks.allow(fields, rule, settings)
        ? ServingNetworks.describeRefusal(fields)
        : null;
  }

  @Override
  public void start(RequestFields fields, AgentSettings settings, Caller caller) {
    caller.ask(
        switch (this) {
          case AIR -> S6aRequests.authenticate(fields, caller.host().key());
          case ULR ->
              S6aRequests.updateLocation(
                  fields,
                  caller.host(),
                  caller.requestKey(),
                  caller.mmeConnection(),
                  caller.isRetransmitted(),
                  settings);
          case PUR -> S6aRequests.purge(fields, caller.host().key());
          case NOR -> S6aRequests.notification(fields, caller.host().key());
        });
  }

  @Override
  public Result resultOf(Asked asked, Answer answer) {
    return Result.SUCCESS;
  }

  @Override
  public Result resultOf(Refusal reason, Result busy, Result fateUnknown) {
    return switch (this) {
      case AIR ->
          Results.of(
              reason,
              Result.AUTHENTICATION_DATA_UNAVAILABLE,
              Result.AUTHENTICATION_DATA_UNAVAILABLE);
      case ULR ->
          reason == Refusal.BARRED
              ? Result.ROAMING_NOT_ALLOWED
              : Results.of(reason, busy, fateUnknown);
      // TS 29.272 5.2.1.3.3: another node's purge succeeds, with nothing frozen.
      case PUR ->
          reason == Refusal.NOT_SERVING_NODE
              ? Result.SUCCESS
              : Results.of(reason, busy, fateUnknown);
      case NOR -> Results.of(reason, busy, fateUnknown);
    };
  }

  @Override
  public void putBody(
      MessageWriter out, Asked asked, Answer answer, SubscriptionEncoder subscriptions) {
    // TS 29.272 7.3.10: a message announces the features that it uses.
    if (asked.features()
        || (answer instanceof Answer.Registered(Subscription told) && told.registeredForSms())) {
      out.putEncoded(Features.OURS);
    }
    switch (this) {
      case AIR -> S6aAnswers.putAia(out, answer);
      case ULR -> S6aAnswers.putUla(out, answer, subscriptions);
      case PUR -> S6aAnswers.putPua(out, answer);
      case NOR -> {}
    }
  }
}
