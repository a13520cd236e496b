package io.kestrel.agent.app.cx;

import io.kestrel.agent.app.Asked;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.Results;
import io.kestrel.aka.Vector;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ImsAnswer;
import io.kestrel.protocol.ImsProfile;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Refusal;
import java.util.Arrays;

/**
 * The answers to one request from a CSCF.
 *
 * @param userName as a MAR spelt it, since its sender matches the answer by that
 * @param publicIdentity likewise
 * @param hasUserData whether a SAR's sender has the profile already
 */
record CxAnswers(CxCommand kind, String userName, String publicIdentity, boolean hasUserData)
    implements Asked {
  /** It serves AKAv2 as well. */
  static final String AKA = "Digest-AKAv1-MD5";

  private static final int BLOCK_BYTES = 16;

  @Override
  public Command command() {
    return kind.command;
  }

  @Override
  public Handler.Work work() {
    return kind.work;
  }

  /** TS 29.229 6.2. */
  @Override
  public Result resultOf(Answer answer) {
    return switch (((ImsAnswer) answer).outcome()) {
      case SUCCESS -> Result.SUCCESS;
      case FIRST_REGISTRATION -> Result.tgpp(2001);
      case SUBSEQUENT_REGISTRATION -> Result.tgpp(2002);
      case UNREGISTERED_SERVICE -> Result.tgpp(2003);
      case IDENTITIES_DONT_MATCH -> Result.tgpp(5002);
      case NOT_REGISTERED -> Result.tgpp(5003);
      case ALREADY_REGISTERED -> Result.tgpp(5005);
    };
  }

  @Override
  public Result resultOf(Refusal reason, Result busy, Result fateUnknown) {
    return reason == Refusal.BARRED
        ? Result.AUTHORIZATION_REJECTED
        : Results.of(reason, busy, fateUnknown);
  }

  @Override
  public void putBody(MessageWriter out, Answer answer) {
    if (!(answer instanceof ImsAnswer ims)) {
      return;
    }
    if (!ims.serverName().isEmpty()) {
      out.putText(Avp.SERVER_NAME, ims.serverName());
    }
    if (!ims.capabilities().equals(ImsService.Capabilities.ANY)) {
      putCapabilities(out, ims.capabilities());
    }
    if (ims.vector().length > 0) {
      putVector(out, ims.vector());
    }
    ImsProfile profile = ims.profile();
    if (profile != null) {
      out.putText(Avp.USER_NAME, profile.identities().privateIdentity());
      if (!hasUserData) {
        UserData.put(out, profile);
      }
    }
  }

  private static void putCapabilities(MessageWriter out, ImsService.Capabilities capabilities) {
    out.beginGroup(Avp.SERVER_CAPABILITIES);
    capabilities.mandatory().forEach(each -> out.putInt32(Avp.MANDATORY_CAPABILITY, each));
    capabilities.optional().forEach(each -> out.putInt32(Avp.OPTIONAL_CAPABILITY, each));
    capabilities.servers().forEach(each -> out.putText(Avp.SERVER_NAME, each));
    out.endGroup();
  }

  /** Always one: all share an IND, so the use of a later vector would spoil the earlier. */
  private void putVector(MessageWriter out, byte[] vector) {
    byte[] randThenAutn = Arrays.copyOf(vector, 2 * BLOCK_BYTES);
    System.arraycopy(vector, Vector.AUTN, randThenAutn, BLOCK_BYTES, BLOCK_BYTES);
    out.putText(Avp.USER_NAME, userName)
        .putText(Avp.PUBLIC_IDENTITY, publicIdentity)
        .putInt32(Avp.SIP_NUMBER_AUTH_ITEMS, 1)
        .beginGroup(Avp.SIP_AUTH_DATA_ITEM)
        .putText(Avp.SIP_AUTHENTICATION_SCHEME, AKA)
        .putOctets(Avp.SIP_AUTHENTICATE, randThenAutn)
        .putOctets(Avp.SIP_AUTHORIZATION, vector, Vector.XRES, Vector.AUTN - Vector.XRES)
        .putOctets(Avp.CONFIDENTIALITY_KEY, vector, Vector.KEYS, BLOCK_BYTES)
        .putOctets(Avp.INTEGRITY_KEY, vector, Vector.KEYS + BLOCK_BYTES, BLOCK_BYTES)
        .endGroup();
  }
}
