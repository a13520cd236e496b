package io.kestrel.interop;

import static io.kestrel.lab.LabShape.IMS_DOMAIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.interop.rig.Avps;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.Program;
import io.kestrel.interop.rig.Request;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The cases of TS 29.228 that Kamailio cannot bring about. OTP holds each message to its grammar.
 */
@Needs(Program.ERLANG)
class CxTest extends LabTest {
  private static final int REGISTRATION = 1;
  private static final int RE_REGISTRATION = 2;
  private static final String CONTACT = "SCSCF-Restoration-Info/Restoration-Info/Contact";

  private Phone phone;
  private OtpPeer first;
  private OtpPeer second;

  @BeforeEach
  void provisionAndConnect() throws Exception {
    phone = lab.provision();
    putService(
        "mandatoryCapabilities: [7], visitedNetworks: [partner.example], onlineCharging: ['aaa://one', 'aaa://two']");
    lab.admin(
        "a", "PUT", "/v1/profiles/" + own(), "{ims: %s, apns: [{name: ims}]}".formatted(own()));
    change("profile: " + own());
    first = closedLater(new OtpPeer(own() + "-1", IMS_DOMAIN)).connect(lab.port("a"));
    second = closedLater(new OtpPeer(own() + "-2", IMS_DOMAIN)).connect(lab.port("b"));
  }

  @Test
  void aUarFollowsTheState() throws Exception {
    Avps unassigned = second.ask(uar());
    assertThat(unassigned.result()).isEqualTo("E2001");
    assertThat(unassigned.one("Server-Capabilities").number("Mandatory-Capability")).isEqualTo(7);
    assertResult(uar().with("User-Authorization-Type", 1), "E5003");

    first.get(mar(first));

    assertThat(assertResult(uar(), "E2002").text("Server-Name")).isEqualTo(nameOf(first));
    assertThat(assertResult(uar().with("User-Authorization-Type", 1), "2001").has("Server-Name"))
        .isTrue();
    assertThat(assertResult(uar().with("User-Authorization-Type", 2), "2001").has("Server-Name"))
        .isFalse();
  }

  @Test
  void onlyAnEmergencyRegistersFromAnUnlistedNetwork() throws Exception {
    Request abroad = uar().with("Visited-Network-Identifier", "other.example");

    assertResult(abroad, "E5004");
    assertResult(abroad.with("UAR-Flags", 1), "E2001");
    assertResult(uar().with("Visited-Network-Identifier", "\"Partner.example\""), "E2001");
  }

  @Test
  void wrongRequestsGetTheirCodesAndChangeNothing() throws Exception {
    Phone withoutIms = lab.provision("profile: " + plainProfile());

    assertResult(uar().with("User-Name", "alice@" + IMS_DOMAIN), "E5001");
    assertResult(uar().with("User-Name", phone.imsi() + "@other.example"), "E5001");
    assertResult(lir("tel:+" + withoutIms.msisdn()), "E5001");
    assertResult(lir("tel:+" + Phone.stranger().msisdn()), "E5001");
    assertResult(lir("sip:+" + phone.msisdn() + "@other.example"), "E5001");
    assertResult(mar(second).with("Public-Identity", "tel:+" + withoutIms.msisdn()), "E5002");
    assertResult(
        mar(second).with("SIP-Auth-Data-Item", Map.of("SIP-Authentication-Scheme", "SIP Digest")),
        "E5006");
    assertResult(mar(second).with("Server-Name", "sip:" + "x".repeat(400)), "5004");
    assertResult(mar(second).with("Server-Name", List.of()), "5005");
    assertResult(mar(second).with("Server-Name", "sip:a\tb"), "5004");
    assertResult(sar(second, 12), "E5007");
    assertResult(
        sar(second, REGISTRATION).with("Public-Identity", List.of(tel(), "sip:" + user())), "5009");
    assertResult(sar(second, 0), "5012");
    assertResult(lir(tel()), "E5003");
  }

  @Test
  void aNumberIsFoundHoweverItIsSpelt() throws Exception {
    register();

    String dashed = "+999-" + phone.msisdn().substring(3);
    for (String uri :
        List.of("TEL:" + dashed, "sip:" + dashed + "@" + IMS_DOMAIN + ";user=phone")) {
      assertThat(second.get(lir(uri)).text("Server-Name")).isEqualTo(nameOf(first));
    }
  }

  @Test
  void eachTypeOfSarKeepsOrClearsTheName() throws Exception {
    for (int type = 0; type <= 11; type++) {
      register();
      assertResult(sar(second, type), type == 0 ? "5012" : "E5005");

      assertThat(first.get(sar(first, type)).has("User-Data")).isEqualTo(type <= 3);

      assertResult(lir(tel()), Set.of(4, 5, 8, 11).contains(type) ? "E5003" : "2001");
    }
    assertResult(lir(tel()).with("Originating-Request", 0), "E2003");
    first.get(mar(first));
    first.get(sar(first, 9));
    assertResult(lir(tel()), "E5003");
  }

  @Test
  void aChangedServiceIsPushed() throws Exception {
    assertThat(
            register().one("Charging-Information").text("Secondary-Event-Charging-Function-Name"))
        .isEqualTo("aaa://two");
    String criterion =
        "<InitialFilterCriteria><Priority>1</Priority><ApplicationServer><ServerName>sip:voicemail</ServerName></ApplicationServer></InitialFilterCriteria>";

    putService("filterCriteria: ['" + criterion + "']");

    assertThat(first.await("PPR").text("User-Data")).contains(criterion, tel());
    first.get(sar(first, 5));
    assertResult(lir(tel()), "E2003");
  }

  @Test
  void aReplacedScscfIsTold() throws Exception {
    register();

    second.get(mar(second));

    assertTerminated(1);
    JsonNode state = lab.admin("c", "GET", phone.path(), "").get("state");
    assertThat(state.get("scscf").asText()).isEqualTo(nameOf(second));
    assertThat(state.get("imsState").asText()).isEqualTo("registered");
  }

  @Test
  void aMarAloneMakesNobodyReachable() throws Exception {
    first.get(mar(first));

    assertResult(lir(tel()), "E5003");
    assertThat(second.get(lir(tel()).with("Originating-Request", 0)).text("Server-Name"))
        .isEqualTo(nameOf(first));
  }

  @Test
  void withoutANumberOnlyAnEmergencyRegisters() throws Exception {
    change("msisdn: ''");

    assertResult(uar(), "5003");
    assertResult(uar().with("UAR-Flags", 1), "E2001");
  }

  @Test
  void aNewNumberMakesThePhoneRegisterAgain() throws Exception {
    register();

    change("msisdn: '997" + phone.msisdn().substring(3) + "'");

    assertTerminated(2, false);
    assertResult(lir(tel()), "E5001");
  }

  @Test
  void afterNewKeysARefreshNeedsANewVector() throws Exception {
    register();

    change("{k: '%s', opc: '%s'}".formatted(phone.opc(), phone.k()));

    assertTerminated(0);
    assertResult(sar(second, RE_REGISTRATION), "5003");
    second.get(mar(second));
    second.get(sar(second, REGISTRATION));
  }

  @Test
  void aSwapEndsTheOldSimsRegistration() throws Exception {
    Phone spare = lab.provision("msisdn: null");
    register();

    lab.admin("c", "POST", phone.path() + ":swap", "to: '" + spare.imsi() + "'");

    assertTerminated(0, false);
    assertResult(mar(second), "5003");
    second.get(
        mar(second)
            .with("User-Name", spare.imsi() + "@" + IMS_DOMAIN)
            .with("Public-Identity", tel()));
  }

  @Test
  void aDeletionIsToldByTheIdentityThatNobodyInherits() throws Exception {
    register();

    lab.admin("c", "DELETE", phone.path(), "");

    assertTerminated(0, false);
  }

  @Test
  void aProfileThatLosesItsServiceEndsItsRegistrations() throws Exception {
    register();

    lab.admin("c", "PUT", "/v1/profiles/" + own(), "apns: [{name: ims}]");

    assertTerminated(0);
    assertResult(uar(), "E5001");
  }

  @Test
  void anotherScscfTakesOverARegistrationOnceTheIcscfHasGivenUpOnTheFirst() throws Exception {
    first.get(mar(first));
    first.get(withContact(sar(first, REGISTRATION), "<sip:phone@192.0.2.1>"));
    first.get(withContact(sar(first, RE_REGISTRATION), "<sip:phone@192.0.2.2>"));
    assertResult(restoring(sar(second, 3)), "E5005");
    assertResult(lir(tel()).with("User-Authorization-Type", 2), "2001");
    assertResult(restoring(sar(second, 3)), "E5005");

    Avps choice = assertResult(restoring(lir(tel())).with("User-Authorization-Type", 2), "2001");
    assertThat(choice.has("Server-Name")).isFalse();
    assertThat(choice.number("Server-Capabilities/Mandatory-Capability")).isEqualTo(7);
    assertThat(choice.number("Supported-Features/Feature-List")).isEqualTo(0b1100);
    Avps inherited = assertResult(restoring(sar(second, 3)), "E5007");
    assertThat(inherited.text(CONTACT)).isEqualTo("<sip:phone@192.0.2.2>");
    assertThat(inherited.text("User-Data")).contains(tel());
    assertThat(assertResult(lir(tel()), "2001").text("Server-Name")).isEqualTo(nameOf(second));
    assertThat(imsState()).isEqualTo("registered");
    assertTerminated(1);
    assertThat(first.askOnce(restoring(sar(first, 3))).result()).isEqualTo("E5005");
  }

  @Test
  void aRestartedScscfGetsItsDataBackUntilThePhoneLeaves() throws Exception {
    second.get(withContact(sar(second, REGISTRATION), "one"));
    Request further =
        withContact(sar(second, REGISTRATION), "two").with("Multiple-Registration-Indication", 1);
    assertThat(assertResult(further, "E5007").text(CONTACT)).isEqualTo("one");
    assertResult(withContact(sar(second, RE_REGISTRATION), "x".repeat(5000)), "E5008");
    second.get(mar(second));
    assertThat(assertResult(restoring(sar(second, 0)), "2001").text(CONTACT)).isEqualTo("one");
    second.get(sar(second, 7));
    assertThat(assertResult(restoring(sar(second, 0)), "2001").has(CONTACT)).isFalse();
  }

  @Test
  void aFailedPcscfIsReportedToAnMmeThatCanRestoreIt() throws Exception {
    register();
    Request report = restoring(sar(first, 3)).with("SAR-Flags", 1);
    OtpPeer mme = peer(own(), "c");
    mme.get(Request.ulr(phone));
    assertThat(first.askOnce(report).result()).isEqualTo("E5012");
    assertThat(imsState()).isEqualTo("registered");

    mme.get(Request.ulr(phone).with("Supported-Features", features(2, 1 << 16)));
    assertThat(first.get(report).has("User-Data")).isFalse();
    assertThat(mme.await("IDR", idr -> idr.numbers("IDR-Flags").contains(256L)).text("User-Name"))
        .isEqualTo(phone.imsi());
    assertThat(imsState()).isEqualTo("unregistered");
  }

  private String imsState() throws IOException {
    return lab.admin("c", "GET", phone.path(), "").at("/state/imsState").asText();
  }

  private Request withContact(Request sar, String contact) {
    return restoring(sar)
        .with(
            "SCSCF-Restoration-Info",
            Map.of(
                "User-Name",
                user(),
                "Restoration-Info",
                Map.of("Path", "<sip:pcscf;lr>", "Contact", contact)));
  }

  private static Request restoring(Request request) {
    return request.with("Supported-Features", features(1, 0b1100));
  }

  private static Map<String, Integer> features(int list, int bits) {
    return Map.of("Vendor-Id", 10415, "Feature-List-ID", list, "Feature-List", bits);
  }

  private Avps register() throws Exception {
    first.get(mar(first));
    return first.get(sar(first, REGISTRATION));
  }

  private void assertTerminated(int reason) throws Exception {
    assertTerminated(reason, true);
  }

  private void assertTerminated(int reason, boolean keepsNumber) throws Exception {
    Avps rtr = first.await("RTR");
    assertThat(rtr.one("Deregistration-Reason").number("Reason-Code")).isEqualTo(reason);
    assertThat(rtr.text("User-Name")).isEqualTo(user());
    assertThat(rtr.texts("Public-Identity")).contains("sip:" + user());
    assertThat(rtr.texts("Public-Identity").contains(tel())).isEqualTo(keepsNumber);
  }

  private Avps assertResult(Request request, String result) {
    Avps answer = second.askOnce(request);
    assertThat(answer.result()).as("the result of %s", request).isEqualTo(result);
    return answer;
  }

  private void putService(String fields) throws IOException {
    lab.admin("a", "PUT", "/v1/ims/" + own(), "{domain: %s, %s}".formatted(IMS_DOMAIN, fields));
  }

  private static String plainProfile() throws IOException {
    lab.admin("a", "PUT", "/v1/profiles/without-ims", "apns: [{name: internet}]");
    return "without-ims";
  }

  private void change(String fields) throws IOException {
    lab.admin("c", "PATCH", phone.path(), fields);
  }

  private Request uar() {
    return request("UAR").with("Visited-Network-Identifier", IMS_DOMAIN);
  }

  private Request mar(OtpPeer scscf) {
    return request("MAR")
        .with("Server-Name", nameOf(scscf))
        .with("SIP-Number-Auth-Items", 3)
        .with("SIP-Auth-Data-Item", Map.of("SIP-Authentication-Scheme", "Digest-AKAv1-MD5"));
  }

  private Request sar(OtpPeer scscf, int type) {
    return request("SAR")
        .with("Server-Name", nameOf(scscf))
        .with("Server-Assignment-Type", type)
        .with("User-Data-Already-Available", 0);
  }

  private static Request lir(String uri) {
    return bare("LIR").with("Public-Identity", uri);
  }

  private Request request(String name) {
    return bare(name).with("User-Name", user()).with("Public-Identity", "sip:" + user());
  }

  private static Request bare(String name) {
    return Request.inIms(name, 16777216);
  }

  private static String nameOf(OtpPeer scscf) {
    return "sip:" + scscf.host();
  }

  /** The name of this test's service, profile and peers. */
  private String own() {
    return "cx" + phone.msisdn();
  }

  private String user() {
    return phone.imsi() + "@" + IMS_DOMAIN;
  }

  private String tel() {
    return "tel:+" + phone.msisdn();
  }
}
