package io.kestrel.interop;

import static io.kestrel.interop.rig.Request.hex;
import static io.kestrel.interop.rig.Request.pur;
import static io.kestrel.interop.rig.Request.rir;
import static io.kestrel.interop.rig.Request.tbcd;
import static io.kestrel.interop.rig.Request.ulr;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.interop.rig.Avps;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.Program;
import io.kestrel.interop.rig.Request;
import io.kestrel.interop.rig.TestLab;
import java.util.List;
import org.junit.jupiter.api.Test;

/** SLh: a location centre asks for the serving MME. */
@Needs(Program.ERLANG)
class SlhTest extends LabTest {
  @Test
  void thePhonesMmeIsFoundByEitherIdentityEvenWithoutSmsAndUnderABar() throws Exception {
    Phone phone = lab.provision("barred: true");
    OtpPeer gmlc = peer("gmlc-found", "c");
    Request attach = ulr(phone).without("MME-Number-for-MT-SMS").enforcingBars();

    for (OtpPeer mme : List.of(peer("found-1", "a"), peer("found-2", "b"))) {
      mme.get(attach);
      for (Request request : List.of(rir(phone), byNumber(phone))) {
        Avps answer = gmlc.get(request);
        assertThat(answer.text("User-Name")).isEqualTo(phone.imsi());
        assertThat(hex(answer.hex("MSISDN"))).isEqualTo(tbcd(phone.msisdn()));
        assertThat(answer.text("Serving-Node/MME-Name")).isEqualTo(mme.host());
        assertThat(answer.text("Serving-Node/MME-Realm")).isEqualTo(TestLab.REALM);
      }
    }
  }

  @Test
  void aPhoneThatNoMmeHasIsAbsent() throws Exception {
    Phone phone = lab.provision();
    OtpPeer gmlc = peer("gmlc-absent", "a");
    OtpPeer mme = peer("purging", "b");
    assertThat(gmlc.ask(rir(phone)).result()).isEqualTo("E4201");

    mme.get(ulr(phone));
    mme.get(pur(phone));

    assertThat(gmlc.ask(byNumber(phone)).result()).isEqualTo("E4201");
  }

  @Test
  void wrongRequestsAndOtherRolesAreRefused() throws Exception {
    Phone phone = lab.provision();
    OtpPeer gmlc = peer("gmlc-wrong", "a");

    assertThat(gmlc.ask(rir(Phone.stranger())).result()).isEqualTo("E5001");
    assertThat(gmlc.ask(byNumber(Phone.stranger())).result()).isEqualTo("E5001");
    assertThat(gmlc.ask(rir(phone).with("MSISDN", tbcd(lab.provision().msisdn()))).result())
        .isEqualTo("E5001");
    assertThat(gmlc.ask(rir(phone).without("User-Name")).result()).isEqualTo("5005");
    assertThat(gmlc.ask(rir(phone).with("User-Name", "alice")).result()).isEqualTo("5004");
    assertThat(gmlc.ask(ulr(phone)).result()).isEqualTo("5003");
    assertThat(peer("no-gmlc", "a").ask(rir(phone)).result()).isEqualTo("5003");
  }

  private static Request byNumber(Phone phone) {
    return rir(phone).without("User-Name").with("MSISDN", tbcd(phone.msisdn()));
  }
}
