package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.Request.ABSENT;
import static io.kestrel.interop.rig.Request.DELIVERED;
import static io.kestrel.interop.rig.Request.MEMORY_FULL;
import static io.kestrel.interop.rig.Request.MME_NUMBER;
import static io.kestrel.interop.rig.Request.hex;
import static io.kestrel.interop.rig.Request.nor;
import static io.kestrel.interop.rig.Request.pur;
import static io.kestrel.interop.rig.Request.rdr;
import static io.kestrel.interop.rig.Request.srr;
import static io.kestrel.interop.rig.Request.tbcd;
import static io.kestrel.interop.rig.Request.ulr;
import static io.kestrel.interop.rig.TestLab.REALM;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.interop.rig.Avps;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.Request;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** S6c: routing, message-waiting data and alerts. */
@Needs(ERLANG)
class SmsTest extends LabTest {
  private static final int NOT_STORED = 1;
  private static final int MNRF = 1 << 1;
  private static final int MCEF = 1 << 2;
  private static final int READY_FOR_SM = 1 << 6;

  @Test
  void aTextIsRoutedByMsisdnOrImsi() throws Exception {
    Phone phone = lab.provision();
    OtpPeer mme = peer("route-mme", "a");
    OtpPeer centre = peer("route-centre", "c");
    mme.get(ulr(phone));
    Request byImsi = srr(phone).without("MSISDN").with("User-Name", phone.imsi());
    for (Request request : List.of(srr(phone), byImsi)) {
      Avps answer = centre.get(request);
      assertThat(answer.text("User-Name")).isEqualTo(phone.imsi());
      assertThat(answer.text("Serving-Node/MME-Name")).isEqualTo(mme.host());
      assertThat(answer.text("Serving-Node/MME-Realm")).isEqualTo(REALM);
      assertThat(hex(answer.hex("Serving-Node/MME-Number-for-MT-SMS"))).isEqualTo(tbcd(MME_NUMBER));
    }
    assertThat(centre.get(srr(phone).with("SM-Delivery-Not-Intended", 0)).has("Serving-Node"))
        .isFalse();
    assertThat(centre.ask(srr(Phone.stranger())).result()).isEqualTo("E5001");
    assertThat(centre.ask(rdr(Phone.stranger(), ABSENT)).result()).isEqualTo("E5001");
  }

  @ParameterizedTest
  @CsvSource({"15550100123, 5155100021f3", "447700900123, 447700091032"})
  void numbersAreBareTbcd(String msisdn, String octets) throws Exception {
    Phone phone = lab.provision("msisdn: '" + msisdn + "'");
    OtpPeer peer = peer("tbcd-" + msisdn, "b");
    assertThat(peer.get(ulr(phone)).hex("Subscription-Data/MSISDN")).isEqualTo(octets);
    assertThat(peer.get(srr(phone).with("MSISDN", hex(octets))).text("User-Name"))
        .isEqualTo(phone.imsi());
  }

  @Test
  void anMmeWithoutSmsIsNoTarget() throws Exception {
    Phone phone = lab.provision();
    OtpPeer peer = peer("no-sms", "a");
    Request plain = ulr(phone).without("MME-Number-for-MT-SMS").without("SMS-Register-Request");
    assertThat(peer.get(plain).number("ULA-Flags")).isEqualTo(1);
    Request notPreferred = ulr(phone).with("SMS-Register-Request", 1);
    assertThat(peer.get(notPreferred).number("ULA-Flags")).isEqualTo(1);
    assertThat(peer.ask(srr(phone)).result()).isEqualTo("E5550");
    Request indifferent = ulr(phone).with("SMS-Register-Request", 2);
    assertThat(peer.get(indifferent).number("ULA-Flags")).isEqualTo(1);
    assertThat(peer.get(indifferent.with("ULR-Flags", 0xa2)).number("ULA-Flags")).isEqualTo(3);
    assertThat(peer.get(plain).number("ULA-Flags")).as("no change").isEqualTo(3);
    peer.get(srr(phone));
    peer.get(nor(phone, 1 << 9));
    assertThat(peer.ask(srr(phone)).result()).isEqualTo("E5550");
  }

  @Test
  void waitingCentresAreAlertedWhenThePhoneAttachesAtAnotherSite() throws Exception {
    Phone phone = lab.provision();
    OtpPeer hasty = peer("waiting-hasty", "a");
    Request singleAttempt = srr(phone).with("SC-Address", tbcd("99903")).with("SRR-Flags", 1 << 2);
    assertThat(hasty.ask(singleAttempt).number("MWD-Status")).isEqualTo(NOT_STORED);
    Map<String, OtpPeer> centres =
        Map.of("99901", peer("waiting-1", "a"), "99902", peer("waiting-2", "b"));
    for (String address : centres.keySet()) {
      Avps answer = centres.get(address).ask(srr(phone).with("SC-Address", tbcd(address)));
      assertThat(answer.result()).isEqualTo("E5550");
      assertThat(answer.number("MWD-Status")).isEqualTo(MNRF);
    }

    peer("waiting-mme", "c").get(ulr(phone));
    for (String address : centres.keySet()) {
      Avps alert = centres.get(address).await("ALR");
      assertThat(hex(alert.hex("SC-Address"))).isEqualTo(tbcd(address));
      assertThat(hex(alert.hex("User-Identifier/MSISDN"))).isEqualTo(tbcd(phone.msisdn()));
    }
    hasty.get(srr(phone));
    assertThat(hasty.history()).isEmpty();
  }

  @Test
  void aReportOfAbsenceHoldsBackAllButPriorityTextsUntilThePhoneIsReady() throws Exception {
    Phone phone = lab.provision();
    OtpPeer mme = peer("absent-mme", "b");
    OtpPeer centre = peer("absent-centre", "a");
    mme.get(ulr(phone));
    Thread.sleep(75_000); // An earlier report may be of a text from before the attach.
    centre.get(rdr(phone, ABSENT));
    Avps absent = centre.ask(srr(phone));
    assertThat(absent.result()).isEqualTo("E5550");
    assertThat(absent.has("MME-Absent-User-Diagnostic-SM")).isFalse();
    assertThat(centre.get(srr(phone).with("SRR-Flags", 1 << 1)).number("MWD-Status"))
        .isEqualTo(MNRF);
    mme.get(nor(phone, 0).with("Alert-Reason", 0));
    centre.await("ALR");
    centre.get(srr(phone));
  }

  @Test
  void aReportOfAbsenceJustAfterAnAttachHasItsCentreTryAgain() throws Exception {
    Phone phone = lab.provision();
    OtpPeer mme = peer("doubt-mme", "b");
    OtpPeer centre = peer("doubt-centre", "a");
    mme.get(ulr(phone));
    centre.get(rdr(phone, ABSENT));
    centre.await("ALR");
    assertThat(centre.get(srr(phone)).text("Serving-Node/MME-Name")).isEqualTo(mme.host());
  }

  @Test
  void aFullMemoryIsAlertedOnlyOnceThereIsRoom() throws Exception {
    Phone phone = lab.provision();
    OtpPeer mme = peer("memory-mme", "c");
    OtpPeer centre = peer("memory-centre", "b");
    mme.get(ulr(phone));
    centre.get(rdr(phone, MEMORY_FULL));
    // A full memory alone does not stop an attempt.
    centre.get(srr(phone));
    mme.get(pur(phone));
    assertThat(centre.ask(srr(phone)).number("MWD-Status") & MCEF).isEqualTo(MCEF);
    mme.get(ulr(phone));
    centre.get(srr(phone));
    assertThat(centre.history()).isEmpty();
    mme.get(nor(phone, READY_FOR_SM).with("Alert-Reason", 1));
    centre.await("ALR");
  }

  @Test
  void aDeliveryAlertsEveryWaitingCentre() throws Exception {
    Phone phone = lab.provision();
    peer("delivered-mme", "a").get(ulr(phone));
    OtpPeer lucky = peer("delivered-lucky", "b");
    OtpPeer other = peer("delivered-other", "c");
    lucky.get(rdr(phone, ABSENT));
    other.get(rdr(phone, ABSENT).with("SC-Address", tbcd("99904")));
    lucky.get(rdr(phone, DELIVERED));
    other.await("ALR");
    lucky.await("ALR");
    assertThat(lucky.get(srr(phone)).number("MWD-Status")).isEqualTo(NOT_STORED);
  }

  @Test
  void aFullWaitingListSaysSo() throws Exception {
    Phone phone = lab.provision();
    OtpPeer centre = peer("list", "a");
    for (int i = 0; i < 4; i++) {
      centre.get(rdr(phone, ABSENT).with("SC-Address", tbcd("9991" + i)));
    }
    assertThat(centre.ask(rdr(phone, ABSENT)).result()).isEqualTo("E5558");
    assertThat(centre.ask(srr(phone)).number("MWD-Status")).isEqualTo(NOT_STORED | MNRF);
  }
}
