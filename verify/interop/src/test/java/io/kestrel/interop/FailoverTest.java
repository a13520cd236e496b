package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.Program.FREEDIAMETER;
import static io.kestrel.interop.rig.Program.OPENSSL;
import static io.kestrel.interop.rig.Request.air;
import static io.kestrel.interop.rig.Request.ulr;
import static io.kestrel.interop.rig.TestLab.HSS;
import static io.kestrel.interop.rig.TestLab.REALM;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.RawPeer;
import io.kestrel.interop.rig.Relay;
import io.kestrel.interop.rig.TestLab;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** Requests and peers that must find another way. */
@Needs({ERLANG, FREEDIAMETER, OPENSSL})
class FailoverTest extends LabTest {
  @Test
  void freeDiameterLeavesALoneSiteAndReturnsWithIt() throws Exception {
    closedLater(lab::repair);
    closedLater(() -> lab.allow(""));
    lab.allow(
        "- {host: dra-choosy.%s, roles: [relay, mme], disconnectWhenCutOff: true}"
            .formatted(REALM));
    int port = lab.sparePort();
    OtpPeer mme = closedLater(new OtpPeer("behind-choosy", REALM)).listen(port);
    Relay relay = closedLater(new Relay(lab, "dra-choosy", false, mme, port));
    relay.awaitOpen(HSS);
    mme.awaitConnections(1);
    OtpPeer captive = peer("captive", "a");
    Phone phone = lab.provision();
    mme.get(ulr(phone));

    lab.lab().network().split(List.of(List.of("a"), List.of("b", "c")));
    TestLab.await("our DPR", () -> relay.log().contains("sent a DPR with cause: REBOOTING"));
    TestLab.await(
        "two attempts to return", () -> lab.logged("a", "Refused peer " + relay.host()) >= 2);
    assertThat(mme.askOnce(air(phone, 1)).text("Origin-Host")).isEqualTo(relay.host());
    captive.get(air(phone, 1));

    lab.repair();
    TestLab.await("its return", () -> mme.askOnce(ulr(phone)).result().equals("2001"));
  }

  @Test
  void aRequestThatARoutesPeerTookWithItGoesToTheNext() throws Exception {
    closedLater(() -> lab.configure("routes: []"));
    Phone unmoved = new Phone("001018000000001", "", "", "");
    OtpPeer mme = peer("resent", "b");
    OtpPeer spare = peer("spare-hss", "b");
    lab.configure(
        "routes: [{firstImsi: '001018', lastImsi: '001018', via: [old-hss.%s, %s]}]"
            .formatted(REALM, spare.host()));
    TestLab.await("the route", () -> mme.askOnce(air(unmoved, 1)).result().equals("2001"));

    var answer = new FutureTask<>(() -> mme.askOnce(ulr(unmoved)));
    try (RawPeer first = RawPeer.open("old-hss", lab.port("b"))) {
      Thread.ofPlatform().start(answer);
      for (Message request = first.read(); request.command() != Command.UPDATE_LOCATION; ) {
        request = first.read();
      }
    }
    assertThat(answer.get().result()).isEqualTo("2001");
    assertThat(answer.get().text("Origin-Host")).isEqualTo(spare.host());
  }
}
