package io.kestrel.agent.app.ims;

import io.kestrel.agent.app.Asked;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.DigitAvps;
import io.kestrel.agent.messages.FeatureLists;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsIdentities;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads and checks how a request names its user, and takes it to that subscriber. */
public abstract class ImsHandler implements Handler {
  private static final Result FEATURE_UNSUPPORTED = Result.tgpp(5011);

  /** Writes what is particular to an application in the answer to one request. */
  public interface AnswerBody {
    void put(MessageWriter out, Answer.Ims answer);
  }

  protected final RequestFields common;

  private final ImsApp app;
  private Command command = Command.UNKNOWN;
  private long privateKey;
  private PublicIdentity publicIdentity = PublicIdentity.ABSENT;
  private int features;

  // Each of these is meaningful only if its AVP was seen.
  private String userNameAsSent = "";
  private String publicIdentityAsSent = "";

  protected ImsHandler(ImsApp app, RequestFields common) {
    this.app = app;
    this.common = common;
  }

  /** Forgets the last request. */
  protected abstract void clear();

  /** Reads any AVP that the two applications do not share. */
  protected abstract void readOwn(AvpReader avps);

  /** Throws unless the request, which has its required AVPs, can be served. */
  protected abstract void check();

  /** It is called once for a request, before {@link #request}, and must keep none of the fields. */
  protected abstract AnswerBody body();

  /**
   * The request, for whoever turns out to have the number. It must keep none of the fields either.
   */
  protected abstract Function<ImsRequest.User, Request> request(
      AgentSettings settings, Caller caller);

  /** Why this sender may not ask it now, or null. */
  protected @Nullable Refusal refusal(Caller caller) {
    return null;
  }

  @Override
  public final void open(Command command) {
    this.command = command;
    privateKey = ImsRequest.User.ABSENT;
    publicIdentity = PublicIdentity.ABSENT;
    features = 0;
    clear();
  }

  @Override
  public final long imsiIn(AvpReader userName) {
    userNameAsSent = text(userName);
    String identity = userNameAsSent.toLowerCase(Locale.ROOT);
    long imsi = Digits.pack(identity, 0, identity.indexOf('@'));
    privateKey = ImsIdentities.keyByImsi(imsi, identity);
    return imsi;
  }

  @Override
  public final void read(AvpReader avps) {
    if (avps.avp() != Avp.SUPPORTED_FEATURES) {
      readOwn(avps);
      return;
    }
    common.note(Avp.SUPPORTED_FEATURES);
    int listed = FeatureLists.read(avps, 1);
    if (avps.hasMandatoryFlag() && (listed & ~app.features) != 0) {
      throw new DiameterException(FEATURE_UNSUPPORTED); // TS 29.229 7.2.1
    }
    features |= listed;
  }

  @Override
  public final void validate() {
    common.requireWithSession(app.served(command).required());
    check();
    if (imsi() == Digits.NONE
        && (common.has(Avp.USER_NAME) || publicIdentity.msisdn() == Digits.NONE)) {
      throw new DiameterException(Result.USER_UNKNOWN);
    }
  }

  @Override
  public final @Nullable String objection(PeerRule rule, AgentSettings settings) {
    return null;
  }

  @Override
  public final boolean registersSender() {
    return false;
  }

  @Override
  public final Asked asked() {
    return new ImsAnswers(
        app.served(command), common.has(Avp.SUPPORTED_FEATURES) ? app.features : 0, body());
  }

  @Override
  public final void start(AgentSettings settings, Caller caller) {
    Refusal refusal = caller.level().atLeast(Level.V7) ? refusal(caller) : Refusal.BUSY;
    if (refusal != null) {
      caller.refuse(refusal);
      return;
    }
    if (command == Command.MULTIMEDIA_AUTH && settings.routesAway(imsi())) {
      caller.refuse(Refusal.VECTORS_UNAVAILABLE); // The other HSS issues this card's SQNs.
      return;
    }
    Function<ImsRequest.User, Request> request = request(settings, caller);
    long publicKey = publicIdentity.key();
    long requestKey =
        caller.level().atLeast(Level.V8) ? caller.requestKey() | 1 : ImsRequest.User.ABSENT;
    boolean copy = caller.isRetransmitted();
    if (imsi() == Digits.NONE) {
      caller.askForHolder(
          publicIdentity.msisdn(),
          imsi ->
              request.apply(
                  new ImsRequest.User(imsi, ImsRequest.User.ABSENT, publicKey, requestKey, copy)));
    } else {
      caller.ask(
          request.apply(new ImsRequest.User(imsi(), privateKey, publicKey, requestKey, copy)));
    }
  }

  protected final Command command() {
    return command;
  }

  /** Whether the sender has announced this feature of list 1. */
  protected final boolean announces(int feature) {
    return (features & feature) != 0;
  }

  protected final PublicIdentity publicIdentity() {
    return publicIdentity;
  }

  protected final String userNameAsSent() {
    return userNameAsSent;
  }

  protected final String publicIdentityAsSent() {
    return publicIdentityAsSent;
  }

  protected final void readPublicIdentity(AvpReader avps) {
    publicIdentityAsSent = text(avps);
    publicIdentity = PublicIdentity.parse(publicIdentityAsSent);
    common.noteNumber(publicIdentity.msisdn());
  }

  protected final void readNumber(AvpReader avps) {
    publicIdentity = PublicIdentity.ofNumber(DigitAvps.number(avps));
    common.noteNumber(publicIdentity.msisdn());
  }

  protected static String text(AvpReader avps) {
    if (avps.dataLength() == 0 || avps.dataLength() > ImsRequest.MAX_TEXT) {
      throw avps.failure(Result.INVALID_AVP_VALUE);
    }
    return avps.text();
  }

  /** The value of an enumerated AVP that may occur once, and whose values count from 0. */
  protected final int below(int end, AvpReader avps, Result otherwise) {
    int value = common.once(avps).int32();
    if (value < 0 || value >= end) {
      throw avps.failure(otherwise);
    }
    return value;
  }

  private long imsi() {
    return common.has(Avp.USER_NAME) ? common.imsi() : publicIdentity.imsi();
  }
}
