package io.kestrel.lab;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kestrel.api.AdminClient;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.check.TestTariffs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The items that make a lab more like an operator's network. */
public final class TestCatalogue {
  private static final String AGREEMENT = "mix";
  private static final String COMPANY_APN = "company";

  private static final String CRITERION =
      """
      <InitialFilterCriteria><Priority>%1$d</Priority><TriggerPoint>
      <ConditionTypeCNF>0</ConditionTypeCNF>
      <SPT><Group>0</Group><Method>INVITE</Method></SPT>
      <SPT><Group>0</Group><SessionCase>0</SessionCase></SPT></TriggerPoint>
      <ApplicationServer><ServerName>sip:as-%1$d.example.org</ServerName>
      <DefaultHandling>0</DefaultHandling></ApplicationServer>
      <ProfilePartIndicator>0</ProfilePartIndicator></InitialFilterCriteria>\
      """;

  private TestCatalogue() {}

  /** A lab's service has none, where an operator's SAAs carry some 5 KB of them. */
  public static void addFilterCriteria(Lab lab) {
    List<String> criteria = IntStream.range(0, 10).mapToObj(CRITERION::formatted).toList();
    try (AdminClient admin = lab.admin(lab.agents().getFirst())) {
      admin.call(
          "PUT",
          "/v1/ims/volte",
          Map.of("domain", LabShape.IMS_DOMAIN, "filterCriteria", criteria),
          Object.class);
    }
  }

  /** The items of {@link TestTariffs}, as the API takes a whole catalogue. */
  static Map<String, Object> tariffs() {
    List<Map<String, Object>> partners =
        TestTariffs.PARTNERS.stream()
            .map(partner ->
                Map.<String, Object>of(
                    "plmns", List.of(partner.plmn()), "maxDownlink", partner.cap()))
            .toList();
    return Map.of(
        "roaming",
        List.of(Map.of("name", AGREEMENT, "default", "deny", "partners", partners)),
        "apns",
        List.of(Map.of("name", COMPANY_APN, "gateway", "192.0.2.17")),
        "profiles",
        IntStream.range(0, TestTariffs.PROFILES).mapToObj(TestCatalogue::profile).toList());
  }

  /** The same row with its tariff. */
  static SubscriberWrite withTariff(SubscriberWrite row, int subscriber) {
    JsonNodeFactory json = JsonNodeFactory.instance;
    Map<String, JsonNode> own = new HashMap<>();
    if (TestTariffs.ownDownlink(subscriber) > 0) {
      own.put("downlinkBitsPerSecond", json.numberNode(TestTariffs.ownDownlink(subscriber)));
    }
    if (TestTariffs.hasCompanyApn(subscriber)) {
      own.put("extraApns", json.arrayNode().add(COMPANY_APN));
    }
    return new SubscriberWrite(
            row.imsi(),
            row.msisdn(),
            row.k(),
            null,
            row.opc(),
            row.amf(),
            row.sqn(),
            nameOf(TestTariffs.profile(subscriber)),
            null,
            TestTariffs.hasStaticAddress(subscriber)
                ? Map.of(COMPANY_APN, address(subscriber))
                : null,
            null)
        .with(own);
  }

  private static Map<String, Object> profile(int number) {
    Map<String, Object> profile = new HashMap<>();
    List<Map<String, Object>> apns = new ArrayList<>(List.of(Map.of("name", "internet")));
    if (TestTariffs.isForVolte(number)) {
      apns.add(Map.of("name", "ims", "qci", 5));
      profile.put("stnSr", "997000000002");
    }
    if (number % 3 == 1) {
      apns.add(Map.of("name", "mms"));
    }
    profile.put("name", nameOf(number));
    profile.put("downlinkBitsPerSecond", TestTariffs.downlinkOfProfile(number));
    profile.put("chargingCharacteristics", "%04x".formatted(number));
    profile.put("apns", apns);
    profile.put("roaming", AGREEMENT);
    profile.put("ims", "volte");
    return profile;
  }

  private static String nameOf(int profile) {
    return "mix-" + profile;
  }

  /** Those that have one are at least 64 apart. */
  private static String address(int subscriber) {
    int host = subscriber >>> 6;
    return "10.%d.%d.%d".formatted(host >>> 16, host >>> 8 & 0xff, host & 0xff);
  }
}
