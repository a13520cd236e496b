package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.Request.air;
import static io.kestrel.interop.rig.Request.hex;
import static io.kestrel.interop.rig.Request.nor;
import static io.kestrel.interop.rig.Request.pur;
import static io.kestrel.interop.rig.Request.srr;
import static io.kestrel.interop.rig.Request.tbcd;
import static io.kestrel.interop.rig.Request.ulr;
import static io.kestrel.interop.rig.TestLab.HSS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.interop.rig.Avps;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.Request;
import io.kestrel.lab.LabShape;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Update Location, Cancel Location, Purge, Notify and Reset. */
@Needs(ERLANG)
class RegistrationTest extends LabTest {
  @Test
  void anAttachBringsTheWholeSubscription() throws Exception {
    Phone phone = lab.provision();
    Avps answer = peer("attach", "a").get(ulr(phone));
    assertThat(answer.text("Origin-Host")).isEqualTo(HSS);
    assertThat(answer.number("Auth-Session-State")).isEqualTo(1);
    assertThat(answer.number("ULA-Flags")).isEqualTo(0b11);
    Avps data = answer.one("Subscription-Data");
    assertThat(data.number("Subscriber-Status")).isZero();
    assertThat(hex(data.hex("MSISDN"))).isEqualTo(tbcd(phone.msisdn()));
    assertThat(data.all("Teleservice-List/TS-Code")).map(Avps::hex).containsExactly("21", "22");
    assertThat(data.number("AMBR/Max-Requested-Bandwidth-DL")).isEqualTo(200_000_000);
    Avps apn = data.one("APN-Configuration-Profile/APN-Configuration");
    assertThat(apn.number("Context-Identifier"))
        .isEqualTo(data.number("APN-Configuration-Profile/Context-Identifier"));
    assertThat(apn.text("Service-Selection")).isEqualTo("internet");
    assertThat(apn.number("EPS-Subscribed-QoS-Profile/QoS-Class-Identifier")).isEqualTo(9);
  }

  @Test
  void aMoveCancelsTheOldMmeAlone() throws Exception {
    Phone phone = lab.provision();
    OtpPeer old = peer("move-old", "a");
    OtpPeer next = peer("move-next", "b");
    old.get(ulr(phone));
    next.get(ulr(phone));
    Avps cancel = old.await("CLR");
    assertThat(cancel.text("User-Name")).isEqualTo(phone.imsi());
    assertThat(cancel.number("Cancellation-Type")).isZero();
    assertThat(cancel.number("CLR-Flags")).isEqualTo(1);
    assertThat(next.get(srr(phone)).text("Serving-Node/MME-Name")).isEqualTo(next.host());
    assertThat(next.history()).isEmpty();
  }

  @Test
  void onlyAnSgsnsUpdateIsRefusedForItsFlags() throws Exception {
    Phone phone = lab.provision();
    OtpPeer mme = peer("flags", "a");
    // TS 29.272 7.3.7: Single-Registration, Skip-Subscriber-Data, GPRS data, a combined node.
    for (int bit : List.of(0, 2, 3, 4)) {
      assertThat(mme.get(ulr(phone).with("ULR-Flags", 0b10 | 1 << bit)).has("Subscription-Data"))
          .isTrue();
    }
    Request overS6d = ulr(phone).with("ULR-Flags", 0x20).with("RAT-Type", 1000);
    assertThat(peer("sgsn", "b").ask(overS6d).result()).isEqualTo("5012");
    assertThat(mme.get(srr(phone)).text("Serving-Node/MME-Name")).isEqualTo(mme.host());
  }

  @Test
  void deletionWithdrawsTheSubscriberEverywhere() throws Exception {
    Phone phone = lab.provision();
    OtpPeer mme = peer("withdraw", "a");
    mme.get(ulr(phone));
    lab.admin("c", "DELETE", phone.path(), "");
    assertThat(mme.await("CLR").number("Cancellation-Type")).isEqualTo(2);
    for (String site : LabShape.SITES) {
      OtpPeer other = peer("withdraw-" + site, site);
      for (Request request : List.of(ulr(phone), air(phone, 1), pur(phone), srr(phone))) {
        assertThat(other.ask(request).result()).isEqualTo("E5001");
      }
    }
  }

  @Test
  void onlyTheServingMmeMayPurgeOrNotify() throws Exception {
    Phone phone = lab.provision();
    OtpPeer serving = peer("purge-serving", "a");
    OtpPeer other = peer("purge-other", "b");
    serving.get(ulr(phone));
    assertThat(other.ask(nor(phone, 0)).result()).isEqualTo("E5423");
    assertThat(other.get(pur(phone)).number("PUA-Flags")).isZero();
    serving.get(nor(phone, 0).with("Context-Identifier", 1).with("Service-Selection", "internet"));
    assertThat(serving.get(pur(phone).with("PUR-Flags", 0b10)).number("PUA-Flags"))
        .as("a purge of the SGSN side alone")
        .isZero();
    other.get(srr(phone));

    assertThat(serving.get(pur(phone)).number("PUA-Flags")).isEqualTo(1);
    Avps absent = other.ask(srr(phone));
    assertThat(absent.result()).isEqualTo("E5550");
    assertThat(absent.number("MME-Absent-User-Diagnostic-SM")).as("purged").isEqualTo(4);
  }

  @Test
  void supportedFeaturesAreAnswered() throws Exception {
    List<Map<String, Long>> offered =
        LongStream.of(1, 2)
            .mapToObj(id ->
                Map.of("Vendor-Id", 10415L, "Feature-List-ID", id, "Feature-List", 0xffffffffL))
            .toList();
    Avps answer =
        peer("features", "a").get(ulr(lab.provision()).with("Supported-Features", offered));
    assertThat(answer.numbers("Supported-Features/Feature-List-ID")).containsExactly(1L, 2L);
    // TS 29.272 7.3.10. List 1: barring of all APNs, originated SMS, T-ADS, location, partial
    // purge.
    // List 2: SMS in MME, P-CSCF restoration, removal of the MSISDN,
    // NR and unlicensed spectrum as secondary RAT.
    assertThat(answer.numbers("Supported-Features/Feature-List"))
        .containsExactly(
            0x3ff | 1L << 21 | 3L << 27 | 1L << 29,
            1 | 1L << 16 | 3L << 20 | 1L << 23 | 1L << 27 | 1L << 28);
  }

  @Test
  void resetReachesEachMmeOfASite() throws Exception {
    OtpPeer one = peer("reset-1", "b");
    OtpPeer two = peer("reset-2", "b");
    one.get(ulr(lab.provision()));
    two.get(ulr(lab.provision()));
    JsonNode report = lab.admin("b", "POST", "/v1/reset?gapMillis=50&prefix=00101", "");
    assertThat(report.get("confirmed")).map(JsonNode::textValue).contains(one.host(), two.host());
    for (OtpPeer mme : List.of(one, two)) {
      Avps reset = mme.await("RSR");
      assertThat(reset.text("Origin-Host")).isEqualTo(HSS);
      assertThat(reset.texts("User-Id")).containsExactly("00101");
    }
  }
}
