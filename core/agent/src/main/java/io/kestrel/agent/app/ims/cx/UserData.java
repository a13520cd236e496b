package io.kestrel.agent.app.ims.cx;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.ImsIdentities;
import io.kestrel.protocol.ImsProfile;
import io.kestrel.protocol.ImsService;
import java.util.List;

/** Writes a profile into an SAA or a PPR. */
final class UserData {
  private UserData() {}

  static void put(MessageWriter out, ImsProfile profile) {
    out.putText(Avp.CX_USER_DATA, xmlOf(profile));
    ImsService service = profile.service();
    if (!service.eventFunctions().isEmpty() || !service.collectionFunctions().isEmpty()) {
      out.beginGroup(Avp.CHARGING_INFORMATION);
      putFunctions(
          out,
          service.eventFunctions(),
          Avp.PRIMARY_EVENT_CHARGING_FUNCTION_NAME,
          Avp.SECONDARY_EVENT_CHARGING_FUNCTION_NAME);
      putFunctions(
          out,
          service.collectionFunctions(),
          Avp.PRIMARY_CHARGING_COLLECTION_FUNCTION_NAME,
          Avp.SECONDARY_CHARGING_COLLECTION_FUNCTION_NAME);
      out.endGroup();
    }
  }

  /** TS 29.228 annex E. Identities have only digits and domain names, which need no escapes. */
  private static String xmlOf(ImsProfile profile) {
    ImsIdentities identities = profile.identities();
    var xml = new StringBuilder("<?xml version=\"1.0\" encoding=\"UTF-8\"?><IMSSubscription>");
    xml.append("<PrivateID>")
        .append(identities.privateIdentity())
        .append("</PrivateID><ServiceProfile>");
    String temporary = identities.temporaryIdentity();
    for (String identity : identities.publicIdentities()) {
      xml.append("<PublicIdentity><BarringIndication>")
          .append(identity.equals(temporary) ? 1 : 0)
          .append("</BarringIndication><Identity>")
          .append(identity)
          .append("</Identity></PublicIdentity>");
    }
    profile.service().filterCriteria().forEach(xml::append);
    return xml.append("</ServiceProfile></IMSSubscription>").toString();
  }

  private static void putFunctions(
      MessageWriter out, List<String> uris, Avp primary, Avp secondary) {
    for (int i = 0; i < uris.size(); i++) {
      out.putText(i == 0 ? primary : secondary, uris.get(i));
    }
  }
}
