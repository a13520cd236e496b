package io.kestrel.check;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;

/**
 * What simulated IP-SM-GWs, AAA servers and location centres send about test subscribers, and read.
 */
public final class NodeMessages {
  // The first labels of their names are these, and then their numbers.
  public static final String GATEWAY = "ipsmgw-";
  public static final String AAA_SERVER = "aaa-";

  public static final Result NOT_LOCATED = Result.tgpp(4201);
  public static final Result NO_WIFI = Result.tgpp(5450);

  private static final int SMS_REGISTRATION_INFO = 24;
  private static final int DATA_REQUEST = 12;
  private static final int GATEWAY_UPDATE = 13;
  private static final String PDN_GATEWAY = "pgw-";

  private NodeMessages() {}

  public static MessageWriter pur(MessageWriter out, int subscriber, boolean registers) {
    String xml =
        "<Sh-Data><Sh-IMS-Data>%s<SMSRegistrationInfo><IP-SM-GW-Number>%s</IP-SM-GW-Number></SMSRegistrationInfo>%s</Sh-IMS-Data></Sh-Data>"
            .formatted(
                "<Extension>".repeat(3), registers ? "996000000001" : "", "</Extension>".repeat(3));
    return ShMessages.udr(out, subscriber, SMS_REGISTRATION_INFO).putText(Avp.SH_USER_DATA, xml);
  }

  /** For one vector of EAP-AKA. The resynchronisation is RAND and AUTS, or empty. */
  public static MessageWriter mar(
      MessageWriter out, int subscriber, boolean takesOver, byte[] resynchronisation) {
    putUser(out, subscriber)
        .putInt32(Avp.SIP_NUMBER_AUTH_ITEMS, 1)
        .beginGroup(Avp.SIP_AUTH_DATA_ITEM)
        .putText(Avp.SIP_AUTHENTICATION_SCHEME, "EAP-AKA");
    if (resynchronisation.length > 0) {
      out.putOctets(Avp.SIP_AUTHORIZATION, resynchronisation);
    }
    out.endGroup();
    return takesOver ? out.putInt32(Avp.AAA_FAILURE_INDICATION, 1) : out;
  }

  public static MessageWriter sar(MessageWriter out, int subscriber, boolean registers) {
    return putUser(out, subscriber)
        .putInt32(
            Avp.SERVER_ASSIGNMENT_TYPE,
            registers ? CxMessages.REGISTRATION : CxMessages.USER_DEREGISTRATION);
  }

  /** A SAR that names the PDN gateway of the first APN. */
  public static MessageWriter namePdnGateway(MessageWriter out, int subscriber, int gateway) {
    return putUser(out, subscriber)
        .putInt32(Avp.SERVER_ASSIGNMENT_TYPE, GATEWAY_UPDATE)
        .putInt32(Avp.CONTEXT_IDENTIFIER, 1)
        .beginGroup(Avp.MIP6_AGENT_INFO)
        .beginGroup(Avp.MIP_HOME_AGENT_HOST)
        .putText(Avp.DESTINATION_REALM, "example.org")
        .putText(Avp.DESTINATION_HOST, PDN_GATEWAY + gateway + ".example.org")
        .endGroup()
        .endGroup();
  }

  public static MessageWriter askForProfile(MessageWriter out, int subscriber) {
    return putUser(out, subscriber).putInt32(Avp.SERVER_ASSIGNMENT_TYPE, DATA_REQUEST);
  }

  /** The PDN gateway that an SAA gives the first APN, or {@link Event#ABSENT}. */
  public static int pdnGatewayIn(Message saa) {
    AvpReader apn =
        saa.avps().require(Avp.NON_3GPP_USER_DATA).group().require(Avp.APN_CONFIGURATION).group();
    return apn.find(Avp.MIP6_AGENT_INFO)
        ? ShMessages.numberAfter(
            PDN_GATEWAY,
            apn.group()
                .require(Avp.MIP_HOME_AGENT_HOST)
                .group()
                .require(Avp.DESTINATION_HOST)
                .text())
        : Event.ABSENT;
  }

  /** All of an RIR. */
  public static MessageWriter putUser(MessageWriter out, int subscriber) {
    return out.putText(Avp.USER_NAME, TestSubscribers.imsi(subscriber));
  }

  /** The IP-SM-GW that an SRA names, or {@link Event#ABSENT}. */
  public static int gatewayIn(Message sra) {
    return nodeIn(sra, Avp.IP_SM_GW_NAME, GATEWAY);
  }

  /** The AAA server that an RIA names, or {@link Event#ABSENT}. */
  public static int aaaServerIn(Message ria) {
    return nodeIn(ria, Avp.AAA_SERVER_NAME, AAA_SERVER);
  }

  /** All real nodes have one number. */
  public static int nodeIn(Message answer, Avp name, String prefix) {
    for (AvpReader avps = answer.avps(); avps.next(); ) {
      if ((avps.avp() == Avp.SERVING_NODE || avps.avp() == Avp.ADDITIONAL_SERVING_NODE)
          && avps.group().find(name)) {
        int number = ShMessages.numberAfter(prefix, avps.group().require(name).text());
        return number == Event.ABSENT ? Event.MAX_MME : number;
      }
    }
    return Event.ABSENT;
  }
}
