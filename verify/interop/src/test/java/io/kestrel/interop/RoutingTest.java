package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.Program.OPENSSL;
import static io.kestrel.interop.rig.Request.air;
import static io.kestrel.interop.rig.Request.alr;
import static io.kestrel.interop.rig.Request.clr;
import static io.kestrel.interop.rig.Request.srr;
import static io.kestrel.interop.rig.Request.ulr;
import static io.kestrel.interop.rig.TestLab.HSS;
import static io.kestrel.interop.rig.TestLab.REALM;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.interop.rig.Avps;
import io.kestrel.interop.rig.Credentials;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.RawPeer;
import io.kestrel.interop.rig.Request;
import io.kestrel.interop.rig.TestLab;
import io.kestrel.lab.LabShape;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Peers that the agents dial, and routes to another HSS. All is set up by reloading. */
@Needs({ERLANG, OPENSSL})
class RoutingTest extends LabTest {
  private static final Phone UNMOVED = new Phone("001019000000001", "998000000001", "", "");
  private static final int AGENTS = LabShape.SITES.size();
  private static final String DIAL = "{host: %s, address: '127.0.0.1:%d'}";
  private static final String RANGE = "{firstImsi: '001019', lastImsi: '001019', via: [%s]}";

  @BeforeEach
  void removeRoutesLater() {
    closedLater(() -> lab.configure("{dial: [], routes: []}"));
  }

  @Test
  void anImsiRangeAndItsNumbersGoToTheOldHssWhoseRequestsComeBack() throws Exception {
    OtpPeer mme = peer("migrating", "c");
    assertThat(mme.ask(air(UNMOVED, 1)).result()).isEqualTo("E5001");
    int port = lab.sparePort();
    OtpPeer old = closedLater(new OtpPeer("old-hss", REALM)).listen(port);
    configure(DIAL.formatted(old.host(), port), RANGE.formatted(old.host()));
    old.awaitConnections(AGENTS);

    assertThat(answerer(mme, ulr(UNMOVED).with("Destination-Host", HSS))).isEqualTo(old.host());
    Avps relayed = old.awaitRelayed("ULR");
    assertThat(relayed.texts("Route-Record")).containsExactly(mme.host());
    assertThat(relayed.has("Destination-Host")).isFalse();
    assertThat(answerer(mme, srr(UNMOVED))).isEqualTo(old.host());

    Phone ours = lab.provision();
    assertThat(answerer(mme, ulr(ours))).isEqualTo(HSS);
    assertThat(answerer(mme, srr(ours))).isEqualTo(HSS);

    // The old HSS may choose any agent, and the MME is connected to one.
    assertThat(answerer(old, clr(UNMOVED, mme))).isEqualTo(mme.host());
    Avps cancel = mme.await("CLR");
    assertThat(cancel.text("Origin-Host")).isEqualTo(old.host());
    assertThat(cancel.texts("Route-Record")).containsExactly(old.host());
    assertThat(answerer(old, alr(UNMOVED, mme))).isEqualTo(mme.host());
    assertThat(old.ask(clr(ours, mme)).result()).isEqualTo("5003");
    assertThat(mme.history()).containsOnly("CLR", "ALR").doesNotHaveDuplicates();
  }

  @Test
  void aRealmIsRoutedAndAFaultyFileChangesNothing() throws Exception {
    OtpPeer mme = peer("visitors", "b");
    Request foreign = air(Phone.stranger(), 1).with("Destination-Realm", "partner.example");
    assertThat(mme.ask(foreign).result()).isEqualTo("3003");
    int port = lab.sparePort();
    OtpPeer partner = closedLater(new OtpPeer("hss", "partner.example")).listen(port);
    String dial = DIAL.formatted(partner.host(), port);
    configure(dial, "{realm: partner.example, via: [%s]}".formatted(partner.host()));
    partner.awaitConnections(AGENTS);
    assertThat(answerer(mme, foreign)).isEqualTo(partner.host());

    // The first route is sound and the second is not. Neither applies, and the old one stays.
    configure(dial, RANGE.formatted(partner.host()) + ", {realm: other.example, via: []}");
    TestLab.await("the refusal", () -> lab.logged("b", "give a route at least one peer") > 0);
    assertThat(answerer(mme, foreign)).isEqualTo(partner.host());
    assertThat(mme.ask(air(UNMOVED, 1)).result()).isEqualTo("E5001");

    configure(dial, "");
    TestLab.await("the end of the route", () -> mme.askOnce(foreign).result().equals("3003"));
  }

  @Test
  void aLostHssIsDialledAgainAndTheNextInTheRouteServesMeanwhile() throws Exception {
    OtpPeer mme = peer("redialled", "a");
    int port = lab.sparePort();
    int sparePort = lab.sparePort();
    OtpPeer first = closedLater(new OtpPeer("old-hss", REALM)).listen(port);
    OtpPeer spare = closedLater(new OtpPeer("spare-hss", REALM)).listen(sparePort);
    configure(
        DIAL.formatted(first.host(), port) + ", " + DIAL.formatted(spare.host(), sparePort),
        RANGE.formatted(first.host() + ", " + spare.host()));
    first.awaitConnections(AGENTS);
    spare.awaitConnections(AGENTS);
    Request request = air(UNMOVED, 1);
    assertThat(answerer(mme, request)).isEqualTo(first.host());

    first.close();
    assertThat(answerer(mme, request)).isEqualTo(spare.host());
    spare.close();
    assertThat(mme.askOnce(request).result()).isEqualTo("3002");

    OtpPeer back = closedLater(new OtpPeer("old-hss", REALM)).listen(port);
    assertThat(answerer(mme, request)).isEqualTo(back.host());
  }

  @Test
  void aRequestWhoseHssClosesWithoutAnAnswerGoesToTheNext() throws Exception {
    int port = lab.sparePort();
    OtpPeer spare = closedLater(new OtpPeer("spare-hss", REALM)).listen(port);
    configure(
        DIAL.formatted(spare.host(), port),
        RANGE.formatted("old-hss." + REALM + ", " + spare.host()));
    spare.awaitConnections(AGENTS);
    RawPeer first = rawPeer("old-hss", "a");
    OtpPeer mme = peer("resent", "a");

    var answer = CompletableFuture.supplyAsync(() -> mme.askOnce(air(UNMOVED, 1)));
    Message pending = first.read();
    while (pending.commandCode() != Command.AUTHENTICATION_INFORMATION.code()) {
      pending = first.read();
    }
    first.close();
    assertThat(answer.get().result()).isEqualTo("2001");
    assertThat(answer.get().text("Origin-Host")).isEqualTo(spare.host());
  }

  @Test
  void anMmeCanBeDialledOverTls() throws Exception {
    int port = lab.sparePort();
    OtpPeer mme = closedLater(new OtpPeer("dialled-tls", REALM));
    mme.listen(port, Credentials.issue(lab, mme.host()));
    configure("{host: %s, address: '127.0.0.1:%d', tls: true}".formatted(mme.host(), port), "");
    mme.awaitConnections(1); // Only site a's agent has a certificate.

    Phone phone = lab.provision();
    mme.get(ulr(phone));
    peer("after-dialled", "b").get(ulr(phone));
    assertThat(mme.await("CLR").text("User-Name")).isEqualTo(phone.imsi());
  }

  private static void configure(String dial, String routes) throws Exception {
    lab.configure("{dial: [%s], routes: [%s]}".formatted(dial, routes));
  }

  private static String answerer(OtpPeer peer, Request request) throws Exception {
    return peer.get(request).text("Origin-Host");
  }
}
