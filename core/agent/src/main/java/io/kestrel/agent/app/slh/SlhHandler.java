package io.kestrel.agent.app.slh;

import io.kestrel.agent.app.Asked;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingRequest;
import org.jspecify.annotations.Nullable;

/** Takes one thread's SLh requests. */
final class SlhHandler implements Handler {
  private static final Avp[] NOTHING_ELSE = {};

  private final RequestFields common;
  private SlhAnswers answers = new SlhAnswers();

  SlhHandler(RequestFields common) {
    this.common = common;
  }

  @Override
  public void open(Command command) {
    answers = new SlhAnswers();
  }

  @Override
  public void read(AvpReader avps) {
    avps.ignore();
  }

  @Override
  public void validate() {
    common.requireForSubscriber(NOTHING_ELSE);
  }

  @Override
  public @Nullable String objection(PeerRule rule, AgentSettings settings) {
    return null;
  }

  @Override
  public boolean registersSender() {
    return false;
  }

  @Override
  public Asked asked() {
    return answers;
  }

  @Override
  public void start(AgentSettings settings, Caller caller) {
    answers.settings = settings;
    answers.byNumber = common.imsi() == Digits.NONE;
    long msisdn = common.msisdn();
    if (!caller.level().atLeast(Level.V9)) {
      caller.refuse(Refusal.BUSY);
    } else if (answers.byNumber) {
      caller.askForHolder(msisdn, imsi -> new ServingRequest.Locate(imsi, msisdn));
    } else if (settings.routesAway(common.imsi())) {
      caller.refuse(Refusal.FATE_UNKNOWN);
    } else {
      caller.ask(new ServingRequest.Locate(common.imsi(), msisdn));
    }
  }
}
