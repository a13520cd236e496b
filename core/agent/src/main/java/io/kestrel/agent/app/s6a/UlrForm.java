package io.kestrel.agent.app.s6a;

import io.kestrel.agent.app.Form;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.app.Particulars;
import io.kestrel.agent.border.VisitedNetwork;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.client.FlatCalls;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Gist;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Radios;
import io.kestrel.protocol.RegisteredReply;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Srvcc;
import io.kestrel.protocol.TariffFeatures;
import io.kestrel.protocol.UlrCall;
import io.kestrel.protocol.Visit;
import org.jspecify.annotations.Nullable;

/** The ULRs that are like the one whose fields it is made from. */
final class UlrForm extends Form {
  private static final int INITIAL_ATTACH = 1 << 5;
  private static final int SMS_ONLY = 1 << 7;
  private static final int DUAL_REGISTRATION = 1 << 8;
  private static final int SMS_REQUIRED = 0;
  private static final int SMS_NO_PREFERENCE = 2;

  private final S6aAnswers answers;
  private final S6aFields fields;
  private final VisitedNetwork visited;
  private final boolean roaming;
  private final ServingNode mme;
  private final long hostKey;
  private final long connection;
  private final boolean initialAttach;
  private final int ratType;
  private final int ratRestriction;
  private final int flags;
  private final Srvcc srvcc;

  /** {@link S6aFields#forgotten} when its sender was last found to mark attaches. */
  private int marksSince = -1;

  UlrForm(S6aFields fields, Handler.Asker asker, AgentSettings settings, S6aAnswers answers) {
    this.answers = answers;
    this.fields = fields;
    visited = fields.visited(settings);
    roaming = visited.isAbroadFor(fields.imsi());
    boolean offered = fields.has(Avp.MME_NUMBER_FOR_MT_SMS) && fields.smsNumber != Digits.NONE;
    boolean wanted = wantsSms(fields);
    boolean tariffs = asker.level().atLeast(Level.V7);
    mme =
        asker
            .host()
            .asMme(
                wanted && offered ? fields.smsNumber : Digits.NONE,
                tariffs ? fields.features.ofTariffs() : TariffFeatures.NONE,
                tariffs && roaming ? S6aRequests.partnerOf(fields) : ServingNode.NO_PLMN);
    hostKey = asker.host().key();
    connection = asker.mmeConnection();
    initialAttach = (fields.flags & INITIAL_ATTACH) != 0;
    ratType = fields.ratType;
    ratRestriction = Radios.restrictionsOf(ratType);
    flags =
        (roaming ? Request.UpdateLocation.ROAMING : 0)
            | (fields.features.enforcesBars() ? 0 : Request.UpdateLocation.IGNORES_BARS)
            | (wanted && !offered ? Request.UpdateLocation.KEEPS_SMS : 0)
            | Request.UpdateLocation.missing(fields.features.missing())
            | (asker.level().atLeast(Level.V9) ? flagsFor5g(fields.flags) : 0);
    srvcc = asker.level().atLeast(Level.V9) ? fields.srvcc : Srvcc.UNKNOWN;
  }

  /** For the ULR that it was made from. */
  Request request(Handler.Caller caller) {
    var ulr = new Particulars();
    start(ulr, caller.wallMillis());
    return new Request.UpdateLocation(
        fields.imsi(),
        mme,
        caller.requestKey(),
        connection,
        caller.isRetransmitted(),
        ratRestriction,
        flagsOf(ulr),
        srvcc.withDevice(fields.device),
        ulr.visit);
  }

  @Override
  public boolean fits(Gist gist, Message request, Particulars ulr) {
    ulr.device = Terminal.device(gist, request);
    return visited.isAbroadFor(ulr.imsi) == roaming;
  }

  @Override
  public void start(Particulars ulr, long wallMillis) {
    if (marksSince != fields.forgotten
        && (fields.rulesOutAttach(initialAttach, hostKey, connection) || initialAttach)) {
      marksSince = fields.forgotten;
    }
    ulr.noAttach = !initialAttach && marksSince == fields.forgotten;
    ulr.visit = Visit.of(wallMillis, visited.digits(), ratType);
  }

  @Override
  public long fetch() {
    return mme.host().fingerprint();
  }

  @Override
  public void putRequest(Encoder out, Particulars ulr) {
    UlrCall.put(
        out,
        ulr.imsi,
        mme,
        ulr.requestKey,
        connection,
        false,
        ratRestriction,
        flagsOf(ulr),
        srvcc.withDevice(ulr.device),
        ulr.visit);
  }

  @Override
  public @Nullable Result read(Decoder answer, FlatCalls calls) {
    if (!answer.takeIf(RegisteredReply.TAG)) {
      return null;
    }
    answers.app().registered.read(answer);
    return Result.SUCCESS;
  }

  @Override
  public void putBody(MessageWriter out, Decoder answer) {
    RegisteredReply told = answers.app().registered;
    answers.beginUla(out, told.registeredForSms);
    answers.app().subscriptions.put(out, told, answer);
  }

  private static int flagsFor5g(int ulrFlags) {
    return ((ulrFlags & DUAL_REGISTRATION) == 0
            ? Request.UpdateLocation.SINGLE
            : Request.UpdateLocation.DUAL)
        | ((ulrFlags & INITIAL_ATTACH) == 0 ? 0 : Request.UpdateLocation.ATTACH);
  }

  private int flagsOf(Particulars ulr) {
    return flags | (ulr.noAttach ? Request.UpdateLocation.NO_ATTACH : 0);
  }

  /**
   * TS 23.272 C.8.1, for a subscription with SMS, whose Network-Access-Mode is never packet only.
   * Without an SMS-Register-Request, the number alone asks (TS 29.272 5.2.1.1.3).
   */
  private static boolean wantsSms(S6aFields fields) {
    int wish = fields.has(Avp.SMS_REGISTER_REQUEST) ? fields.smsRegisterRequest : SMS_REQUIRED;
    return fields.features.mayTakeTexts()
        && (wish == SMS_REQUIRED || (wish == SMS_NO_PREFERENCE && (fields.flags & SMS_ONLY) != 0));
  }
}
