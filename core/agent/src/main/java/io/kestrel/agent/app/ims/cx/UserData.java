package io.kestrel.agent.app.ims.cx;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.ImsIdentities;
import io.kestrel.protocol.ImsProfile;
import io.kestrel.protocol.ImsService;
import java.util.ArrayList;
import java.util.List;

/** Writes a profile into an SAA or a PPR. */
final class UserData {
  private static final byte[] END = "</ServiceProfile></IMSSubscription>".getBytes(UTF_8);

  private UserData() {}

  static void put(MessageWriter out, ImsProfile profile) {
    putXml(out, profile);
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

  /** The filter criteria are most of it, so they pass through no longer string. */
  private static void putXml(MessageWriter out, ImsProfile profile) {
    List<byte[]> pieces = new ArrayList<>();
    pieces.add(startOf(profile.identities()).getBytes(UTF_8));
    profile.service().filterCriteria().forEach(each -> pieces.add(each.getBytes(UTF_8)));
    pieces.add(END);
    int at =
        out.reserveOctets(Avp.CX_USER_DATA, pieces.stream().mapToInt(each -> each.length).sum());
    for (byte[] piece : pieces) {
      System.arraycopy(piece, 0, out.array(), at, piece.length);
      at += piece.length;
    }
  }

  /** TS 29.228 annex E. Identities have only digits and domain names, which need no escapes. */
  private static String startOf(ImsIdentities identities) {
    var xml = new StringBuilder(640);
    xml.append("<?xml version=\"1.0\" encoding=\"UTF-8\"?><IMSSubscription>");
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
    return xml.toString();
  }

  private static void putFunctions(
      MessageWriter out, List<String> uris, Avp primary, Avp secondary) {
    for (int i = 0; i < uris.size(); i++) {
      out.putText(i == 0 ? primary : secondary, uris.get(i));
    }
  }
}
