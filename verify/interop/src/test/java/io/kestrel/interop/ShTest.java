package io.kestrel.interop;

import static io.kestrel.lab.LabShape.IMS_DOMAIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.diameter.Command;
import io.kestrel.interop.rig.Avps;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.Program;
import io.kestrel.interop.rig.RawPeer;
import io.kestrel.interop.rig.Request;
import io.kestrel.interop.rig.TestLab;
import java.io.IOException;
import java.io.StringReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xml.sax.InputSource;

/** The procedures of TS 29.328. OTP holds each message to its grammar. */
@Needs(Program.ERLANG)
class ShTest extends LabTest {
  private static final String E3 = "Extension/Extension/Extension/";
  private static final String E4 = E3 + "Extension/";
  private static final String VOICE = E3 + "TADSinformation/IMSVoiceOverPSSessionSupport";
  private static final String LOCATION = E4 + "EPSLocationInformation/";
  private static final String STN_SR = "Sh-IMS-Data/" + E4 + "STN-SR";
  private static final String STATE = "Sh-IMS-Data/IMSUserState";
  private static final String NUMBER = "RepositoryData/SequenceNumber";
  private static final long SECONDS_TO_1970 = 2_208_988_800L;

  private Phone phone;
  private OtpPeer first;
  private OtpPeer second;

  @BeforeEach
  void provisionAndConnect() throws Exception {
    phone = lab.provision();
    lab.admin("a", "PUT", "/v1/ims/" + own(), "domain: " + IMS_DOMAIN);
    putProfile("stnSr: '4477001'");
    lab.admin("a", "PATCH", phone.path(), "profile: " + own());
    first = closedLater(new OtpPeer(own() + "-1", IMS_DOMAIN)).connect(lab.port("a"));
    second = closedLater(new OtpPeer(own() + "-2", IMS_DOMAIN)).connect(lab.port("b"));
  }

  @Test
  void identitiesAndTheStateFollowTheRegistration() throws Exception {
    Avps byNumber = first.get(udr(10, 17, 32).with("User-Identity", msisdn()));
    assertThat(at(byNumber, "PublicIdentifiers"))
        .isEqualTo(sip() + "tel:+" + phone.msisdn() + phone.msisdn());
    assertThat(at(byNumber, E4 + "Extension/IMSI")).isEqualTo(phone.imsi());
    assertThat(first.get(udr(10).with("Identity-Set", 1)).has("User-Data")).isFalse();
    assertThat(at(first.get(udr(11)), STATE)).isEqualTo("0");

    first.get(snr(11, 12));
    second.get(sar(1));
    Avps registered = first.get(udr(10, 11, 12).with("Identity-Set", 1));
    assertThat(at(registered, STATE)).isEqualTo("1");
    assertThat(at(registered, "Sh-IMS-Data/SCSCFName")).isEqualTo("sip:s&cscf");
    assertThat(at(registered, "PublicIdentifiers/IMSPublicIdentity")).isEqualTo(sip());
    assertThat(awaitPnr(first, "<IMSUserState>1").text("User-Identity/Public-Identity"))
        .isEqualTo(sip());
    awaitPnr(first, "<SCSCFName>sip:s&amp;cscf");
    second.get(sar(5));
    awaitPnr(first, "<IMSUserState>0");
  }

  @Test
  void aUserWithoutAnScscfHasNoName() throws Exception {
    assertThat(first.get(udr(12)).has("User-Data")).isFalse();
  }

  @Test
  void theServingMmeIsAskedAtWhicheverSiteItIs() throws Exception {
    Request all = udr(14, 15, 26).with("Requested-Domain", 1).with("Current-Location", 1);
    Avps detached = first.get(all);
    assertThat(at(detached, VOICE) + at(detached, E4 + "EPSUserState")).isEqualTo("00");

    OtpPeer mme = peer(own(), "c");
    mme.get(Request.ulr(phone));
    TestLab.await(
        "site a to hear of the MME's connection",
        () -> at(first.askOnce(all), VOICE).equals("2") && mme.history().contains("IDR"));
    assertThat(mme.await("IDR").number("IDR-Flags")).isEqualTo(0b11110);
    mme.answerWith(
        Map.of(
            "Supported-Features",
            Map.of("Vendor-Id", 10415, "Feature-List-ID", 1, "Feature-List", 1 << 27)));
    assertThat(at(first.get(all), VOICE)).isEqualTo("0");

    mme.answerWith(
        Map.of(
            "IMS-Voice-Over-PS-Sessions-Supported",
            1,
            "RAT-Type",
            1004,
            "Last-UE-Activity-Time",
            SECONDS_TO_1970 + 1_800_000_000,
            "EPS-User-State",
            Map.of("MME-User-State", Map.of("User-State", 4)),
            "EPS-Location-Information",
            Map.of(
                "MME-Location-Information",
                Map.of(
                    "E-UTRAN-Cell-Global-Identity",
                    Request.hex("00f11000000101"),
                    "Tracking-Area-Identity",
                    Request.hex("00f1100007"),
                    "Age-Of-Location-Information",
                    3))));
    Avps found = first.get(all);
    assertThat(at(found, VOICE)).isEqualTo("1");
    assertThat(at(found, E3 + "TADSinformation/RATtype")).isEqualTo("1004");
    assertThat(at(found, E3 + "TADSinformation/Extension/LastUEActivityTime"))
        .isEqualTo("2027-01-15T08:00:00Z");
    assertThat(at(found, E4 + "EPSUserState")).isEqualTo("4");
    assertThat(at(found, LOCATION + "E-UTRANCellGlobalId")).isEqualTo("APEQAAABAQ==");
    assertThat(at(found, LOCATION + "TrackingAreaId")).isEqualTo("APEQAAc=");
    assertThat(at(found, LOCATION + "AgeOfLocationInformation")).isEqualTo("3");

    int asked = mme.history().size();
    assertThat(at(first.get(udr(14).with("Serving-Node-Indication", 0)), LOCATION + "MMEName"))
        .isEqualTo(mme.host());
    assertThat(first.get(udr(14).with("Requested-Domain", 0)).has("User-Data")).isFalse();
    assertThat(mme.history()).hasSize(asked);
    mme.close();
    Avps unreachable = first.get(all);
    assertThat(at(unreachable, VOICE) + at(unreachable, E4 + "EPSUserState")).isEqualTo("25");
  }

  @Test
  void aSilentMmeDoesNotHoldUpACall() throws Exception {
    OtpPeer mme = peer(own(), "a");
    mme.get(Request.ulr(phone));
    mme.close();
    RawPeer silent = rawPeer(own(), "a");
    long startNanos = System.nanoTime();
    assertThat(at(first.get(udr(26)), VOICE)).isEqualTo("2");
    // A connection itself gives up only after 10 s.
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(8));
    assertThat(silent.read().command()).isEqualTo(Command.INSERT_SUBSCRIBER_DATA);
  }

  @Test
  void aWrittenStnSrReachesThisMmeAndTheNext() throws Exception {
    OtpPeer mme = peer(own(), "c");
    mme.get(Request.ulr(phone));
    assertThat(at(first.get(udr(27, 28)), STN_SR)).isEqualTo("4477001");
    first.get(stnSr("4477002"));
    assertThat(at(second.get(udr(27)), STN_SR)).isEqualTo("4477002");
    assertThat(mme.await("IDR").hex("Subscription-Data/STN-SR")).isEqualTo("447700f2");
    assertThat(peer(own() + "-next", "b").get(Request.ulr(phone)).hex("Subscription-Data/STN-SR"))
        .isEqualTo("447700f2");
    assertResult(stnSr("0123"), "E5100");
    putProfile("");
    assertResult(stnSr("4477003"), "E5101");
    assertThat(mme.get(Request.ulr(phone)).has("Subscription-Data/STN-SR")).isFalse();
  }

  @Test
  void theSrvccCapabilityIsTheMmesLastWord() throws Exception {
    String capability = "Sh-IMS-Data/" + E4 + "UE-SRVCC-Capability";
    OtpPeer mme = peer(own(), "c");
    mme.get(
        Request.ulr(phone)
            .with("UE-SRVCC-Capability", 1)
            .with("Terminal-Information", Map.of("IMEI", "35209900176148")));
    assertThat(at(first.get(udr(27, 28)), capability)).isEqualTo("1");
    mme.get(Request.nor(phone, 0).with("UE-SRVCC-Capability", 0));
    assertThat(at(second.get(udr(28)), capability)).isEqualTo("0");
    assertThat(lab.admin("a", "GET", phone.path(), "").toString()).contains("\"35209900176148\"");

    mme.get(Request.ulr(phone));
    assertThat(first.get(udr(28)).has("User-Data")).isFalse();
  }

  @Test
  void repositoryDataIsWrittenByItsSequenceNumber() throws Exception {
    assertThat(first.get(udr(0)).has("User-Data")).isFalse();
    assertResult(snr(0), "E5106");
    assertResult(pur(0, ""), "E5101");
    assertResult(pur(1, "early"), "E5105");
    first.get(pur(0, "one"));
    assertResult(pur(0, "again"), "E5105");
    assertThat(at(second.get(snr(0).with("Send-Data-Indication", 1)), "RepositoryData/ServiceData"))
        .isEqualTo("one");
    first.get(snr(0));

    first.get(pur(1, "zwölf"));
    assertThat(at(awaitPnr(second, "zwölf"), NUMBER)).isEqualTo("1");
    assertResult(pur(2, "x".repeat(40_000)), "E5008");
    assertResult(pur(2, "<open>"), "E5100");
    assertThat(at(second.get(udr(0)), "RepositoryData/ServiceData")).isEqualTo("zwölf");
    assertThat(first.history()).as("the writer is not notified").isEmpty();

    second.get(pur(2, ""));
    awaitPnr(first, "</SequenceNumber></RepositoryData>");
    assertThat(stored().isMissingNode()).as("the subscriptions have ended too").isTrue();
  }

  @Test
  void aSubscriptionEndsWhenItExpiresOrIsWithdrawn() throws Exception {
    first.get(pur(0, "one"));
    long past = SECONDS_TO_1970 + 1_700_000_000;
    assertThat(second.get(snr(0).with("Expiry-Time", past)).number("Expiry-Time")).isEqualTo(past);
    assertThat(stored().get("subscriptions")).hasSize(1);
    first.get(pur(1, "two"));
    second.get(snr(0));
    second.get(snr(0).with("Subs-Req-Type", 1));
    first.get(pur(2, "three"));
    assertThat(stored().get("subscriptions")).isEmpty();
    assertThat(second.history()).isEmpty();
  }

  @Test
  void dataAndSubscriptionsFollowTheNumberToANewSim() throws Exception {
    Phone spare = lab.provision("msisdn: null");
    first.get(pur(0, "one"));
    first.get(pur(1, "two"));
    second.get(snr(0));
    lab.admin("c", "POST", phone.path() + ":swap", "to: '" + spare.imsi() + "'");
    Avps moved = second.get(udr(0, 32));
    assertThat(at(moved, "RepositoryData/ServiceData")).isEqualTo("two");
    assertThat(at(moved, E4 + "Extension/IMSI")).isEqualTo(spare.imsi());
    assertThat(stored().isMissingNode()).isTrue();
    first.get(pur(2, "three"));
    awaitPnr(second, "three");
  }

  @Test
  void aNumbersNextHolderInheritsNothing() throws Exception {
    first.get(pur(0, "private"));
    second.get(snr(0));
    lab.admin("c", "PATCH", phone.path(), "msisdn: ''");
    assertThat(
            awaitPnr(second, "</SequenceNumber></RepositoryData>")
                .text("User-Identity/Public-Identity"))
        .isEqualTo(sip());
    lab.admin("c", "PATCH", phone.path(), "msisdn: '" + phone.msisdn() + "'");
    assertThat(first.get(udr(0)).has("User-Data")).isFalse();
  }

  @Test
  void theOperatorReadsAndReplacesRepositoryData() throws Exception {
    first.get(pur(0, "one"));
    second.get(snr(0));
    lab.admin("c", "PATCH", phone.path(), "amf: '8001'");
    assertThat(stored().at("/repositoryData/0/serviceData").asText())
        .isEqualTo("<ServiceData><a>one</a></ServiceData>");
    lab.admin(
        "c",
        "PATCH",
        phone.path(),
        "ims: {repositoryData: [{serviceIndication: mmtel, sequenceNumber: 1, serviceData: '<ServiceData>ours</ServiceData>'}]}");
    assertThat(at(awaitPnr(second, "ours"), NUMBER)).isEqualTo("1");
    assertResult(pur(1, "from a stale copy"), "E5105");
  }

  @Test
  void theOperatorUndoesNothingThatAServerHasWritten() throws Exception {
    first.get(pur(0, "read by the operator"));
    first.get(pur(1, "written since"));
    JsonNode written = stored();
    for (String stale :
        List.of(
            "serviceData: '<ServiceData/>'",
            "serviceData: '<ServiceData/>', sequenceNumber: 1",
            "serviceData: '', sequenceNumber: 1")) {
      assertThatThrownBy(() -> writeDocument("barred: true,", "mmtel", stale))
          .hasMessageContaining("lacks its next sequenceNumber");
    }
    assertThat(lab.admin("c", "GET", phone.path(), "").get("barred").asBoolean()).isFalse();

    String large = "serviceData: '<ServiceData>" + "x".repeat(25_000) + "</ServiceData>'";
    writeDocument("", "other", large);
    writeDocument("", "other", large);
    assertThatThrownBy(() -> writeDocument("", "third", large)).hasMessageContaining("40000 bytes");
    writeDocument("", "other", "serviceData: '', sequenceNumber: 1");
    assertThat(stored()).isEqualTo(written);

    lab.admin("c", "PATCH", phone.path(), "ims: {stnSr: '4477'}");
    assertThat(stored().get("repositoryData")).isEqualTo(written.get("repositoryData"));
    writeDocument("", "mmtel", "serviceData: '<ServiceData/>', sequenceNumber: 2");
    assertThat(stored().get("stnSr").asText()).isEqualTo("4477");
    lab.admin("c", "PATCH", phone.path(), "ims: {stnSr: ''}");
    assertThat(stored().has("stnSr")).isFalse();
  }

  @Test
  void noPnrFollowsTheExpiryTime() throws Exception {
    first.get(pur(0, "one"));
    second.get(snr(0).with("Expiry-Time", SECONDS_TO_1970 + 1_700_000_000));
    writeDocument("", "mmtel", "serviceData: '<ServiceData/>', sequenceNumber: 1");

    awaitNothingOwed();
    assertThat(second.history()).isEmpty();
  }

  @Test
  void aServerHearsThatItsIdentityIsGone() throws Exception {
    second.get(snr(11));
    lab.admin("c", "PATCH", phone.path(), "msisdn: ''");

    assertThat(at(awaitPnr(second, "<IMSUserState>0"), "Extension/Extension/DeletedIdentities"))
        .isEqualTo(sip());
  }

  @Test
  void withNotifEffWhatIsMissingIsShownAsEmpty() throws Exception {
    putProfile("");
    var notifEff = Map.of("Vendor-Id", 10415, "Feature-List-ID", 1, "Feature-List", 1);

    assertThat(first.get(udr(0, 11, 14, 27).with("Supported-Features", notifEff)).text("User-Data"))
        .contains(
            "<ServiceIndication>mmtel</ServiceIndication><SequenceNumber>0</SequenceNumber></RepositoryData>",
            "<STN-SR></STN-SR>",
            "<EPSLocationInformation></EPSLocationInformation>");
    assertThat(first.get(udr(0, 27).with("Supported-Features", notifEff)).has("User-Data"))
        .isFalse();
  }

  @Test
  void wrongRequestsGetTheirCodes() {
    assertResult(udr(13), "E5102");
    assertResult(pur(0, "x").with("Data-Reference", 12), "E5103");
    assertResult(snr(26), "E5104");
    assertResult(udr(11).with("User-Identity", msisdn()), "E5101");
    assertResult(udr(0).without("Service-Indication"), "5005");
    assertResult(
        udr(17).with("User-Identity", Map.of("Public-Identity", "sip:alice@example.org")), "E5001");
    assertResult(
        udr(17)
            .with("User-Identity", Map.of("Public-Identity", "tel:+1"))
            .with("User-Name", phone.imsi() + "@" + IMS_DOMAIN),
        "E5002");
    assertResult(
        udr(17).with("User-Identity", Map.of("MSISDN", Request.tbcd(Phone.stranger().msisdn()))),
        "E5001");
  }

  @Test
  void anMmeMayNotAsk() throws Exception {
    assertThat(peer(own(), "a").askOnce(udr(17)).result()).isEqualTo("5003");
  }

  private void writeDocument(String otherFields, String indication, String fields)
      throws IOException {
    lab.admin(
        "c",
        "PATCH",
        phone.path(),
        "{%s ims: {repositoryData: [{serviceIndication: %s, %s}]}}"
            .formatted(otherFields, indication, fields));
  }

  private void awaitNothingOwed() throws Exception {
    TestLab.await(
        "the PNR to end",
        () -> lab.admin("c", "GET", phone.path(), "").at("/state/noticesOwed").isEmpty());
  }

  private JsonNode stored() throws IOException {
    return lab.admin("c", "GET", phone.path(), "").at("/state/ims");
  }

  private void putProfile(String fields) throws IOException {
    lab.admin(
        "a",
        "PUT",
        "/v1/profiles/" + own(),
        "{ims: %s, apns: [{name: ims}], %s}".formatted(own(), fields));
  }

  private void assertResult(Request request, String result) {
    assertThat(second.askOnce(request).result()).as("the result of %s", request).isEqualTo(result);
  }

  private static Avps awaitPnr(OtpPeer server, String text) throws Exception {
    return server.await("PNR", pnr -> pnr.text("User-Data").contains(text));
  }

  /** The text at a path below Sh-Data. */
  private static String at(Avps message, String path) {
    try {
      return XPathFactory.newDefaultInstance()
          .newXPath()
          .evaluate(
              "/Sh-Data/" + path, new InputSource(new StringReader(message.text("User-Data"))));
    } catch (XPathExpressionException e) {
      throw new AssertionError(e);
    }
  }

  private Request udr(Integer... references) {
    return about("UDR", references).with("Service-Indication", "mmtel");
  }

  private Request snr(Integer... references) {
    return about("SNR", references).with("Service-Indication", "mmtel").with("Subs-Req-Type", 0);
  }

  private Request pur(int sequenceNumber, String text) {
    String data = text.isEmpty() ? "" : "<ServiceData><a>" + text + "</a></ServiceData>";
    return about("PUR", 0)
        .with(
            "User-Data",
            "<Sh-Data><RepositoryData><ServiceIndication>mmtel</ServiceIndication><SequenceNumber>%d</SequenceNumber>%s</RepositoryData></Sh-Data>"
                .formatted(sequenceNumber, data));
  }

  private Request stnSr(String number) {
    return about("PUR", 27)
        .with(
            "User-Data",
            "<Sh-Data><Sh-IMS-Data>%s<STN-SR>%s</STN-SR>%s</Sh-IMS-Data></Sh-Data>"
                .formatted("<Extension>".repeat(4), number, "</Extension>".repeat(4)));
  }

  private Request sar(int type) {
    return Request.inIms("SAR", 16777216)
        .with("Public-Identity", sip())
        .with("Server-Name", "sip:s&cscf")
        .with("Server-Assignment-Type", type)
        .with("User-Data-Already-Available", 0);
  }

  private Request about(String name, Integer... references) {
    return Request.inIms(name, 16777217)
        .with("User-Identity", Map.of("Public-Identity", sip()))
        .with("Data-Reference", List.of(references));
  }

  private Map<String, byte[]> msisdn() {
    return Map.of("MSISDN", Request.tbcd(phone.msisdn()));
  }

  private String sip() {
    return "sip:+" + phone.msisdn() + "@" + IMS_DOMAIN;
  }

  /** The name of this test's service, profile and peers. */
  private String own() {
    return "sh" + phone.msisdn();
  }
}
