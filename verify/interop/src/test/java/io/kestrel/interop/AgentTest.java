package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.Request.air;
import static io.kestrel.interop.rig.Request.srr;
import static io.kestrel.interop.rig.Request.ulr;
import static io.kestrel.interop.rig.TestLab.HSS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Application;
import io.kestrel.diameter.Result;
import io.kestrel.interop.rig.Avps;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.RawPeer;
import io.kestrel.interop.rig.Request;
import io.kestrel.interop.rig.TestLab;
import io.kestrel.lab.LabShape;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The agent's own rules: errors, roles, overload, and their settings. */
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
  void theAllowListAndBusyCodesReloadOnOpenConnections() throws Exception {
    Request attach = ulr(lab.provision());
    String rule =
        "- {host: mme.newcomer.example, roles: [mme], maxRequestsPerSecond: 1, busyCode: %d}";
    closedLater(() -> lab.allow(""));
    assertThat(greeting("mme.newcomer.example")).isEqualTo(Result.UNKNOWN_PEER);
    lab.allow(rule.formatted(3004));
    TestLab.await("the new peer", () -> greeting("mme.newcomer.example").isSuccess());
    OtpPeer mme = closedLater(new OtpPeer("mme", "newcomer.example")).connect(lab.port("a"));
    assertThat(refusal(mme, attach).result()).isEqualTo("3004");
    lab.allow(rule.formatted(5012));
    TestLab.await("the new code", () -> refusal(mme, attach).result().equals("5012"));
    lab.allow("");
    mme.awaitConnections(0);
    assertThat(greeting("mme.newcomer.example")).isEqualTo(Result.UNKNOWN_PEER);
  }

  @Test
  void moreRealmsAndHomeNetworksCanBeNamed() throws Exception {
    lab.admin("a", "PUT", "/v1/profiles/stay-at-home", "roaming: false");
    Request attach =
        ulr(lab.provision("profile: stay-at-home"))
            .with("Destination-Realm", "merged.example")
            .with("Visited-PLMN-Id", Request.hex("130014"));
    OtpPeer mme = peerOfAnyNetwork("merged", "b");
    assertThat(mme.ask(attach).result()).isEqualTo("3003");
    closedLater(
        () -> lab.configure("{otherRealms: [%s], homePlmns: []}".formatted(LabShape.IMS_DOMAIN)));
    lab.configure(
        "{otherRealms: [%s, merged.example], homePlmns: ['310410']}"
            .formatted(LabShape.IMS_DOMAIN));
    TestLab.await("the new realm", () -> !mme.askOnce(attach).result().equals("3003"));
    mme.get(attach);
    assertThat(mme.ask(attach.with("Visited-PLMN-Id", Request.hex("130024"))).result())
        .isEqualTo("E5004");
  }

  private static Result greeting(String host) throws IOException {
    try (RawPeer peer = new RawPeer(host, lab.port("a"))) {
      return peer.ask(peer.cer().putApplication(Application.S6A));
    }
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
