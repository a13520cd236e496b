package io.kestrel.interop;

import static io.kestrel.interop.rig.Request.air;
import static io.kestrel.interop.rig.Request.rir;
import static io.kestrel.interop.rig.Request.swxMar;
import static io.kestrel.interop.rig.Request.swxSar;
import static io.kestrel.interop.rig.Request.ulr;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.interop.rig.Avps;
import io.kestrel.interop.rig.Card;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.Program;
import io.kestrel.interop.rig.Request;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** SWx. OTP holds each message to its grammar, and osmo-auc-gen checks each vector. */
@Needs({Program.ERLANG, Program.OSMO_AUC_GEN})
class SwxTest extends LabTest {
  private static final String AKA = "EAP-AKA";
  private static final int REGISTRATION = 1;
  private static final int DEREGISTRATION = 5;
  private static final int DATA_REQUEST = 12;
  private static final int GATEWAY_UPDATE = 13;
  private static final String APN = "Subscription-Data/APN-Configuration-Profile/APN-Configuration";
  private static final String GATEWAY = "MIP6-Agent-Info/MIP-Home-Agent-Host/Destination-Host";
  private static final String REASON = "Deregistration-Reason/Reason-Code";

  private Phone phone;
  private OtpPeer first;
  private OtpPeer second;

  @BeforeEach
  void provisionAndConnect() throws Exception {
    phone = lab.provision();
    first = peer("aaa1-" + phone.msisdn(), "a");
    second = peer("aaa2-" + phone.msisdn(), "b");
  }

  @Test
  void bothSchemesGetVectorsWhoseSqnsNoMmeHas() throws Exception {
    var card = new Card(phone);
    List<Long> sqns = new ArrayList<>();

    for (Avps item : first.get(swxMar(phone, AKA, 3)).all("SIP-Auth-Data-Item")) {
      sqns.add(card.verifyEap(item, ""));
    }
    sqns.add(
        card.verifyEap(
            first.get(swxMar(phone, "EAP-AKA'", 1).with("ANID", "WLAN")).one("SIP-Auth-Data-Item"),
            "WLAN"));
    sqns.add(
        card.verifyEutran(
            peer("beside-aaa", "a").get(air(phone, 1)).one("Authentication-Info/E-UTRAN-Vector"),
            Request.HOME_PLMN));

    assertThat(sqns).hasSize(3).doesNotHaveDuplicates().isSorted();
    assertThat(sqns.getLast() % 32).as("the MME's IND").isNotEqualTo(sqns.getFirst() % 32);
  }

  @Test
  void aCardThatIsAheadIsPassed() throws Exception {
    var card = new Card(phone);
    Map<String, Object> item =
        Map.of(
            "SIP-Authentication-Scheme",
            AKA,
            "SIP-Authorization",
            card.resynchronisation("11".repeat(16), 1L << 35));

    Avps answer = first.get(swxMar(phone, AKA, 1).with("SIP-Auth-Data-Item", item));

    assertThat(card.verifyEap(answer.one("SIP-Auth-Data-Item"), "") / 32).isGreaterThan(1L << 30);
  }

  @Test
  void aRegistrationGetsTheProfileAndHearsOfAChangeAndABar() throws Exception {
    Avps data = first.get(swxSar(phone, REGISTRATION)).one("Non-3GPP-User-Data");
    assertThat(data.text("Subscription-Id/Subscription-Id-Data")).isEqualTo(phone.msisdn());
    assertThat(data.number("Non-3GPP-IP-Access")).isZero();
    assertThat(data.text("APN-Configuration/Service-Selection")).isEqualTo("internet");
    assertThat(peer("gmlc-wifi", "c").get(rir(phone)).text("Serving-Node/3GPP-AAA-Server-Name"))
        .isEqualTo(first.host());

    lab.admin("c", "PATCH", phone.path(), "uplinkBitsPerSecond: 5000");
    assertThat(first.await("PPR").number("Non-3GPP-User-Data/AMBR/Max-Requested-Bandwidth-UL"))
        .isEqualTo(5000);

    lab.admin("c", "PATCH", phone.path(), "barred: true");
    assertThat(first.await("RTR").number(REASON)).isZero();
    assertThat(first.ask(swxMar(phone, AKA, 1)).result()).isEqualTo("E5450");
    assertThat(first.ask(swxSar(phone, REGISTRATION)).result()).isEqualTo("E5450");
  }

  @Test
  void anotherServerIsToldTheHolderUnlessThatHasFailed() throws Exception {
    first.get(swxSar(phone, REGISTRATION));

    for (Request request :
        List.of(
            swxSar(phone, REGISTRATION),
            swxSar(phone, DEREGISTRATION),
            swxSar(phone, DATA_REQUEST),
            swxMar(phone, AKA, 1))) {
      Avps answer = second.ask(request);
      assertThat(answer.result()).isEqualTo("E5005");
      assertThat(answer.text("3GPP-AAA-Server-Name")).isEqualTo(first.host());
      assertThat(answer.text("User-Name")).isEqualTo(phone.imsi());
    }

    second.get(swxMar(phone, AKA, 1).with("AAA-Failure-Indication", 1));
    assertThat(first.await("RTR").number(REASON)).isEqualTo(1);
    second.get(swxSar(phone, REGISTRATION));
    second.get(swxSar(phone, DEREGISTRATION));
    first.get(swxSar(phone, REGISTRATION));
  }

  @Test
  void anEmergencyCallLeavesTheGatewayOfItsApnAlone() throws Exception {
    Request update = swxSar(phone, GATEWAY_UPDATE);
    first.get(swxSar(phone, REGISTRATION));
    first.get(Request.withGateway(update, "internet", "pgw.example.org"));

    Request emergency =
        Request.withGateway(update, "internet", "sos.example.org").with("Emergency-Services", 1);
    first.get(emergency);
    first.get(emergency.without("Service-Selection"));

    Avps data = first.get(swxSar(phone, DATA_REQUEST)).one("Non-3GPP-User-Data");
    assertThat(data.text("APN-Configuration/" + GATEWAY)).isEqualTo("pgw.example.org");
    assertThat(data.text("Emergency-Info/" + GATEWAY)).isEqualTo("sos.example.org");
  }

  @Test
  void theAnswerToAFaultyRequestNamesItsUser() throws Exception {
    for (Request faulty : List.of(swxMar(phone, "EAP-AKA'", 1), swxSar(phone, 3))) {
      assertThat(first.ask(faulty).text("User-Name")).isEqualTo(phone.imsi());
    }
  }

  @Test
  void aProfileThatDeniesWifiEndsItsRegistrations() throws Exception {
    String path = "/v1/profiles/wifi-" + phone.msisdn();
    lab.admin("a", "PUT", path, "apns: [{name: ims}]");
    lab.admin("a", "PATCH", phone.path(), "profile: wifi-" + phone.msisdn());
    first.get(swxSar(phone, REGISTRATION));

    lab.admin("a", "PUT", path, "{denyWifi: true, apns: [{name: ims}]}");

    first.await("RTR");
    assertThat(first.ask(swxMar(phone, AKA, 1)).result()).isEqualTo("E5450");
  }

  @Test
  void wrongRequestsAndOtherRolesAreRefused() throws Exception {
    Phone atHome = lab.provision("roaming: false");
    Request mar = swxMar(atHome, AKA, 1);

    first.get(mar.with("Visited-Network-Identifier", "mnc001.mcc001.3gppnetwork.org"));
    assertResult(mar.with("Visited-Network-Identifier", "mnc010.mcc234.3gppnetwork.org"), "E5004");
    assertResult(swxMar(Phone.stranger(), AKA, 1), "E5001");
    assertResult(swxSar(Phone.stranger(), REGISTRATION), "E5001");
    assertResult(swxMar(phone, "SIP Digest", 1), "E5006");
    assertResult(swxMar(phone, "EAP-AKA'", 1), "5005");
    assertResult(mar.without("SIP-Auth-Data-Item"), "5005");
    assertResult(swxSar(phone, 3), "E5007");
    assertResult(ulr(phone), "5003");
    assertThat(peer("no-aaa", "a").ask(mar).result()).isEqualTo("5003");
  }

  @Test
  void aSessionKeepsItsGatewayBetweenLteAndWifi() throws Exception {
    OtpPeer mme = peer("lte-" + phone.msisdn(), "c");
    mme.get(ulr(phone));
    mme.get(
        Request.withGateway(Request.nor(phone, 0), "internet", "pgw1.example.org")
            .with("Visited-Network-Identifier", "mnc001.mcc001.3gppnetwork.org"));

    Avps apn = first.get(swxSar(phone, REGISTRATION)).one("Non-3GPP-User-Data/APN-Configuration");
    assertThat(apn.text(GATEWAY)).isEqualTo("pgw1.example.org");
    assertThat(apn.number("PDN-GW-Allocation-Type")).isEqualTo(1);
    assertThat(apn.text("Visited-Network-Identifier")).isEqualTo("mnc001.mcc001.3gppnetwork.org");

    first.get(Request.withGateway(swxSar(phone, GATEWAY_UPDATE), "Internet", "pgw2.example.org"));
    assertThat(mme.await("IDR").one(APN).text(GATEWAY)).isEqualTo("pgw2.example.org");
    OtpPeer next = peer("next-" + phone.msisdn(), "b");
    assertThat(next.get(ulr(phone)).one(APN).text(GATEWAY)).isEqualTo("pgw2.example.org");

    next.get(
        Request.nor(phone, 0)
            .with("Context-Identifier", 1)
            .with(
                "MIP6-Agent-Info",
                Map.of(
                    "MIP-Home-Agent-Address",
                    List.of(
                        InetAddress.ofLiteral("192.0.2.1"),
                        InetAddress.ofLiteral("2001:db8::1")))));
    assertThat(
            first
                .await("PPR")
                .one("Non-3GPP-User-Data/APN-Configuration/MIP6-Agent-Info")
                .toString())
        .contains(hexOf("192.0.2.1"), hexOf("2001:db8::1"));

    first.get(swxSar(phone, GATEWAY_UPDATE).with("Service-Selection", "internet"));
    assertThat(next.await("IDR").one(APN).has("MIP6-Agent-Info")).isFalse();
  }

  @Test
  void aWildcardTakesAnyGatewayAndAStaticOneStays() throws Exception {
    String name = "any-" + phone.msisdn();
    lab.admin(
        "a",
        "PUT",
        "/v1/profiles/" + name,
        "apns: [{name: corp, gateway: static.example.org}, {name: '*'}]");
    lab.admin("a", "PATCH", phone.path(), "profile: " + name);
    Request update = swxSar(phone, GATEWAY_UPDATE);
    assertResult(Request.withGateway(update, "ims", "pgw.example.org"), "5012");
    first.get(swxSar(phone, REGISTRATION));

    assertResult(update, "5005");
    assertResult(Request.withGateway(update, "corp", "pgw.example.org"), "5012");
    first.get(Request.withGateway(update, "ims", "pgw.example.org"));

    List<Avps> apns = peer(name, "b").get(ulr(phone)).all(APN);
    assertThat(apns.getFirst().text(GATEWAY)).isEqualTo("static.example.org");
    assertThat(apns.getLast().text("Specific-APN-Info/Service-Selection")).isEqualTo("ims");
    assertThat(apns.getLast().text("Specific-APN-Info/" + GATEWAY)).isEqualTo("pgw.example.org");
  }

  private static String hexOf(String text) {
    return HexFormat.of().withUpperCase().formatHex(text.getBytes(UTF_8));
  }

  private void assertResult(Request request, String result) throws Exception {
    assertThat(first.ask(request).result()).isEqualTo(result);
  }
}
