package io.kestrel.interop.sctp;

import static io.kestrel.interop.rig.Request.air;
import static io.kestrel.interop.rig.Request.srr;
import static io.kestrel.interop.rig.Request.ulr;
import static io.kestrel.interop.rig.TestLab.HSS;
import static io.kestrel.interop.rig.TestLab.REALM;
import static io.kestrel.interop.rig.TestLab.SCTP_HOSTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.interop.rig.Guest;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.Relay;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Erlang/OTP and freeDiameter over SCTP, against a lab in the guest. */
class PeerChecks extends LabTest {
  private static final List<String> MME_HOSTS = List.of("127.0.0.4", "127.0.0.5");

  @Test
  void anMmeLearnsBothAddressesAndOutlivesTheOneThatItDialled() throws Exception {
    OtpPeer mme = closedLater(new OtpPeer("homed", REALM));
    assertThat(mme.connectSctp(SCTP_HOSTS.getFirst(), lab.port("a"), MME_HOSTS))
        .isEqualTo(SCTP_HOSTS);
    attachAndLeave(mme);
    try (var _ = Guest.cut(SCTP_HOSTS.getFirst());
        var _ = Guest.cut(MME_HOSTS.getFirst())) {
      attachAndLeave(mme);
    }
    assertThat(lab.logged("a", mme.host() + " is up")).isOne();
    assertThat(lab.logged("a", mme.host() + " is down")).isZero();
  }

  @Test
  void anMmeIsDialledAtItsSecondAddressWhileTheFirstIsDead() throws Exception {
    int port = lab.sparePort();
    OtpPeer mme = closedLater(new OtpPeer("dialled", REALM)).listenSctp(port, MME_HOSTS);
    try (var _ = Guest.cut(MME_HOSTS.getFirst())) {
      lab.configure(
          "dial: [{host: %s, address: ['%s:%d', '%s:%d'], sctp: true}]"
              .formatted(mme.host(), MME_HOSTS.getFirst(), port, MME_HOSTS.getLast(), port));
      mme.awaitConnections(3);
      attachAndLeave(mme);
    } finally {
      lab.configure("dial: []");
    }
  }

  @Test
  void freeDiameterRelaysBothWays() throws Exception {
    int port = lab.sparePort();
    OtpPeer mme = closedLater(new OtpPeer("behind", REALM)).listen(port);
    Relay relay = closedLater(Relay.overSctp(lab, "dra", mme, port));
    relay.awaitOpen(HSS);
    relay.awaitOpen(mme.host());
    mme.awaitConnections(1);
    assertThat(relay.log()).contains("Connected to '" + HSS + "' (SCTP");
    attachAndLeave(mme);
  }

  private void attachAndLeave(OtpPeer mme) throws Exception {
    Phone phone = lab.provision();
    assertThat(
            mme.get(air(phone, 5).with("Destination-Host", HSS))
                .all("Authentication-Info/E-UTRAN-Vector"))
        .hasSize(5);
    assertThat(mme.get(ulr(phone).with("Destination-Host", HSS)).has("Subscription-Data")).isTrue();
    OtpPeer next = peer("after-" + phone.imsi(), "b");
    assertThat(next.get(srr(phone)).text("Serving-Node/MME-Name")).isEqualTo(mme.host());
    next.get(ulr(phone));
    mme.await("CLR", cancel -> cancel.text("User-Name").equals(phone.imsi()));
  }
}
