package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.Request.hex;
import static io.kestrel.interop.rig.Request.srr;
import static io.kestrel.interop.rig.Request.ulr;
import static io.kestrel.interop.rig.TestLab.REALM;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.interop.rig.Avps;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Phones that must lose their service at once. */
@Needs(ERLANG)
class CutOffTest extends LabTest {
  private static final String WITHDRAWAL = "2";
  private static final String STAY_OFF = "1";
  private static final String ATTACH_AGAIN = "3";

  /** The lab is shared, and another test's Reset leaves every new SIM unlocated. */
  @BeforeEach
  void finishResets() throws Exception {
    lab.admin("b", "DELETE", "/v1/unlocated", "");
  }

  @Test
  void newKeysDetachTheOldSim() throws Exception {
    OtpPeer mme = peer("swap", "a");
    Phone phone = lab.provision();
    mme.get(ulr(phone));
    lab.admin("b", "PATCH", phone.path(), "{k: %1$s, opc: %1$s}".formatted("ab".repeat(16)));
    assertWithdrawn(mme, phone, ATTACH_AGAIN);
  }

  @Test
  void aBanOnRoamingDetachesOnlyRoamers() throws Exception {
    OtpPeer mme = peerOfAnyNetwork("abroad", "a");
    lab.admin("a", "PUT", "/v1/profiles/travel", "{roaming: true, apns: [{name: internet}]}");
    Phone roamer = lab.provision("profile: travel");
    Phone local = lab.provision("profile: travel");
    mme.get(ulr(roamer).with("Visited-PLMN-Id", hex("130014")));
    mme.get(ulr(local));
    lab.admin("a", "PUT", "/v1/profiles/travel", "{roaming: false, apns: [{name: internet}]}");
    assertWithdrawn(mme, roamer, ATTACH_AGAIN);
    mme.await("IDR", idr -> idr.text("User-Name").equals(local.imsi()));
    assertThat(lab.admin("c", "GET", local.path(), "").at("/state/mme").asText())
        .isEqualTo(mme.host());
  }

  @Test
  void theOperatorCancelsOneSubscriber() throws Exception {
    OtpPeer mme = peer("cancelled", "a");
    Phone phone = lab.provision();
    assertThat(cancel(phone)).isEmpty();
    mme.get(ulr(phone));
    assertThat(cancel(phone)).containsExactly(mme.host());
    assertWithdrawn(mme, phone, ATTACH_AGAIN);
    assertThat(mme.ask(srr(phone)).result()).isEqualTo("E5550");
    mme.get(ulr(phone));
  }

  @Test
  void aSubscriberThatWasLostTrackOfIsCancelledWhereverItMayBe() throws Exception {
    List<OtpPeer> mmes = List.of(peer("lost-1", "a"), peer("lost-2", "c"));
    Phone deleted = lab.provision();
    Phone barred = lab.provision();
    Phone found = lab.provision();
    Phone unused = lab.provision();
    for (OtpPeer mme : mmes) {
      lab.admin(
          "b",
          "POST",
          "/v1/unlocated",
          "mmes: [{host: %s, realm: %s}]".formatted(mme.host(), REALM));
    }
    mmes.getFirst().get(ulr(found));
    lab.admin("b", "DELETE", deleted.path(), "");
    lab.admin("b", "PATCH", barred.path(), "barred: true");
    for (OtpPeer mme : mmes) {
      assertWithdrawn(mme, deleted, STAY_OFF);
      assertWithdrawn(mme, barred, STAY_OFF);
    }
    assertThat(cancel(found)).containsExactly(mmes.getFirst().host());
    assertThat(cancel(lab.provision())).as("one that is added again later").hasSize(mmes.size());
    lab.admin("b", "DELETE", "/v1/unlocated", "");
    assertThat(cancel(unused)).isEmpty();
  }

  private List<String> cancel(Phone phone) throws Exception {
    return lab.admin("b", "POST", phone.path() + "/cancel", "").findValuesAsText("host");
  }

  private static void assertWithdrawn(OtpPeer mme, Phone phone, String flags) throws Exception {
    Avps clr = mme.await("CLR", each -> each.text("User-Name").equals(phone.imsi()));
    assertThat(clr.number("Cancellation-Type")).hasToString(WITHDRAWAL);
    assertThat(clr.number("CLR-Flags")).hasToString(flags);
  }
}
