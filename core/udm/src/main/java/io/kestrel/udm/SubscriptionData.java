package io.kestrel.udm;

import static java.util.Objects.requireNonNull;

import io.kestrel.codec.Decoder;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Slices;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscription;
import io.kestrel.udm.http.JsonOut;
import java.net.InetAddress;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** A subscription as the data sets of TS 29.503 6.1.6.2. Each method writes an object's members. */
final class SubscriptionData {
  /** By PDN-Type. The fourth allows either family, but not both in one session. */
  private static final List<List<String>> SESSION_TYPES =
      List.of(
          List.of("IPV4"),
          List.of("IPV6"),
          List.of("IPV4V6", "IPV4", "IPV6"),
          List.of("IPV4", "IPV6"),
          List.of("UNSTRUCTURED"));

  private static final List<String> RATE_UNITS = List.of("bps", "Kbps", "Mbps", "Gbps", "Tbps");
  private static final String VISITED_APNS = "roamer-visited-apns";
  private static final Map<String, String> EDRX_RADIOS =
      Map.of("wb-eutran", "EUTRA", "nb-iot", "NBIOT", "lte-m", "LTE-M");
  private static final Pattern OPERATOR_IDENTIFIER =
      Pattern.compile("\\.mnc\\d{3}\\.mcc\\d{3}\\.gprs$");

  private final Subscription subscription;
  private final Profile profile;
  private final Attributes attributes;
  private final JsonOut out;

  SubscriptionData(Subscription subscription, JsonOut out) {
    this.subscription = subscription;
    this.out = out;
    profile = Profile.decode(new Decoder(subscription.profile()));
    attributes = profile.attributes();
  }

  /** A DNN without its operator's part (TS 23.003 9.1), in lower case. */
  static String networkIdentifier(String dnn) {
    return OPERATOR_IDENTIFIER.matcher(dnn.toLowerCase(Locale.ROOT)).replaceFirst("");
  }

  void nssai() {
    out.objects(
        "defaultSingleNssais", Slices.of(profile), slice -> CommonData.putSlice(out, slice));
  }

  void accessAndMobility() {
    if (subscription.msisdn() != Digits.NONE) {
      out.put("gpsis", List.of("msisdn-" + Digits.unpack(subscription.msisdn())));
    }
    putAmbr("subscribedUeAmbr", profile.uplinkBitsPerSecond(), profile.downlinkBitsPerSecond());
    out.object("nssai", _ -> nssai())
        .put("ratRestrictions", RatTypes.deniedBy(profile.accessRestrictions()))
        .put(
            "coreNetworkTypeRestrictions",
            attributes.has(Attribute.DENY_5G) ? List.of("5GC") : List.of())
        .put("subscribedDnnList", profile.apns().stream().map(Apn::name).toList())
        .put("odbPacketServices", packetBar())
        .put("stnSr", attributes.text(Attribute.STN_SR))
        .put("3gppChargingCharacteristics", attributes.text(Attribute.CHARGING_CHARACTERISTICS))
        .objects("edrxParametersList", attributes.list(Attribute.EDRX), this::putEdrx);
    if (profile.periodicUpdateSeconds() > 0) {
      out.put("subsRegTimer", profile.periodicUpdateSeconds());
    }
    if (attributes.list(Attribute.MPS_PRIORITY).contains("eps")) {
      out.put("mpsPriority", true);
    }
    putNumber("rfspIndex", Attribute.RFSP);
    putNumber("ueUsageType", Attribute.UE_USAGE_TYPE);
  }

  /** Open5GS keeps the restrictions that it has unless a notice names that list. */
  void changedAccessAndMobility() {
    accessAndMobility();
    if (RatTypes.deniedBy(profile.accessRestrictions()).isEmpty()) {
      out.name("ratRestrictions").objects(List.of(), _ -> {});
    }
  }

  void smfSelection() {
    out.object(
        "subscribedSnssaiInfos",
        _ -> {
          for (String slice : Slices.of(profile)) {
            List<Apn> apns = apnsIn(slice);
            if (!apns.isEmpty()) {
              out.object(
                  slice,
                  _ ->
                      out.objects(
                          "dnnInfos", apns, apn -> putDnnInfo(apn, apn.equals(apns.getFirst()))));
            }
          }
        });
  }

  /** The gateways that an MME or an SMF has chosen. No SMF's registration is kept. */
  void ueContextInSmf() {
    List<PdnGateway> named =
        subscription.gateways().stream().filter(each -> each.host() != null).toList();
    out.objects(
        "pgwInfo",
        named.stream().filter(each -> !each.isForEmergency()).toList(),
        this::putGateway);
    named.stream()
        .filter(PdnGateway::isForEmergency)
        .forEach(gateway -> out.object("emergencyInfo", _ -> putGateway(gateway)));
  }

  private void putGateway(PdnGateway gateway) {
    out.put("dnn", gateway.apn()).put("pgwFqdn", requireNonNull(gateway.host()).name());
  }

  /** The slices that have the DNN. An empty filter passes all, and one without an SD any SD. */
  List<String> slicesFor(String wanted, String dnn) {
    return Slices.of(profile).stream()
        .filter(slice -> wanted.isEmpty() || slice.equals(wanted) || slice.startsWith(wanted + "-"))
        .filter(slice -> !apnsFor(slice, dnn).isEmpty())
        .toList();
  }

  /** A DNN that was asked for is the key, letter for letter, since some SMFs look only for that. */
  void sessionManagement(String slice, String dnn) {
    out.object("singleNssai", _ -> CommonData.putSlice(out, slice))
        .object(
            "dnnConfigurations",
            _ ->
                apnsFor(slice, dnn)
                    .forEach(apn ->
                        out.object(
                            dnn.isEmpty() ? apn.name() : dnn, _ -> putDnnConfiguration(apn))))
        .put("odbPacketServices", packetBar())
        .put("3gppChargingCharacteristics", attributes.text(Attribute.CHARGING_CHARACTERISTICS));
  }

  void sms() {
    out.put("smsSubscribed", profile.sms());
  }

  void smsManagement() {
    out.put("mtSmsSubscribed", profile.sms())
        .put("mtSmsBarringAll", subscription.barred())
        .put("moSmsSubscribed", profile.sms())
        .put("moSmsBarringAll", subscription.barred() || bars("outgoing"));
  }

  private List<Apn> apnsIn(String slice) {
    return profile.apns().stream().filter(apn -> Slices.of(profile, apn).contains(slice)).toList();
  }

  /** The wildcard stands only for the DNNs that the profile does not name. */
  private List<Apn> apnsFor(String slice, String dnn) {
    String bare = networkIdentifier(dnn);
    boolean named = profile.apns().stream().anyMatch(apn -> apn.name().equalsIgnoreCase(bare));
    String name = named ? bare : Apn.WILDCARD;
    return apnsIn(slice).stream()
        .filter(apn -> dnn.isEmpty() || apn.name().equalsIgnoreCase(name))
        .toList();
  }

  private void putDnnInfo(Apn apn, boolean isFirst) {
    out.put("dnn", apn.name())
        .put("defaultDnnIndicator", isFirst && !apn.name().equals(Apn.WILDCARD))
        .put(
            "lboRoamingAllowed",
            apn.attributes().has(Attribute.LOCAL_BREAKOUT) && !bars(VISITED_APNS))
        .put("iwkEpsInd", apn.attributes().has(Attribute.INTERWORKING));
  }

  private void putDnnConfiguration(Apn apn) {
    List<String> types = SESSION_TYPES.get(apn.pdnType());
    out.object(
            "pduSessionTypes",
            _ -> out.put("defaultSessionType", types.getFirst()).put("allowedSessionTypes", types))
        .object(
            "sscModes",
            _ ->
                out.put("defaultSscMode", "SSC_MODE_1")
                    .put("allowedSscModes", List.of("SSC_MODE_1")))
        .put("iwkEpsInd", apn.attributes().has(Attribute.INTERWORKING))
        .object("5gQosProfile", _ -> out.put("5qi", apn.qci()).object("arp", _ -> putArp(apn)))
        .put(
            "3gppChargingCharacteristics",
            apn.attributes().text(Attribute.CHARGING_CHARACTERISTICS))
        .objects(
            "staticIpAddress",
            subscription.staticAddresses().stream()
                .filter(fixed -> fixed.apn().equalsIgnoreCase(apn.name()) && apn.carries(fixed))
                .toList(),
            fixed ->
                out.put(
                    fixed.isIpv6() ? "ipv6Addr" : "ipv4Addr",
                    StaticAddress.canonical(InetAddress.ofLiteral(fixed.address()))));
    putAmbr("sessionAmbr", apn.uplinkBitsPerSecond(), apn.downlinkBitsPerSecond());
  }

  private void putArp(Apn apn) {
    out.put("priorityLevel", apn.priorityLevel())
        .put("preemptCap", apn.mayPreempt() ? "MAY_PREEMPT" : "NOT_PREEMPT")
        .put("preemptVuln", apn.preemptable() ? "PREEMPTABLE" : "NOT_PREEMPTABLE");
  }

  private void putAmbr(String name, long uplink, long downlink) {
    out.object(name, _ -> out.put("uplink", rate(uplink)).put("downlink", rate(downlink)));
  }

  /** In the largest unit that is exact. free5GC's SMF reads 16 bits, and knows no bps. */
  private static String rate(long bitsPerSecond) {
    long number = bitsPerSecond;
    int unit = 0;
    for (; number % 1000 == 0 && number > 0 && unit < RATE_UNITS.size() - 1; unit++) {
      number /= 1000;
    }
    return number + " " + RATE_UNITS.get(unit);
  }

  private void putEdrx(String element) {
    String[] parts = element.split("=", 2);
    String fourBits = Integer.toBinaryString(16 + Integer.parseInt(parts[1])).substring(1);
    out.put("ratType", requireNonNull(EDRX_RADIOS.get(parts[0]))).put("edrxValue", fourBits);
  }

  private void putNumber(String name, Attribute attribute) {
    if (attributes.has(attribute)) {
      out.put(name, attributes.number(attribute, 0));
    }
  }

  private boolean bars(String category) {
    return attributes.list(Attribute.BARRING).contains(category);
  }

  /** It has one value, so beside the bar on home gateways the other is only a lack of breakout. */
  private String packetBar() {
    if (subscription.barred()) {
      return "ALL_PACKET_SERVICES";
    } else if (bars("roamer-home-apns")) {
      return "ROAMER_ACCESS_HPLMN_AP";
    }
    return bars(VISITED_APNS) ? "ROAMER_ACCESS_VPLMN_AP" : "";
  }
}
