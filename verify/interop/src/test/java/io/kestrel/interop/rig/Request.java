package io.kestrel.interop.rig;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.kestrel.lab.LabShape;
import java.net.InetAddress;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A request for OTP to encode, with the names of our dictionaries. A value is a number, a text,
 * octets, a map for a group, or a list for an AVP that occurs several times or not at all.
 */
public record Request(String name, Map<String, Object> avps) {
  public static final byte[] HOME_PLMN = hex("00f110");
  public static final String MME_NUMBER = "99900100001";
  public static final String CENTRE = "99900200001";
  public static final int MEMORY_FULL = 0;
  public static final int ABSENT = 1;
  public static final int DELIVERED = 2;

  public static Request air(Phone phone, int vectors) {
    return about("AIR", phone)
        .with("Visited-PLMN-Id", HOME_PLMN)
        .with("Requested-EUTRAN-Authentication-Info", vectors(vectors));
  }

  public static Map<String, Object> vectors(int count) {
    return Map.of("Number-Of-Requested-Vectors", count);
  }

  /** An initial attach over E-UTRAN, which registers for SMS. */
  public static Request ulr(Phone phone) {
    return about("ULR", phone)
        .with("RAT-Type", 1004)
        .with("ULR-Flags", 0x22)
        .with("Visited-PLMN-Id", HOME_PLMN)
        .with("Terminal-Information", Map.of("IMEI", "00100000000001", "Software-Version", "01"))
        .with("MME-Number-for-MT-SMS", tbcd(MME_NUMBER))
        .with("SMS-Register-Request", 0);
  }

  public static Request pur(Phone phone) {
    return about("PUR", phone);
  }

  public static Request nor(Phone phone, int flags) {
    return about("NOR", phone).with("NOR-Flags", flags | 1 << 8);
  }

  /** Names an APN's PDN gateway in a NOR or a SAR. */
  public static Request withGateway(Request request, String apn, String host) {
    return request
        .with("Service-Selection", apn)
        .with(
            "MIP6-Agent-Info",
            Map.of(
                "MIP-Home-Agent-Host",
                Map.of("Destination-Realm", "example.org", "Destination-Host", host)));
  }

  public static Request srr(Phone phone) {
    return fromCentre("SRR").with("MSISDN", tbcd(phone.msisdn())).with("SM-RP-MTI", 0);
  }

  public static Request rdr(Phone phone, int cause) {
    return fromCentre("RDR")
        .with("User-Identifier", Map.of("MSISDN", tbcd(phone.msisdn())))
        .with(
            "SM-Delivery-Outcome",
            Map.of("MME-SM-Delivery-Outcome", Map.of("SM-Delivery-Cause", cause)));
  }

  public static Request rir(Phone phone) {
    return about("RIR", phone).with("GMLC-Number", tbcd("99900300001"));
  }

  /** A gateway's registration, which an empty number ends. */
  public static Request smsRegistration(Phone phone, String number) {
    return inIms("PUR", 16777217)
        .with("User-Identity", Map.of("MSISDN", tbcd(phone.msisdn())))
        .with("Data-Reference", 24)
        .with(
            "User-Data",
            "<Sh-Data><Sh-IMS-Data>%s<SMSRegistrationInfo><IP-SM-GW-Number>%s</IP-SM-GW-Number></SMSRegistrationInfo>%s</Sh-IMS-Data></Sh-Data>"
                .formatted("<Extension>".repeat(3), number, "</Extension>".repeat(3)));
  }

  public static Request swxMar(Phone phone, String scheme, int vectors) {
    return ofSwx("MAR", phone)
        .with("SIP-Number-Auth-Items", vectors)
        .with("SIP-Auth-Data-Item", Map.of("SIP-Authentication-Scheme", scheme));
  }

  public static Request swxSar(Phone phone, int type) {
    return ofSwx("SAR", phone).with("Server-Assignment-Type", type);
  }

  /** What another HSS sends when the phone has moved. */
  public static Request clr(Phone phone, OtpPeer mme) {
    return about("CLR", phone).with("Destination-Host", mme.host()).with("Cancellation-Type", 0);
  }

  public static Request alr(Phone phone, OtpPeer centre) {
    return fromCentre("ALR")
        .with("Destination-Host", centre.host())
        .with("User-Identifier", Map.of("MSISDN", tbcd(phone.msisdn())));
  }

  /** With the AVPs that all requests of Cx or Sh have. */
  public static Request inIms(String name, int application) {
    return new Request(
        name,
        Map.of(
            "Destination-Realm",
            LabShape.IMS_DOMAIN,
            "Vendor-Specific-Application-Id",
            Map.of("Vendor-Id", 10415, "Auth-Application-Id", application)));
  }

  public Request with(String avp, Object value) {
    Map<String, Object> more = new LinkedHashMap<>(avps);
    more.put(avp, value);
    return new Request(name, more);
  }

  /** Announces ODB-all-APN (TS 29.272 7.3.10). */
  public Request enforcingBars() {
    return with(
        "Supported-Features", Map.of("Vendor-Id", 10415, "Feature-List-ID", 1, "Feature-List", 1));
  }

  /** Announces SMS in MME, removal of the MSISDN, and NR as secondary RAT. */
  public Request withLaterFeatures() {
    return with(
        "Supported-Features",
        Map.of("Vendor-Id", 10415, "Feature-List-ID", 2, "Feature-List", 0x08800001));
  }

  public Request without(String avp) {
    return with(avp, List.of());
  }

  public static byte[] hex(String digits) {
    return HexFormat.of().parseHex(digits);
  }

  /** TS 29.329 6.3.2. */
  public static byte[] tbcd(String digits) {
    return hex((digits.length() % 2 == 0 ? digits : digits + "f").replaceAll("(.)(.)", "$2$1"));
  }

  /** The value in Erlang's syntax. */
  static String term(Object value) {
    return switch (value) {
      case String text -> term(text.getBytes(UTF_8));
      case byte[] octets ->
          IntStream.range(0, octets.length)
              .mapToObj(i -> Integer.toString(octets[i] & 0xff))
              .collect(joining(",", "<<", ">>"));
      case InetAddress address -> '"' + address.getHostAddress() + '"';
      case List<?> list -> list.stream().map(Request::term).collect(joining(",", "[", "]"));
      case Map<?, ?> group ->
          group.entrySet().stream()
              .map(avp -> "'" + avp.getKey() + "' => " + term(listOf(avp.getValue())))
              .collect(joining(",", "#{", "}"));
      default -> value.toString();
    };
  }

  private static List<?> listOf(Object value) {
    return value instanceof List<?> list ? list : List.of(value);
  }

  private static Request about(String name, Phone phone) {
    return new Request(name, Map.of("Destination-Realm", TestLab.REALM, "User-Name", phone.imsi()));
  }

  private static Request ofSwx(String name, Phone phone) {
    return about(name, phone)
        .with(
            "Vendor-Specific-Application-Id",
            Map.of("Vendor-Id", 10415, "Auth-Application-Id", 16777265));
  }

  private static Request fromCentre(String name) {
    return new Request(
        name, Map.of("Destination-Realm", TestLab.REALM, "SC-Address", tbcd(CENTRE)));
  }
}
