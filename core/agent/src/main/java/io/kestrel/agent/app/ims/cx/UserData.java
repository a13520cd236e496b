package io.kestrel.agent.app.ims.cx;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.ImsIdentities;
import io.kestrel.protocol.ImsProfile;
import io.kestrel.protocol.ImsService;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a profile into an SAA or a PPR. */
final class UserData {
  /** What follows the identities. */
  private record End(List<String> criteria, byte[] xml) {}

  /** Threads share it without a lock: it is immutable, and a miss only costs a copy. */
  private static @Nullable End lastEnd;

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
    List<String> criteria = profile.service().filterCriteria();
    End end = lastEnd;
    if (end == null || !end.criteria.equals(criteria)) {
      end =
          new End(
              criteria,
              (String.join("", criteria) + "</ServiceProfile></IMSSubscription>").getBytes(UTF_8));
      lastEnd = end;
    }
    byte[] start = startOf(profile.identities()).getBytes(UTF_8);
    int at = out.reserveOctets(Avp.CX_USER_DATA, start.length + end.xml.length);
    System.arraycopy(start, 0, out.array(), at, start.length);
    System.arraycopy(end.xml, 0, out.array(), at + start.length, end.xml.length);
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
