package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.Request.air;
import static io.kestrel.interop.rig.Request.hex;
import static io.kestrel.interop.rig.Request.srr;
import static io.kestrel.interop.rig.Request.ulr;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.interop.rig.Avps;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.Request;
import io.kestrel.lab.LabShape;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a profile allows, how it is encoded, and how changes reach the MME. */
@Needs(ERLANG)
class SubscriptionTest extends LabTest {
  private static final String APNS = "Subscription-Data/APN-Configuration-Profile/";
  private static final String STATUS = "Subscription-Data/Subscriber-Status";

  @Test
  void severalApnsComeWithTheirQosAndStaticAddresses() throws Exception {
    putProfile(
        "several",
        """
        apns:
        - {name: internet}
        - {name: ims, pdnType: ipv6, qci: 5, priorityLevel: 2, mayPreempt: true, preemptable: false}
        - {name: meters, pdnType: ipv4}
        """);
    Phone phone =
        lab.provision("profile: several, staticAddresses: {ims: '2001:db8::7', meters: 10.0.0.7}");
    Avps answer = peer("apns", "b").get(ulr(phone));
    List<Avps> apns = answer.all(APNS + "APN-Configuration");
    assertThat(apns)
        .map(apn -> apn.text("Service-Selection"))
        .containsExactly("internet", "ims", "meters");
    assertThat(answer.numbers(APNS + "APN-Configuration/Context-Identifier"))
        .doesNotHaveDuplicates()
        .doesNotContain(0L)
        .startsWith(answer.number(APNS + "Context-Identifier"));
    assertThat(apns).map(apn -> apn.number("PDN-Type")).containsExactly(2L, 1L, 0L);
    assertThat(apns)
        .map(apn -> apn.texts("Served-Party-IP-Address"))
        .containsExactly(List.of(), List.of("2001:db8::7"), List.of("10.0.0.7"));
    Avps priority = apns.get(1).one("EPS-Subscribed-QoS-Profile/Allocation-Retention-Priority");
    assertThat(priority.number("Priority-Level")).isEqualTo(2);
    assertThat(priority.number("Pre-emption-Capability")).as("enabled").isZero();
    assertThat(priority.number("Pre-emption-Vulnerability")).as("disabled").isEqualTo(1);
  }

  @Test
  void bitRatesMayExceedThirtyTwoBits() throws Exception {
    putProfile("fast", "{uplinkBitsPerSecond: 3000000000, downlinkBitsPerSecond: 10000000000}");
    Request attach = ulr(lab.provision("profile: fast"));
    OtpPeer mme = peer("fast", "c");
    assertThat(mme.get(attach).has("Subscription-Data/AMBR/Extended-Max-Requested-BW-DL"))
        .isFalse();
    Avps ambr = mme.get(attach.withLaterFeatures()).one("Subscription-Data/AMBR");
    assertThat(ambr.number("Max-Requested-Bandwidth-UL")).isEqualTo(3_000_000_000L);
    assertThat(ambr.has("Extended-Max-Requested-BW-UL")).isFalse();
    assertThat(ambr.number("Max-Requested-Bandwidth-DL")).isEqualTo(0xffffffffL);
    assertThat(ambr.number("Extended-Max-Requested-BW-DL")).isEqualTo(10_000_000);
  }

  @Test
  void roamingAndRadioTypesCanBeRestricted() throws Exception {
    putProfile("homebound", "{roaming: false, accessRestrictions: 64}");
    Request attach = ulr(lab.provision("profile: homebound"));
    OtpPeer mme = peerOfAnyNetwork("restricted", "a");
    assertThat(mme.ask(attach.with("RAT-Type", 1005)).result()).as("NB-IoT").isEqualTo("E5421");
    assertThat(mme.ask(attach.with("Visited-PLMN-Id", hex("130014"))).result()).isEqualTo("E5004");
    assertThat(mme.get(attach).number("Subscription-Data/Access-Restriction-Data")).isEqualTo(64);
    mme.get(ulr(lab.provision()).with("Visited-PLMN-Id", hex("130014")));
  }

  @Test
  void losingEveryApnEndsTheEpsSubscription() throws Exception {
    putProfile("emptied", "{}");
    Phone phone = lab.provision("profile: emptied");
    OtpPeer mme = peer("emptied", "a");
    mme.get(ulr(phone));
    putProfile("emptied", "apns: []");
    assertThat(mme.await("CLR").number("Cancellation-Type")).isEqualTo(2);
    assertThat(mme.ask(ulr(phone)).result()).isEqualTo("E5420");
    assertThat(mme.ask(air(phone, 1)).result()).isEqualTo("E5420");
  }

  @Test
  void aBarAndItsLiftingReachTheMme() throws Exception {
    Phone phone = lab.provision();
    OtpPeer mme = peer("barred", "a");
    mme.get(ulr(phone).enforcingBars());
    lab.admin("b", "PATCH", phone.path(), "barred: true");
    Avps bar = mme.await("IDR");
    assertThat(bar.text("User-Name")).isEqualTo(phone.imsi());
    assertThat(bar.number(STATUS)).isEqualTo(1);
    assertThat(bar.number("Subscription-Data/Operator-Determined-Barring")).isEqualTo(1);
    assertThat(mme.ask(srr(phone)).result()).isEqualTo("E5557");
    assertThat(mme.get(ulr(phone).enforcingBars()).number(STATUS)).isEqualTo(1);

    lab.admin("c", "PATCH", phone.path(), "barred: false");
    Avps lifted = mme.await("IDR", request -> request.number(STATUS) == 0);
    assertThat(lifted.has("Subscription-Data/Operator-Determined-Barring")).isFalse();
    mme.get(srr(phone));
    assertThat(mme.history()).doesNotContain("CLR");
  }

  @Test
  void anMmeThatIgnoresBarsIsRefusedAndNotRegistered() throws Exception {
    Phone phone = lab.provision("barred: true");
    OtpPeer enforcing = peer("enforcing", "a");
    enforcing.get(ulr(phone).enforcingBars());
    Avps refusal = peer("lax", "b").ask(ulr(phone));
    assertThat(refusal.result()).isEqualTo("E5004");
    assertThat(refusal.number("Error-Diagnostic")).as("ODB_ALL_APN").isEqualTo(2);

    lab.admin("c", "PATCH", phone.path(), "barred: false");
    assertThat(enforcing.get(srr(phone)).text("Serving-Node/MME-Name")).isEqualTo(enforcing.host());
    assertThat(enforcing.history()).doesNotContain("CLR");
  }

  @Test
  void anMmeThatIgnoresBarsLosesASubscriberWhoIsBarred() throws Exception {
    Phone phone = lab.provision();
    OtpPeer mme = peer("ignoring", "a");
    mme.get(ulr(phone));
    lab.admin("b", "PATCH", phone.path(), "barred: true");
    assertThat(mme.await("CLR").number("Cancellation-Type")).isEqualTo(2);
    assertThat(mme.ask(ulr(phone)).result()).isEqualTo("E5004");

    lab.admin("c", "PATCH", phone.path(), "barred: false");
    assertThat(mme.ask(srr(phone)).result()).isEqualTo("E5550");
    assertThat(mme.get(ulr(phone)).number(STATUS)).isZero();
    mme.get(srr(phone));
  }

  @Test
  void aChangeToASharedProfileReachesEveryAttachedSubscriber() throws Exception {
    putProfile("shared", "{}");
    Map<Phone, OtpPeer> attached = new HashMap<>();
    for (String site : LabShape.SITES) {
      OtpPeer mme = peer("shared-" + site, site);
      for (int i = 0; i < 4; i++) {
        Phone phone = lab.provision("profile: shared");
        mme.get(ulr(phone));
        attached.put(phone, mme);
      }
    }
    putProfile("shared", "downlinkBitsPerSecond: 5000000");
    for (Phone phone : attached.keySet()) {
      Avps update =
          attached.get(phone).await("IDR", idr -> idr.text("User-Name").equals(phone.imsi()));
      assertThat(update.number("Subscription-Data/AMBR/Max-Requested-Bandwidth-DL"))
          .isEqualTo(5_000_000);
    }
  }

  @Test
  void theDefaultApnIsReplacedBeforeItIsDeleted() throws Exception {
    putProfile("shrinking", "apns: [{name: old, contextId: 1}, {name: kept, contextId: 2}]");
    OtpPeer mme = peer("shrinking", "b");
    mme.get(ulr(lab.provision("profile: shrinking")));
    putProfile("shrinking", "apns: [{name: kept}]");
    Avps deletion = mme.await("DSR");
    assertThat(deletion.number("DSR-Flags")).isEqualTo(1 << 3);
    assertThat(deletion.numbers("Context-Identifier")).containsExactly(1L);
    assertThat(mme.history()).startsWith("IDR", "DSR");
    Avps update = mme.await("IDR");
    assertThat(update.number(APNS + "Context-Identifier")).isEqualTo(2);
    assertThat(update.number(APNS + "All-APN-Configurations-Included-Indicator")).isZero();
  }

  @Test
  void whatAnIdrCannotTakeBackIsDeleted() throws Exception {
    putProfile("no-sms", "sms: false");
    putProfile("no-timer", "{sms: false, periodicUpdateSeconds: 0}");
    Phone phone = lab.provision();
    OtpPeer mme = peer("deleted", "c");
    mme.get(ulr(phone).withLaterFeatures());

    lab.admin("a", "PATCH", phone.path(), "profile: no-sms");
    Avps sms = mme.await("DSR");
    assertThat(mme.await("IDR").number("IDR-Flags")).isEqualTo(1 << 6);
    assertThat(sms.number("DSR-Flags")).isEqualTo(1 << 13);
    assertThat(sms.all("TS-Code")).map(Avps::hex).containsExactly("21", "22");
    assertThat(mme.ask(srr(phone)).result()).isEqualTo("E5556");

    lab.admin("a", "PATCH", phone.path(), "profile: no-timer");
    mme.await("DSR", request -> (request.number("DSR-Flags") & 1 << 14) != 0);
    lab.admin("a", "PATCH", phone.path(), "msisdn: ''");
    mme.await("DSR", request -> (request.number("DSR-Flags") & 1 << 23) != 0);
  }

  private static void putProfile(String name, String body) throws IOException {
    lab.admin("a", "PUT", "/v1/profiles/" + name, body);
  }
}
