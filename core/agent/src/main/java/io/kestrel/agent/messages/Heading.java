package io.kestrel.agent.messages;

import io.kestrel.agent.messages.Names.Name;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.SubscriptionId;
import io.kestrel.protocol.Digits;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The AVPs by which a request of any application is routed and screened (RFC 6733 6.1). */
public final class Heading {
  private static final int LOWEST_PRIORITY = 15;

  private static final Pattern NUMBER_URI =
      Pattern.compile("(?i)(?:sips?|tel):\\+([0-9().-]{1,40})(?:[@;]|$)");

  private static final Pattern ROOT_NAI = Pattern.compile("(?i)(\\d{6,16})@((?:nai|wlan)\\..*)");

  private final Names names = new Names();
  private final List<String> routeRecords = new ArrayList<>();
  private Name originHost = Names.NONE;
  private Name originRealm = Names.NONE;
  private Name destinationRealm = Names.NONE;
  private Name destinationHost = Names.NONE;
  private boolean hostRouted;
  private boolean offersDoic;
  private int priority;
  private long imsi;
  private long msisdn;

  /** Throws if the AVPs do not fill the request, or if a name is missing, bad or given twice. */
  public void read(Message request, Envelope envelope) {
    boolean hasOriginHost = false;
    boolean hasOriginRealm = false;
    boolean hasDestinationRealm = false;
    routeRecords.clear();
    hostRouted = false;
    offersDoic = false;
    priority = -1;
    imsi = Digits.NONE;
    msisdn = Digits.NONE;
    for (AvpReader avps = request.avps(); avps.next(); ) {
      switch (avps.avp()) {
        case SESSION_ID, PROXY_INFO -> envelope.keep(avps);
        case ORIGIN_HOST -> {
          originHost = name(avps, hasOriginHost, originHost);
          hasOriginHost = true;
        }
        case ORIGIN_REALM -> {
          originRealm = name(avps, hasOriginRealm, originRealm);
          hasOriginRealm = true;
        }
        case DESTINATION_REALM -> {
          destinationRealm = name(avps, hasDestinationRealm, destinationRealm);
          hasDestinationRealm = true;
        }
        case DESTINATION_HOST -> {
          destinationHost = name(avps, hostRouted, destinationHost);
          hostRouted = true;
        }
        case ROUTE_RECORD -> routeRecords.add(names.read(avps, originHost).text);
        case DRMP -> priority = avps.int32();
        case OC_SUPPORTED_FEATURES -> offersDoic = true;
        default -> {}
      }
    }
    require(hasOriginHost, Avp.ORIGIN_HOST);
    require(hasOriginRealm, Avp.ORIGIN_REALM);
    require(hasDestinationRealm, Avp.DESTINATION_REALM);
  }

  /**
   * A second pass, for the IMSI and the number. An identity of any other form is passed over. So is
   * a malformed group, which is not ours to judge, but the result is then false.
   */
  public boolean readSubscriber(Message request) {
    boolean sound = true;
    for (AvpReader avps = request.avps(); avps.next(); ) {
      try {
        readIdentity(avps, false);
      } catch (DiameterException _) {
        sound = false;
      }
    }
    return sound;
  }

  public String originHost() {
    return originHost.text;
  }

  public String originRealm() {
    return originRealm.text;
  }

  public String destinationRealm() {
    return destinationRealm.text;
  }

  public long destinationRealmKey() {
    return destinationRealm.key;
  }

  /** Empty if there is none. */
  public String destinationHost() {
    return hostRouted ? destinationHost.text : "";
  }

  public long destinationHostKey() {
    return destinationHost.key;
  }

  public List<String> routeRecords() {
    return routeRecords;
  }

  public boolean offersDoic() {
    return offersDoic;
  }

  /** The DRMP (RFC 7944), or the default. */
  public int priorityOr(int defaultPriority) {
    return priority >= 0 && priority <= LOWEST_PRIORITY ? priority : defaultPriority;
  }

  public long imsi() {
    return imsi;
  }

  public long msisdn() {
    return msisdn;
  }

  private void readIdentity(AvpReader avps, boolean nested) {
    switch (avps.avp()) {
      case USER_NAME -> imsi = imsi == Digits.NONE ? imsiIn(avps) : imsi;
      case MSISDN -> msisdn = DigitAvps.numberOrNone(avps);
      case USER_IDENTIFIER, USER_IDENTITY -> {
        for (AvpReader members = avps.group(); !nested && members.next(); ) {
          readIdentity(members, true);
        }
      }
      case PUBLIC_IDENTITY -> readUri(avps);
      default -> {
        AvpReader data = SubscriptionId.data(avps, SubscriptionId.IMSI);
        imsi = data == null ? imsi : digits(data);
        data = SubscriptionId.data(avps, SubscriptionId.E164);
        msisdn = data == null ? msisdn : digits(data);
        data = SubscriptionId.data(avps, SubscriptionId.SIP_URI);
        if (data != null) {
          readUri(data);
        }
      }
    }
  }

  private void readUri(AvpReader avp) {
    Matcher uri = NUMBER_URI.matcher(characters(avp));
    if (uri.lookingAt()) {
      msisdn = Digits.pack(uri.group(1).replaceAll("\\D", ""));
    }
  }

  private static long imsiIn(AvpReader userName) {
    Matcher nai = ROOT_NAI.matcher(characters(userName));
    if (!nai.lookingAt()) {
      return digits(userName);
    }
    String user = nai.group(1);
    return Digits.pack(namesAMethod(user, nai.group(2)) ? user.substring(1) : user);
  }

  /**
   * In EAP, a 0, 1 or 6 comes before the IMSI (TS 23.003 14.3 and 19.3.2). Some gateways leave it
   * out. No MCC but 001 begins with 0 or 1, so only a 6 needs the realm.
   */
  private static boolean namesAMethod(String user, String realm) {
    return user.length() > Digits.MAX_DIGITS
        || (user.charAt(0) <= '1' && !user.startsWith("001"))
        || (user.charAt(0) == '6'
            && !Plmn.isOfRealm(Digits.pack(user), realm)
            && Plmn.isOfRealm(Digits.pack(user.substring(1)), realm));
  }

  private static String characters(AvpReader avp) {
    return new String(avp.array(), avp.dataOffset(), avp.dataLength(), StandardCharsets.ISO_8859_1);
  }

  /** Also takes a leading plus, and a digit before a full IMSI. */
  private static long digits(AvpReader avp) {
    byte[] bytes = avp.array();
    int start = avp.dataOffset();
    int end = start;
    while (end < start + avp.dataLength() && bytes[end] != '@') {
      end++;
    }
    if (end > start && (bytes[start] == '+' || end - start == Digits.MAX_DIGITS + 1)) {
      start++;
    }
    return Digits.pack(new String(bytes, start, end - start, StandardCharsets.ISO_8859_1));
  }

  /** With two, we might check one while the next hop acts on the other. */
  private Name name(AvpReader avps, boolean again, Name last) {
    if (again) {
      throw avps.failure(Result.AVP_OCCURS_TOO_MANY_TIMES);
    }
    return names.read(avps, last);
  }

  private static void require(boolean present, Avp avp) {
    if (!present) {
      throw DiameterException.missing(avp);
    }
  }
}
