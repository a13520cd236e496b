package io.kestrel.simulator.traffic;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Message;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Profile;
import io.kestrel.simulator.model.Line;
import java.net.InetAddress;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;

/**
 * A subscription as an MME holds it, item by item. An IDR adds or replaces the items that it has,
 * and only a DSR takes any away (TS 29.272 5.2.2).
 */
final class View {
  static final String TEXTS = "texts";
  static final String SMS_REGISTRATION = "registered for SMS";
  static final String MSISDN = "msisdn";

  private static final String APN = "apn ";

  /** By the bits of DSR-Flags (TS 29.272 7.3.25). */
  private static final Map<Integer, String> WITHDRAWN =
      Map.of(2, "charging", 30, "edrx", 13, TEXTS, 14, "timer", 23, MSISDN);

  private static final int CONTEXTS_WITHDRAWN = 1 << 3;
  private static final int ULA_REGISTERED_FOR_SMS = 1 << 1;
  private static final int IDR_REMOVE_SMS_REGISTRATION = 1 << 6;

  private final Map<String, Object> items = new TreeMap<>();

  /** What the MME should hold. */
  static Map<String, Object> expected(Line line, Profile profile, boolean sms) {
    Map<String, Object> items = new TreeMap<>();
    items.put("status", line.barred() ? 1 : 0);
    items.put("restrictions", profile.accessRestrictions());
    items.put("uplink", (int) profile.uplinkBitsPerSecond());
    if (line.barred()) {
      items.put("barring", 1);
    }
    if (line.msisdn() != Digits.NONE) {
      items.put(MSISDN, Digits.unpack(line.msisdn()));
    }
    if (sms) {
      items.put(SMS_REGISTRATION, true);
      items.put(TEXTS, true);
    }
    if (profile.attributes().has(Attribute.CHARGING_CHARACTERISTICS)) {
      items.put("charging", profile.attributes().text(Attribute.CHARGING_CHARACTERISTICS));
    }
    if (profile.attributes().has(Attribute.EDRX)) {
      items.put("edrx", true);
    }
    if (profile.periodicUpdateSeconds() > 0) {
      items.put("timer", profile.periodicUpdateSeconds());
    }
    for (Apn apn : profile.apns()) {
      items.putIfAbsent("default", apn.contextId());
      StringBuilder text = new StringBuilder(apn.name());
      line.addresses().stream()
          .filter(fixed -> fixed.apn().equals(apn.name()))
          .map(fixed -> InetAddress.ofLiteral(fixed.address()).getAddress())
          // PDN-Type 0 is IPv4 alone, and 1 is IPv6 alone.
          .filter(address -> apn.pdnType() != (address.length == 4 ? 1 : 0))
          .forEach(address -> text.append(' ').append(HexFormat.of().formatHex(address)));
      items.put(APN + apn.contextId(), text.toString());
    }
    return items;
  }

  Map<String, Object> items() {
    return new TreeMap<>(items);
  }

  /** Takes in a ULA or an IDR. */
  View insert(Message message) {
    for (AvpReader data = message.avps().require(Avp.SUBSCRIPTION_DATA).group(); data.next(); ) {
      switch (data.avp()) {
        case SUBSCRIBER_STATUS -> items.put("status", data.int32());
        case OPERATOR_DETERMINED_BARRING -> items.put("barring", data.int32());
        case ACCESS_RESTRICTION_DATA -> items.put("restrictions", data.int32());
        case AMBR ->
            items.put("uplink", data.group().require(Avp.MAX_REQUESTED_BANDWIDTH_UL).int32());
        case MSISDN -> items.put(MSISDN, data.tbcd());
        case CHARGING_CHARACTERISTICS -> items.put("charging", data.text());
        case EDRX_CYCLE_LENGTH -> items.put("edrx", true);
        case TELESERVICE_LIST -> items.put(TEXTS, true);
        case SUBSCRIBED_PERIODIC_RAU_TAU_TIMER -> items.put("timer", data.int32());
        case APN_CONFIGURATION_PROFILE -> insertApns(data.group());
        default -> {}
      }
    }
    if (hasFlag(message, Avp.ULA_FLAGS, ULA_REGISTERED_FOR_SMS)) {
      items.put(SMS_REGISTRATION, true);
    }
    if (hasFlag(message, Avp.IDR_FLAGS, IDR_REMOVE_SMS_REGISTRATION)) {
      items.remove(SMS_REGISTRATION);
    }
    if (Integer.valueOf(0).equals(items.get("status"))) {
      items.remove("barring");
    }
    return this;
  }

  /** Takes in a DSR. */
  void delete(Message request) {
    int flags = request.avps().require(Avp.DSR_FLAGS).int32();
    WITHDRAWN.forEach((bit, item) -> {
      if ((flags & 1 << bit) != 0) {
        items.remove(item);
      }
    });
    AvpReader avps = request.avps();
    while ((flags & CONTEXTS_WITHDRAWN) != 0 && avps.find(Avp.CONTEXT_IDENTIFIER)) {
      items.remove(APN + avps.int32());
    }
  }

  static boolean hasFlag(Message message, Avp flags, int flag) {
    AvpReader avps = message.avps();
    return avps.find(flags) && (avps.int32() & flag) != 0;
  }

  private void insertApns(AvpReader profile) {
    items.put("default", profile.require(Avp.CONTEXT_IDENTIFIER).int32());
    if (profile.require(Avp.ALL_APN_CONFIGURATIONS_INCLUDED_INDICATOR).int32() == 0) {
      items.keySet().removeIf(item -> item.startsWith(APN));
    }
    while (profile.find(Avp.APN_CONFIGURATION)) {
      StringBuilder text = new StringBuilder(profile.group().require(Avp.SERVICE_SELECTION).text());
      for (AvpReader apn = profile.group(); apn.find(Avp.SERVED_PARTY_IP_ADDRESS); ) {
        // Two octets give the address's family.
        text.append(' ').append(HexFormat.of().formatHex(apn.octets(), 2, apn.dataLength()));
      }
      items.put(APN + profile.group().require(Avp.CONTEXT_IDENTIFIER).int32(), text.toString());
    }
  }
}
