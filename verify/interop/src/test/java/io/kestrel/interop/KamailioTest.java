package io.kestrel.interop;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.interop.rig.Kamailio;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.Program;
import io.kestrel.interop.rig.SipPhone;
import io.kestrel.interop.rig.TestLab;
import io.kestrel.lab.LabShape;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Debian's Kamailio is the I-CSCF, at site b, and two S-CSCFs, at sites a and c. */
@Needs({Program.KAMAILIO, Program.OSMO_AUC_GEN})
class KamailioTest extends LabTest {
  private static final int HOUR = 3600;
  private static final long FAR_AHEAD = 1L << 32;

  private Phone subscriber;
  private SipPhone phone;
  private Kamailio first;
  private Kamailio second;
  private Kamailio icscf;

  @BeforeEach
  void startTheIms() throws Exception {
    lab.admin(
        "a",
        "PUT",
        "/v1/ims/kamailio",
        """
        domain: %s
        mandatoryCapabilities: [1]
        offlineCharging: ['aaa://cdf.example.org']
        filterCriteria:
          - <InitialFilterCriteria><Priority>1</Priority>
            <TriggerPoint><ConditionTypeCNF>0</ConditionTypeCNF>
            <SPT><Group>0</Group><Method>INVITE</Method></SPT></TriggerPoint>
            <ApplicationServer><ServerName>sip:tas.example.org</ServerName></ApplicationServer>
            </InitialFilterCriteria>
        """
            .formatted(LabShape.IMS_DOMAIN));
    lab.admin("a", "PUT", "/v1/profiles/kamailio", "{ims: kamailio, apns: [{name: ims}]}");
    subscriber = lab.provision("profile: kamailio");
    phone = closedLater(new SipPhone(subscriber, FAR_AHEAD));
    String own = subscriber.imsi().substring(11);
    first = closedLater(Kamailio.scscf("first" + own, lab.port("a")));
    second = closedLater(Kamailio.scscf("second" + own, lab.port("c")));
    icscf = closedLater(Kamailio.icscf("icscf" + own, lab.port("b"), first, second));
    for (Kamailio each : List.of(first, second, icscf)) {
      TestLab.await("Kamailio's Cx connection", () -> phone.seesCxAt(each));
    }
  }

  @Test
  void aPhoneResynchronisesIsCalledChangesItsScscfAndLeaves() throws Exception {
    registerAt(first);
    assertThat(phone.resynchronisations()).isEqualTo(1);

    registerAt(second);
    TestLab.await("the RTR", () -> !phone.isRegisteredAt(first));
    assertThat(phone.resynchronisations()).isEqualTo(1);

    assertThat(phone.register(icscf, 0, true)).isEqualTo(200);
    assertThat(phone.call(icscf)).as("served as unregistered").isEqualTo(480);
  }

  @Test
  void allThatGoesOnThroughTheLossOfASite() throws Exception {
    registerAt(first);
    closedLater(lab::repair);
    lab.lab().processes().kill(lab.named("a"));

    assertRungBy(first);
    phone = closedLater(new SipPhone(subscriber, 2 * FAR_AHEAD));
    registerAt(second);
    assertThat(phone.resynchronisations()).isEqualTo(1);

    assertThat(phone.isRegisteredAt(first)).as("while its site is dead").isTrue();
    lab.repair();
    TestLab.await("the RTR that was owed", () -> !phone.isRegisteredAt(first));
    assertRungBy(second);
  }

  @Test
  void aBarEndsTheRegistration() throws Exception {
    registerAt(first);

    lab.admin("c", "PATCH", subscriber.path(), "barred: true");

    TestLab.await("the RTR", () -> !phone.isRegisteredAt(first));
    assertThat(phone.register(icscf, HOUR, false)).isEqualTo(403);
  }

  private void registerAt(Kamailio scscf) throws Exception {
    assertThat(phone.register(icscf, HOUR, scscf.equals(second))).isEqualTo(200);
    assertThat(phone.isRegisteredAt(scscf)).isTrue();
    assertRungBy(scscf);
  }

  private void assertRungBy(Kamailio scscf) throws Exception {
    assertThat(phone.call(icscf)).isEqualTo(SipPhone.BUSY_HERE);
    assertThat(phone.lastCallFrom()).isEqualTo(scscf.port());
  }
}
