package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.Request.hex;
import static io.kestrel.interop.rig.Request.ulr;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.interop.rig.Avps;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.Request;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each field of a tariff and of a roaming agreement, as an MME reads it. */
@Needs(ERLANG)
class TariffsTest extends LabTest {
  private static final String APNS = "APN-Configuration-Profile/APN-Configuration";

  static final String EVERY_FIELD =
      """
      chargingCharacteristics: 0a00
      stnSr: '+447700900123'
      mpsPriority: [eps, messaging]
      barring: [roamer-visited-apns, international]
      zoneCodes: ['0001', 00ff]
      rfsp: 256
      apnOiReplacement: north.mnc001.mcc001.gprs
      ueUsageType: 130
      edrx: {nb-iot: 9, wb-eutran: 2}
      deniedRats: [geran, utran]
      apns:
      - {name: internet, gateway: 192.0.2.1, chargingCharacteristics: '0400', apnOiReplacement: south.gprs}
      - {name: ims, localBreakout: true, gateway: topon.s5.pgw1.node.epc.mnc001.mcc001.3gppnetwork.org}
      - {name: meters, pdnType: non-ip, scefId: scef.example.org, scefRealm: example.org}
      """;

  static Request withEveryFeature(Request ulr) {
    return ulr.with(
        "Supported-Features",
        Stream.of(1, 2)
            .map(list ->
                Map.of("Vendor-Id", 10415, "Feature-List-ID", list, "Feature-List", 0x3fffffff))
            .toList());
  }

  @Test
  void everyFieldIsSentAndWithdrawn() throws Exception {
    lab.admin("a", "PUT", "/v1/profiles/every-field", EVERY_FIELD);
    Phone phone = lab.provision("profile: every-field");
    OtpPeer mme = peer("every-field", "b");
    Avps data = mme.get(withEveryFeature(ulr(phone))).one("Subscription-Data");

    assertThat(data.text("3GPP-Charging-Characteristics")).isEqualTo("0A00");
    assertThat(data.one("STN-SR").hex()).isEqualTo("447700091032");
    assertThat(data.number("MPS-Priority")).isEqualTo(0b110);
    assertThat(data.number("Subscriber-Status")).isEqualTo(1);
    assertThat(data.number("Operator-Determined-Barring")).isEqualTo(0b10100);
    assertThat(data.all("Regional-Subscription-Zone-Code"))
        .map(Avps::hex)
        .containsExactly("0001", "00ff");
    assertThat(data.number("RAT-Frequency-Selection-Priority-ID")).isEqualTo(256);
    assertThat(data.text("APN-OI-Replacement")).isEqualTo("north.mnc001.mcc001.gprs");
    assertThat(data.number("UE-Usage-Type")).isEqualTo(130);
    assertThat(data.numbers("eDRX-Cycle-Length/RAT-Type")).containsExactly(1005L, 1004L);
    assertThat(data.all("eDRX-Cycle-Length/eDRX-Cycle-Length-Value"))
        .map(Avps::hex)
        .containsExactly("09", "02");
    assertThat(data.number("Access-Restriction-Data")).isEqualTo(0b11);

    List<Avps> apns = data.all(APNS);
    assertThat(apns.get(0).text("MIP6-Agent-Info/MIP-Home-Agent-Address")).isEqualTo("192.0.2.1");
    assertThat(apns.get(0).number("PDN-GW-Allocation-Type")).as("static").isZero();
    assertThat(apns.get(0).text("3GPP-Charging-Characteristics")).isEqualTo("0400");
    assertThat(apns.get(0).text("APN-OI-Replacement")).isEqualTo("south.gprs");
    assertThat(apns.get(1).number("VPLMN-Dynamic-Address-Allowed")).isEqualTo(1);
    assertThat(apns.get(1).text("MIP6-Agent-Info/MIP-Home-Agent-Host/Destination-Realm"))
        .isEqualTo("epc.mnc001.mcc001.3gppnetwork.org");
    assertThat(apns.get(2).number("Non-IP-PDN-Type-Indicator")).isEqualTo(1);
    assertThat(apns.get(2).number("Non-IP-Data-Delivery-Mechanism")).isEqualTo(1);
    assertThat(apns.get(2).text("SCEF-ID")).isEqualTo("scef.example.org");
    assertThat(apns.get(2).text("SCEF-Realm")).isEqualTo("example.org");

    lab.admin("c", "PUT", "/v1/profiles/every-field", "rfsp: 1");
    assertThat(mme.await("DSR").number("DSR-Flags"))
        .isEqualTo(1 | 1 << 2 | 1 << 3 | 1 << 4 | 1 << 10 | 1 << 24 | 1 << 30);
    Avps left = mme.await("IDR").one("Subscription-Data");
    assertThat(left.number("MPS-Priority")).isZero();
    assertThat(left.number("Subscriber-Status")).isZero();
  }

  @Test
  void theEdrxOfOneRadioIsWithdrawn() throws Exception {
    lab.admin("a", "PUT", "/v1/profiles/sleepy", "edrx: {nb-iot: 9, wb-eutran: 2}");
    OtpPeer mme = peer("sleepy", "b");
    mme.get(ulr(lab.provision("profile: sleepy")));
    lab.admin("a", "PUT", "/v1/profiles/sleepy", "edrx: {nb-iot: 9}");

    Avps dsr = mme.await("DSR");
    assertThat(dsr.number("DSR-Flags")).isEqualTo(1 << 30);
    assertThat(dsr.numbers("eDRX-Related-RAT/RAT-Type")).contains(1004L).doesNotContain(1005L);
  }

  @Test
  void anMmeWithoutTheFeaturesGetsTheRest() throws Exception {
    lab.admin("a", "PUT", "/v1/profiles/no-features", EVERY_FIELD);
    Avps data =
        peer("no-features", "a")
            .get(ulr(lab.provision("profile: no-features")))
            .one("Subscription-Data");
    assertThat(
            List.of(
                "Operator-Determined-Barring", "Regional-Subscription-Zone-Code", "UE-Usage-Type"))
        .noneMatch(data::has);
    assertThat(data.texts(APNS + "/Service-Selection")).containsExactly("internet", "ims");
    assertThat(data.has("STN-SR")).isTrue();
  }

  @Test
  void anAgreementAndItsChangesReachAPhoneAbroad() throws Exception {
    lab.admin("a", "PUT", "/v1/apns/corp17", "{}");
    agree(
        "{plmns: ['20801'], maxDownlink: 5000000, deniedRats: [nb-iot], localBreakout: [corp17]}");
    lab.admin("a", "PUT", "/v1/profiles/traveller", "roaming: europe");
    var phone = lab.provision("profile: traveller, extraApns: [corp17]");
    Request attach = ulr(phone);
    Request inFrance = attach.with("Visited-PLMN-Id", hex("02f810"));
    OtpPeer mme = peerOfAnyNetwork("traveller", "b");

    assertThat(mme.ask(attach.with("Visited-PLMN-Id", hex("130014"))).result()).isEqualTo("E5004");
    Request air = Request.air(phone, 1);
    assertThat(mme.ask(air.with("Visited-PLMN-Id", hex("130014"))).result()).isEqualTo("E5004");
    mme.get(air.with("Visited-PLMN-Id", hex("02f810")));
    assertThat(mme.ask(inFrance.with("RAT-Type", 1005)).result()).isEqualTo("E5421");
    Avps data = mme.get(inFrance).one("Subscription-Data");
    assertThat(data.number("AMBR/Max-Requested-Bandwidth-DL")).isEqualTo(5_000_000);
    assertThat(data.numbers(APNS + "/AMBR/Max-Requested-Bandwidth-DL"))
        .containsExactly(5_000_000L, 5_000_000L);
    assertThat(data.all(APNS))
        .map(apn -> apn.has("VPLMN-Dynamic-Address-Allowed"))
        .containsExactly(false, true);

    agree("{plmns: ['20801'], apns: [corp17]}");
    assertThat(mme.await("DSR").numbers("Context-Identifier")).containsExactly(1L);
    assertThat(mme.await("IDR").texts("Subscription-Data/" + APNS + "/Service-Selection"))
        .containsExactly("corp17");

    agree("{plmns: ['21407']}");
    assertThat(mme.await("CLR").number("Cancellation-Type")).isEqualTo(2);
    assertThat(mme.ask(inFrance).result()).isEqualTo("E5004");
  }

  private static void agree(String partner) throws IOException {
    lab.admin("c", "PUT", "/v1/roaming/europe", "{default: deny, partners: [" + partner + "]}");
  }
}
