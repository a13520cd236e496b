package io.kestrel.check;

import io.kestrel.aka.Vector;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.Vendor;
import java.io.ByteArrayOutputStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The Cx AVPs that simulated CSCFs send about test subscribers, and read (TS 29.229 6.1). */
public record CxMessages(String domain) {
  // Server-Assignment-Type.
  public static final int REGISTRATION = 1;
  public static final int RE_REGISTRATION = 2;
  public static final int UNREGISTERED_USER = 3;
  public static final int USER_DEREGISTRATION = 5;

  public static final Result NOT_REGISTERED = Result.tgpp(5003);
  public static final Result ALREADY_REGISTERED = Result.tgpp(5005);

  private static final int RESTORATION_BYTES = 500;
  private static final Pattern SERVER = Pattern.compile("sip:scscf-([0-9]{1,5})\\..*");

  /** The first label of an S-CSCF's names. */
  public static String label(int scscf) {
    return "scscf-" + scscf;
  }

  public MessageWriter uar(MessageWriter out, int subscriber) {
    return putUser(out, subscriber).putText(Avp.VISITED_NETWORK_IDENTIFIER, domain);
  }

  /** As an originating request, it is told of an S-CSCF that has only sent a MAR, too. */
  public MessageWriter lir(MessageWriter out, int subscriber) {
    return out.putText(Avp.PUBLIC_IDENTITY, "tel:+" + TestSubscribers.msisdn(subscriber))
        .putInt32(Avp.ORIGINATING_REQUEST, 0);
  }

  /** The resynchronisation is RAND and AUTS, or empty. */
  public MessageWriter mar(MessageWriter out, int subscriber, int scscf, byte[] resynchronisation) {
    putServer(putUser(out, subscriber), scscf)
        .putInt32(Avp.SIP_NUMBER_AUTH_ITEMS, 1)
        .beginGroup(Avp.SIP_AUTH_DATA_ITEM)
        .putText(Avp.SIP_AUTHENTICATION_SCHEME, "Digest-AKAv1-MD5");
    if (resynchronisation.length > 0) {
      out.putOctets(Avp.SIP_AUTHORIZATION, resynchronisation);
    }
    return out.endGroup();
  }

  public MessageWriter sar(MessageWriter out, int subscriber, int scscf, int type) {
    return putServer(putUser(out, subscriber), scscf)
        .putInt32(Avp.SERVER_ASSIGNMENT_TYPE, type)
        .putInt32(Avp.USER_DATA_ALREADY_AVAILABLE, type == RE_REGISTRATION ? 1 : 0);
  }

  /** Announces restoration (TS 23.380). */
  public static MessageWriter putRestoration(MessageWriter out) {
    return out.beginGroup(Avp.SUPPORTED_FEATURES)
        .putInt32(Avp.VENDOR_ID, Vendor.TGPP)
        .putInt32(Avp.FEATURE_LIST_ID, 1)
        .putInt32(Avp.FEATURE_LIST, 1 << 2)
        .endGroup();
  }

  /**
   * The same, with data of the usual size. The HSS does not read that, so a mark and a filler will
   * do.
   */
  public static MessageWriter putRestorationInfo(MessageWriter out, int mark) {
    return putRestoration(out)
        .beginGroup(Avp.SCSCF_RESTORATION_INFO)
        .putInt32(Avp.SESSION_TIMEOUT, mark)
        .putOctets(Avp.CLASS, new byte[RESTORATION_BYTES])
        .endGroup();
  }

  /** That mark, or {@link Event#ABSENT}. */
  public static int restorationMarkIn(Message answer) {
    AvpReader avps = answer.avps();
    return avps.find(Avp.SCSCF_RESTORATION_INFO)
        ? avps.group().require(Avp.SESSION_TIMEOUT).int32()
        : Event.ABSENT;
  }

  /** The S-CSCF that an answer names, or {@link Event#ABSENT}. All real ones have one number. */
  public static int scscfIn(Message answer) {
    AvpReader avps = answer.avps();
    if (!avps.find(Avp.SERVER_NAME)) {
      return Event.ABSENT;
    }
    Matcher ours = SERVER.matcher(avps.text());
    return ours.matches() ? Integer.parseInt(ours.group(1)) : Event.MAX_MME;
  }

  /** An MAA's vector, as {@link Sims} take it. */
  public static byte[] vectorIn(Message answer) {
    AvpReader item = answer.avps().require(Avp.SIP_AUTH_DATA_ITEM);
    byte[] randThenAutn = octets(item, Avp.SIP_AUTHENTICATE, 32);
    var vector = new ByteArrayOutputStream(Vector.BYTES);
    vector.write(randThenAutn, 0, 16);
    vector.writeBytes(octets(item, Avp.SIP_AUTHORIZATION, 8));
    vector.write(randThenAutn, 16, 16);
    vector.writeBytes(octets(item, Avp.CONFIDENTIALITY_KEY, 16));
    vector.writeBytes(octets(item, Avp.INTEGRITY_KEY, 16));
    return vector.toByteArray();
  }

  /** The test subscriber whom a message is about, or -1. */
  public static int subscriberIn(Message message) {
    String name = message.avps().require(Avp.USER_NAME).text();
    return name.indexOf('@') == TestSubscribers.IMSI_DIGITS
        ? TestSubscribers.ofPackedImsi(
            Long.parseLong("1" + name.substring(0, TestSubscribers.IMSI_DIGITS)))
        : -1;
  }

  private static byte[] octets(AvpReader item, Avp member, int bytes) {
    AvpReader found = item.group().require(member);
    found.requireLength(bytes);
    return found.octets();
  }

  private MessageWriter putUser(MessageWriter out, int subscriber) {
    String name = TestSubscribers.imsi(subscriber) + "@" + domain;
    return out.putText(Avp.USER_NAME, name).putText(Avp.PUBLIC_IDENTITY, "sip:" + name);
  }

  private MessageWriter putServer(MessageWriter out, int scscf) {
    return out.putText(Avp.SERVER_NAME, "sip:" + label(scscf) + "." + domain);
  }
}
