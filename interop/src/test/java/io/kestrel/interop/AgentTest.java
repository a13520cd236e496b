package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.Request.air;
import static io.kestrel.interop.rig.Request.srr;
import static io.kestrel.interop.rig.Request.ulr;
import static io.kestrel.interop.rig.TestLab.HSS;
import static io.kestrel.interop.rig.TestLab.REALM;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.interop.rig.Avps;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.Request;
import io.kestrel.interop.rig.TestLab;
import io.kestrel.lab.Ports;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The agent's own rules: errors, roles, overload, and routing to another HSS. */
@Needs(ERLANG)
class AgentTest extends LabTest {
  private static final List<Map<String, String>> PROXIES =
      List.of(
          Map.of("Proxy-Host", "z.example.org", "Proxy-State", "first"),
          Map.of("Proxy-Host", "a.example.org", "Proxy-State", "second"));

  @Test
  void proxyInfoComesBackInOrderWhateverTheResult() throws Exception {
    Phone phone = lab.provision();
    OtpPeer mme = peer("proxied", "a");
    List<Avps> answers =
        List.of(
            mme.ask(air(phone, 1).with("Proxy-Info", PROXIES)),
            mme.ask(air(Phone.stranger(), 1).with("Proxy-Info", PROXIES)),
            refusal(peer("limited", "a"), ulr(phone).with("Proxy-Info", PROXIES)));
    assertThat(answers).map(Avps::result).containsExactly("2001", "E5001", "3004");
    for (Avps answer : answers) {
      assertThat(answer.texts("Proxy-Info/Proxy-Host"))
          .containsExactly("z.example.org", "a.example.org");
      assertThat(answer.texts("Proxy-Info/Proxy-State")).containsExactly("first", "second");
    }
  }

  @Test
  void faultyRequestsGetTheirErrors() throws Exception {
    Request attach = ulr(lab.provision());
    OtpPeer mme = peer("faulty", "b");
    Avps missing = mme.ask(attach.without("Visited-PLMN-Id"));
    assertThat(missing.result()).isEqualTo("5005");
    assertThat(missing.has("Failed-AVP")).isTrue();
    assertThat(mme.ask(attach.with("User-Name", "nobody")).result()).isEqualTo("5004");
    assertThat(mme.ask(attach.with("RAT-Type", List.of(1004, 1004))).result()).isEqualTo("5009");
    assertThat(mme.ask(attach.with("Destination-Realm", "example.org")).result()).isEqualTo("3003");
    assertThat(mme.ask(attach.with("Route-Record", HSS)).result()).isEqualTo("3005");
    mme.get(attach.with("DRMP", 2));
  }

  @Test
  void anSmsCentreGetsNoVectors() throws Exception {
    Phone phone = lab.provision();
    OtpPeer centre = peer("sms-only", "a");
    Avps refusal = centre.ask(air(phone, 1));
    assertThat(refusal.result()).isEqualTo("5003");
    assertThat(refusal.has("Authentication-Info")).isFalse();
    assertThat(centre.ask(srr(phone)).result()).isEqualTo("E5550");
  }

  @Test
  void aPeerOverItsLimitGetsItsOwnBusyCodeAndAnOverloadReport() throws Exception {
    OtpPeer mme = peer("limited-5012", "a");
    Request offer =
        ulr(lab.provision()).with("OC-Supported-Features", Map.of("OC-Feature-Vector", 1));
    assertThat(refusal(mme, offer).result()).isEqualTo("5012");
    TestLab.await("an overload report", () -> mme.askOnce(offer).has("OC-OLR"));
    Avps answer = mme.askOnce(offer);
    assertThat(answer.number("OC-Supported-Features/OC-Feature-Vector")).isEqualTo(1);
    assertThat(answer.number("OC-OLR/OC-Report-Type")).as("for the realm").isEqualTo(1);
    assertThat(answer.number("OC-OLR/OC-Reduction-Percentage")).isBetween(0L, 100L);
    assertThat(mme.askOnce(offer.without("OC-Supported-Features")).has("OC-OLR")).isFalse();
  }

  @Test
  void aRangeOfImsisIsRoutedToAnotherHssWithoutARestart() throws Exception {
    int port = Ports.findFree(1);
    OtpPeer old = closedLater(new OtpPeer("old-hss", REALM)).listen(port);
    OtpPeer mme = peer("migrating", "c");
    Request elsewhere = air(new Phone("001019000000001", "", "", ""), 1);
    assertThat(mme.ask(elsewhere).result()).isEqualTo("E5001");
    closedLater(() -> lab.configure("{dial: [], routes: []}"));
    lab.configure(
        """
        dial: [{host: %s, address: '127.0.0.1:%d'}]
        routes: [{firstImsi: '001019', lastImsi: '001019', via: [%1$s]}]
        """
            .formatted(old.host(), port));
    TestLab.await("the route", () -> mme.askOnce(elsewhere).text("Origin-Host").equals(old.host()));
    assertThat(old.awaitRelayed("AIR").texts("Route-Record")).containsExactly(mme.host());
    assertThat(mme.get(air(lab.provision(), 1)).text("Origin-Host")).isEqualTo(HSS);
  }

  /** Asks until the peer's limit is exceeded. */
  private static Avps refusal(OtpPeer peer, Request request) {
    return Stream.generate(() -> peer.askOnce(request))
        .limit(100)
        .filter(answer -> !List.of("2001", "3002").contains(answer.result()))
        .findFirst()
        .orElseThrow();
  }
}
