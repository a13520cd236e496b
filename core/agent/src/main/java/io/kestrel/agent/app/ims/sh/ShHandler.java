package io.kestrel.agent.app.ims.sh;

import io.kestrel.agent.app.ims.ImsHandler;
import io.kestrel.agent.app.ims.MmeRequests;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Role;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingRequest;
import io.kestrel.protocol.ShAnswer;
import io.kestrel.protocol.ShSubscription;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;

/** Takes one thread's Sh requests. */
final class ShHandler extends ImsHandler {
  private static final Result NOT_RECOGNIZED = Result.tgpp(5100);
  private static final Result CANNOT_BE_READ = Result.tgpp(5102);

  private static final int REGISTERED_IDENTITIES = 1;
  private static final int MME = 1;

  private final MmeRequests mmes;
  private final EnumSet<Reference> references = EnumSet.noneOf(Reference.class);
  private final Set<String> indications = new LinkedHashSet<>();

  /**
   * Whether the state and the location are wanted of an MSC or an SGSN alone. We know of neither.
   */
  private boolean otherNodes;

  private boolean pages;
  private boolean anyIdentities;
  private boolean unsubscribes;
  private boolean sendsData;
  private long expirySeconds;
  private byte[] userData = {};
  private @Nullable ShAnswers answers;

  /** What a PUR writes, once it is checked: a document, or else one of the two numbers. */
  private @Nullable RepositoryData document;

  private long stnSr;

  /** A PUR's IP-SM-GW-Number. */
  private long gatewayNumber;

  /** Made for the first PUR, since most agents never get one. */
  private @Nullable Deflater deflater;

  ShHandler(Sh app, RequestFields common, MmeRequests mmes) {
    super(app, common);
    this.mmes = mmes;
  }

  @Override
  protected void clear() {
    references.clear();
    indications.clear();
    otherNodes = false;
    pages = false;
    anyIdentities = false;
    sendsData = false;
    expirySeconds = ShSubscription.NEVER;
    document = null;
  }

  @Override
  protected void readOwn(AvpReader avps) {
    switch (avps.avp()) {
      case USER_IDENTITY -> readUser(common.once(avps));
      case DATA_REFERENCE -> {
        common.note(Avp.DATA_REFERENCE);
        references.add(Reference.of(avps.int32()));
      }
      case SERVICE_INDICATION -> {
        common.note(Avp.SERVICE_INDICATION);
        indications.add(avps.text());
        if (!RepositoryData.isIndication(avps.text()) || indications.size() > ShSubscription.MAX) {
          throw avps.failure(Result.INVALID_AVP_VALUE);
        }
      }
      case IDENTITY_SET -> {
        common.note(Avp.IDENTITY_SET);
        anyIdentities |= avps.int32() != REGISTERED_IDENTITIES;
      }
      case REQUESTED_DOMAIN -> otherNodes |= !isOne(avps);
      case REQUESTED_NODES -> otherNodes |= (common.once(avps).int32() & MME) == 0;
      case CURRENT_LOCATION -> pages = isOne(avps);
      case SERVING_NODE_INDICATION -> common.once(avps).requireLength(Integer.BYTES);
      case SUBS_REQ_TYPE -> unsubscribes = isOne(avps);
      case SEND_DATA_INDICATION -> sendsData = isOne(avps);
      case EXPIRY_TIME -> expirySeconds = Times.secondsOf(common.once(avps).int32());
      case SH_USER_DATA -> userData = common.once(avps).octets();
      default -> avps.ignore();
    }
  }

  /** TS 29.328 6.1.1.1, 6.1.2.1 and 6.1.3.1. */
  @Override
  protected void check() {
    for (Reference each : references) {
      checkAllowed(each);
      if (each.notified != null && !common.has(Avp.PUBLIC_IDENTITY)) {
        throw new DiameterException(Result.OPERATION_NOT_ALLOWED);
      }
    }
    if (command() == Command.PROFILE_UPDATE) {
      readUpdate();
    } else if (references.contains(Reference.REPOSITORY_DATA)) {
      common.require(Avp.SERVICE_INDICATION);
    } else {
      indications.clear();
    }
    if (otherNodes) {
      references.remove(Reference.LOCATION_INFORMATION);
      references.remove(Reference.USER_STATE);
    }
    // Only Sh's own writes tell a replica the time, so no other subscription is given an end.
    if (command() != Command.SUBSCRIBE_NOTIFICATIONS
        || unsubscribes
        || references.size() > 1
        || indications.isEmpty()) {
      expirySeconds = ShSubscription.NEVER;
    }
  }

  @Override
  protected AnswerBody body() {
    boolean withData = command() == Command.USER_DATA || sendsData;
    answers =
        new ShAnswers(
            withData ? references.clone() : EnumSet.noneOf(Reference.class),
            common.has(Avp.IDENTITY_SET) && !anyIdentities,
            expirySeconds,
            announces(Sh.NOTIF_EFF) ? List.copyOf(indications) : null);
    return answers;
  }

  @Override
  protected Function<ImsRequest.User, Request> request(AgentSettings settings, Caller caller) {
    Objects.requireNonNull(answers).routeAway(settings::routesAway);
    if (command() == Command.USER_DATA) {
      askMme(caller);
      List<String> wanted = List.copyOf(indications);
      return user -> new ImsRequest.Pull(user, wanted);
    }
    long wallSeconds = caller.wallMillis() / 1000;
    Host server = caller.host();
    if (command() == Command.SUBSCRIBE_NOTIFICATIONS) {
      List<ShSubscription> wishes = subscriptions(server);
      boolean ends = unsubscribes;
      return user -> new ImsRequest.Subscribe(user, ends, wallSeconds, wishes);
    }
    if (registersGateway()) {
      ServingRequest.Sender sender = caller.asSender();
      long own = gatewayNumber;
      return user -> new ServingRequest.RegisterGateway(user, sender, own);
    }
    boolean retransmitted = caller.isRetransmitted();
    RepositoryData written = document;
    long number = stnSr;
    return user ->
        written == null
            ? new ImsRequest.SetStnSr(user, retransmitted, number)
            : new ImsRequest.Update(user, server.key(), retransmitted, wallSeconds, written);
  }

  @Override
  protected @Nullable Refusal refusal(Caller caller) {
    if (!registersGateway()) {
      return null;
    }
    if (!caller.has(Role.IP_SM_GW)) {
      return Refusal.NOT_SERVING_NODE;
    }
    return caller.level().atLeast(Level.V9) ? null : Refusal.BUSY;
  }

  private boolean registersGateway() {
    return command() == Command.PROFILE_UPDATE
        && references.contains(Reference.SMS_REGISTRATION_INFO);
  }

  private void readUser(AvpReader identity) {
    if (identity.group().find(Avp.PUBLIC_IDENTITY)) {
      common.note(Avp.PUBLIC_IDENTITY);
      readPublicIdentity(identity.group().require(Avp.PUBLIC_IDENTITY));
    } else {
      readNumber(identity.group().require(Avp.MSISDN));
    }
  }

  private void checkAllowed(Reference reference) {
    if (command() == Command.USER_DATA && reference == Reference.UNKNOWN) {
      throw new DiameterException(CANNOT_BE_READ);
    }
    if (command() == Command.PROFILE_UPDATE
        && (references.size() > 1
            || (reference != Reference.REPOSITORY_DATA
                && reference != Reference.STN_SR
                && reference != Reference.SMS_REGISTRATION_INFO))) {
      throw new DiameterException(Result.USER_DATA_CANNOT_BE_MODIFIED);
    }
    // A subscription follows the number to a new SIM, so it cannot be for the temporary identity.
    if (command() == Command.SUBSCRIBE_NOTIFICATIONS
        && (reference.notified == null || publicIdentity().imsi() != Digits.NONE)) {
      throw new DiameterException(Result.USER_DATA_CANNOT_BE_NOTIFIED);
    }
  }

  private void readUpdate() {
    try {
      var update = new UpdateData(userData);
      if (references.contains(Reference.STN_SR)) {
        stnSr = update.stnSr();
        return;
      }
      if (references.contains(Reference.SMS_REGISTRATION_INFO)) {
        gatewayNumber = update.gatewayNumber();
        return;
      }
      deflater = deflater == null ? new Deflater() : deflater;
      document = update.repositoryData(deflater);
    } catch (IllegalArgumentException _) {
      throw new DiameterException(NOT_RECOGNIZED);
    }
    if (!RepositoryData.fit(List.of(document))) {
      throw new DiameterException(Result.TOO_MUCH_DATA);
    }
  }

  private void askMme(Caller caller) {
    boolean locates =
        references.contains(Reference.LOCATION_INFORMATION)
            && !common.has(Avp.SERVING_NODE_INDICATION);
    int flags =
        (references.contains(Reference.TADS_INFORMATION) ? MmeRequests.T_ADS : 0)
            | (references.contains(Reference.USER_STATE) ? MmeRequests.USER_STATE : 0)
            | (locates ? MmeRequests.LOCATION : 0)
            | (locates && pages ? MmeRequests.PAGING : 0);
    if (flags == 0) {
      return;
    }
    ShAnswers waiting = Objects.requireNonNull(answers);
    caller.beforeAnswering((answer, next) -> {
      ShAnswer found = answer instanceof ShAnswer stored ? waiting.trusted(stored) : null;
      if (found != null && found.mme() != null) {
        mmes.ask(
            found.mme(),
            found.identities().imsi(),
            flags,
            ida -> {
              waiting.onReport(ida);
              next.run();
            });
      } else {
        next.run();
      }
    });
  }

  private List<ShSubscription> subscriptions(Host server) {
    List<ShSubscription> wishes = new ArrayList<>();
    for (Reference each : references) {
      for (String indication : each == Reference.REPOSITORY_DATA ? indications : Set.of("")) {
        wishes.add(
            new ShSubscription(
                server,
                publicIdentity().canonical(),
                Objects.requireNonNull(each.notified),
                indication,
                expirySeconds));
      }
    }
    return wishes;
  }

  private boolean isOne(AvpReader avps) {
    return below(2, avps, Result.INVALID_AVP_VALUE) == 1;
  }
}
