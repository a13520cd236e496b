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

/** The AVPs by which a request of any application is routed and screened (RFC 6733 6.1). */
public final class Heading {
  private static final int LOWEST_PRIORITY = 15;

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

  /** A second pass, for the IMSI and the number. An identity of any other form is passed over. */
  public void readSubscriber(Message request) {
    readSubscriber(request.avps());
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

  private void readSubscriber(AvpReader avps) {
    while (avps.next()) {
      switch (avps.avp()) {
        case USER_NAME -> imsi = imsi == Digits.NONE ? digits(avps) : imsi;
        case MSISDN -> msisdn = DigitAvps.tbcd(avps);
        case USER_IDENTIFIER -> readSubscriber(avps.group());
        default -> {
          AvpReader data = SubscriptionId.data(avps, SubscriptionId.IMSI);
          imsi = data == null ? imsi : digits(data);
          data = SubscriptionId.data(avps, SubscriptionId.E164);
          msisdn = data == null ? msisdn : digits(data);
        }
      }
    }
  }

  /**
   * Also takes a leading plus, and a root NAI, which has a digit before the IMSI (TS 23.003
   * 19.3.2).
   */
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
