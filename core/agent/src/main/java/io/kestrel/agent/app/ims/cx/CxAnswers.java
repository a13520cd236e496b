package io.kestrel.agent.app.ims.cx;

import io.kestrel.agent.app.ims.ImsHandler;
import io.kestrel.agent.messages.AuthDataItem;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ImsAnswer;
import io.kestrel.protocol.ImsProfile;
import io.kestrel.protocol.ImsService;

/**
 * The body of the answer to one request from a CSCF.
 *
 * @param userName as a MAR spelt it, since its sender matches the answer by that
 * @param publicIdentity likewise
 * @param hasUserData whether a SAR's sender has the profile already, or has no use for it
 */
record CxAnswers(String userName, String publicIdentity, boolean hasUserData)
    implements ImsHandler.AnswerBody {
  /** It serves AKAv2 as well. */
  static final String AKA = "Digest-AKAv1-MD5";

  @Override
  public void put(MessageWriter out, Answer.Ims answer) {
    var ims = (ImsAnswer) answer;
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
    if (ims.restorationInfo().length > 0) {
      out.putOctets(Avp.SCSCF_RESTORATION_INFO, ims.restorationInfo());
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
    out.putText(Avp.USER_NAME, userName)
        .putText(Avp.PUBLIC_IDENTITY, publicIdentity)
        .putInt32(Avp.SIP_NUMBER_AUTH_ITEMS, 1)
        .beginGroup(Avp.SIP_AUTH_DATA_ITEM);
    AuthDataItem.putMembers(out, AKA, vector, 0).endGroup();
  }
}
