package io.kestrel.agent.app.cx;

import io.kestrel.agent.app.Asked;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Scscf;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Takes one thread's Cx requests. */
final class CxHandler implements Handler {
  private static final Result SCHEME_NOT_SUPPORTED = Result.tgpp(5006);

  private final CxFields fields;
  private Command command = Command.UNKNOWN;

  CxHandler(RequestFields common) {
    fields = new CxFields(common);
  }

  @Override
  public void open(Command command) {
    this.command = command;
    fields.clear();
  }

  @Override
  public long imsiIn(AvpReader userName) {
    return fields.readUserName(userName);
  }

  @Override
  public void read(AvpReader avps) {
    fields.read(avps);
  }

  @Override
  public void validate() {
    CxCommand kind = CxCommand.of(command);
    fields.common.requireWithSession(kind.required);
    if (!fields.common.has(Avp.USER_NAME)
        || kind != CxCommand.SAR
        || !fields.assignment.isDeregistration()) {
      fields.common.require(Avp.PUBLIC_IDENTITY);
    }
    if (fields.secondIdentity != null
        && !(kind == CxCommand.SAR && fields.assignment.isDeregistration())) {
      throw fields.secondIdentity;
    }
    if (imsi() == Digits.NONE
        && (fields.common.has(Avp.USER_NAME) || fields.publicIdentity.msisdn() == Digits.NONE)) {
      throw new DiameterException(Result.USER_UNKNOWN);
    }
    if (kind == CxCommand.MAR && !fields.scheme.equalsIgnoreCase(CxAnswers.AKA)) {
      throw new DiameterException(SCHEME_NOT_SUPPORTED);
    }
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
    return new CxAnswers(
        CxCommand.of(command),
        fields.userNameAsSent,
        fields.publicIdentityAsSent,
        fields.hasUserData);
  }

  @Override
  public void start(AgentSettings settings, Caller caller) {
    if (!caller.level().atLeast(Level.V7)) {
      caller.refuse(Refusal.BUSY);
    } else if (imsi() == Digits.NONE) {
      caller.askForHolder(fields.publicIdentity.msisdn(), request(caller));
    } else if (command == Command.MULTIMEDIA_AUTH && settings.routesAway(imsi())) {
      caller.refuse(Refusal.VECTORS_UNAVAILABLE); // The other HSS issues this card's SQNs.
    } else {
      caller.ask(request(caller).apply(imsi()));
    }
  }

  private long imsi() {
    return fields.common.has(Avp.USER_NAME) ? fields.common.imsi() : fields.publicIdentity.imsi();
  }

  /** The request, for whichever IMSI turns out to have the number. It keeps none of the fields. */
  private LongFunction<Request> request(Caller caller) {
    String privateIdentity = fields.privateIdentity;
    String publicIdentity = fields.publicIdentity.canonical();
    LongFunction<ImsRequest.User> user =
        imsi -> new ImsRequest.User(imsi, privateIdentity, publicIdentity);
    var scscf = new Scscf(fields.serverName, caller.host());
    boolean retransmitted = caller.isRetransmitted();
    return switch (CxCommand.of(command)) {
      case UAR -> {
        var uar =
            new ImsRequest.Authorize(
                user.apply(imsi()), fields.authorization, fields.visitedNetwork, fields.emergency);
        yield _ -> uar;
      }
      case MAR -> {
        var mar =
            new ImsRequest.Challenge(
                user.apply(imsi()), scscf, retransmitted, fields.resynchronisation, 0);
        yield _ -> mar;
      }
      case SAR -> {
        ImsRequest.AssignmentType type = fields.assignment;
        yield imsi -> new ImsRequest.Assign(user.apply(imsi), scscf, retransmitted, type);
      }
      case LIR -> {
        boolean originating = fields.common.has(Avp.ORIGINATING_REQUEST);
        yield imsi -> new ImsRequest.Locate(user.apply(imsi), originating);
      }
    };
  }
}
