package io.kestrel.interop;

import static io.kestrel.interop.rig.Request.ABSENT;
import static io.kestrel.interop.rig.Request.DELIVERED;
import static io.kestrel.interop.rig.Request.MEMORY_FULL;
import static io.kestrel.interop.rig.Request.hex;
import static io.kestrel.interop.rig.Request.rdr;
import static io.kestrel.interop.rig.Request.smsRegistration;
import static io.kestrel.interop.rig.Request.srr;
import static io.kestrel.interop.rig.Request.tbcd;
import static io.kestrel.interop.rig.Request.ulr;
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
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An IP-SM-GW registers by Sh, and S6c leads to it. */
@Needs(Program.ERLANG)
class TextsOverImsTest extends LabTest {
  private static final String NUMBER = "99600000001";

  private Phone phone;
  private OtpPeer gateway;
  private OtpPeer centre;

  @BeforeEach
  void provisionAndConnect() throws Exception {
    lab.admin("a", "PUT", "/v1/ims/texts", "domain: " + IMS_DOMAIN);
    lab.admin("a", "PUT", "/v1/profiles/texts", "{ims: texts, apns: [{name: ims}]}");
    phone = lab.provision("profile: texts");
    gateway = inIms("ipsmgw-" + phone.msisdn(), "a");
    centre = peer("centre-" + phone.msisdn(), "c");
  }

  @Test
  void aCentreGetsTheGatewayAndEveryGatewayGetsTheMme() throws Exception {
    OtpPeer mme = peer("texts-mme", "b");
    mme.get(ulr(phone));
    gateway.get(smsRegistration(phone, NUMBER));

    Avps answer = centre.get(srr(phone));
    assertThat(answer.text("User-Name")).isEqualTo(phone.imsi());
    assertThat(hex(answer.hex("Serving-Node/IP-SM-GW-Number"))).isEqualTo(tbcd(NUMBER));
    assertThat(answer.text("Serving-Node/IP-SM-GW-Name")).isEqualTo(gateway.host());
    assertThat(answer.text("Serving-Node/IP-SM-GW-Realm")).isEqualTo(IMS_DOMAIN);
    assertThat(answer.has("Serving-Node/MME-Name")).isFalse();
    for (OtpPeer asker : List.of(gateway, inIms("ipsmgw-other", "b"))) {
      assertThat(asker.get(srr(phone)).text("Serving-Node/MME-Name")).isEqualTo(mme.host());
    }
    Request pull =
        Request.inIms("UDR", 16777217)
            .with("User-Identity", Map.of("MSISDN", tbcd(phone.msisdn())))
            .with("Data-Reference", 24);
    assertThat(gateway.get(pull).text("User-Data"))
        .contains(
            "<Sh-IMS-Data>"
                + "<Extension>".repeat(3)
                + "<SMSRegistrationInfo><IP-SM-GW-Number>"
                + NUMBER
                + "<");
  }

  @Test
  void onlyTheLastGatewayEndsTheRegistration() throws Exception {
    OtpPeer next = inIms("ipsmgw-next", "b");
    gateway.get(smsRegistration(phone, NUMBER));
    next.get(smsRegistration(phone, "+99600000002"));

    gateway.get(smsRegistration(phone, ""));
    assertThat(routed()).isEqualTo(next.host());
    next.get(smsRegistration(phone, ""));
    assertThat(routed()).isEqualTo("E5550");
  }

  @Test
  void aRegistrationAlertsTheWaitingCentre() throws Exception {
    assertThat(routed()).isEqualTo("E5550");

    gateway.get(smsRegistration(phone, NUMBER));

    centre.await("ALR");
    assertThat(routed()).isEqualTo(gateway.host());
  }

  @ParameterizedTest
  @ValueSource(strings = {"gateway", "mme", "delivery"})
  void anAbsenceEndsWithThePhonesReturnByEitherWay(String way) throws Exception {
    gateway.get(smsRegistration(phone, NUMBER));
    centre.get(report(ABSENT));
    assertThat(routed()).isEqualTo("E5550");
    assertThat(centre.get(srr(phone).with("SRR-Flags", 1 << 1)).has("Serving-Node/IP-SM-GW-Name"))
        .isTrue();
    assertThat(centre.history()).isEmpty();

    switch (way) {
      case "gateway" -> gateway.get(smsRegistration(phone, NUMBER));
      case "mme" -> peer("without-sms", "b").get(ulr(phone).without("MME-Number-for-MT-SMS"));
      default -> centre.get(report(DELIVERED));
    }

    centre.await("ALR");
    assertThat(routed()).isEqualTo(gateway.host());
  }

  @Test
  void aTextThatFailsAtTheGatewayIsTriedAtTheMme() throws Exception {
    OtpPeer mme = peer("fallback-mme", "b");
    mme.get(ulr(phone));
    gateway.get(smsRegistration(phone, NUMBER));

    centre.get(report(ABSENT));

    centre.await("ALR");
    assertThat(routed()).isEqualTo(mme.host());
  }

  @Test
  void aFullMemoryWaitsForTheGatewaysNextWord() throws Exception {
    gateway.get(smsRegistration(phone, NUMBER));
    centre.get(report(MEMORY_FULL));
    assertThat(centre.get(srr(phone)).number("MWD-Status")).isEqualTo(1 << 2);

    gateway.get(smsRegistration(phone, NUMBER));

    centre.await("ALR");
  }

  @Test
  void aProfileNamesAGatewayWhichNeverGetsItself() throws Exception {
    OtpPeer roleless = peer("named-gateway", "a");
    lab.admin(
        "a",
        "PUT",
        "/v1/profiles/named",
        "{smsGateway: %s, smsGatewayNumber: '%s', apns: [{name: ims}]}"
            .formatted(roleless.host(), NUMBER));
    lab.admin("a", "PATCH", phone.path(), "profile: named");

    assertThat(routed()).isEqualTo(roleless.host());
    assertThat(roleless.ask(srr(phone)).result()).isEqualTo("3005");
    assertThat(gateway.ask(srr(phone)).result()).isEqualTo("E5550");
  }

  @Test
  void wrongRequestsAndOtherRolesChangeNothing() throws Exception {
    Request pur = smsRegistration(phone, NUMBER);

    assertThat(inIms("no-gateway", "a").ask(pur).result()).isEqualTo("E5103");
    assertThat(gateway.ask(smsRegistration(phone, "abc")).result()).isEqualTo("E5100");
    assertThat(gateway.ask(pur.with("User-Data", "<Sh-Data/>")).result()).isEqualTo("E5100");
    assertThat(gateway.ask(smsRegistration(Phone.stranger(), NUMBER)).result()).isEqualTo("E5001");
    assertThat(routed()).isEqualTo("E5550");
  }

  @Test
  void theApiShowsTheGatewayAndPutsItBackAsARestoreDoes() throws Exception {
    gateway.get(smsRegistration(phone, NUMBER));
    JsonNode ims = lab.admin("b", "GET", phone.path(), "").at("/state/ims");
    assertThat(ims.at("/servingNodes/0/kind").textValue()).isEqualTo("ip-sm-gw");

    phone = lab.provision("profile: texts, ims: " + ims);

    assertThat(routed()).isEqualTo(gateway.host());
  }

  /** The node that the centre gets, or else the result. */
  private String routed() throws Exception {
    Avps answer = centre.ask(srr(phone));
    return Stream.of("IP-SM-GW-Name", "MME-Name")
        .flatMap(name -> answer.texts("Serving-Node/" + name).stream())
        .findFirst()
        .orElse(answer.result());
  }

  private Request report(int cause) {
    return rdr(phone, cause)
        .with(
            "SM-Delivery-Outcome",
            Map.of("IP-SM-GW-SM-Delivery-Outcome", Map.of("SM-Delivery-Cause", cause)));
  }

  private OtpPeer inIms(String name, String site) throws Exception {
    return closedLater(new OtpPeer(name, IMS_DOMAIN)).connect(lab.port(site));
  }
}
