package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static io.kestrel.agent.Rig.MS;
import static io.kestrel.agent.TestPeer.at;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.DialledPeer;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ToNode;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RoutingTest {
  private static final String OLD_HSS = "old.epc.example";
  private static final String OLD_IMSI = "001019000000001";
  private static final List<PeerRule> RULES =
      List.of(
          PeerRule.of(OLD_HSS, Role.HSS),
          PeerRule.of("smsc.epc.example", Role.SMS_CENTRE),
          PeerRule.of("dra.epc.example", Role.RELAY, Role.MME, Role.SMS_CENTRE),
          new Entry("*.secure.example", Role.MME).requireTls(true).rule(),
          PeerRule.of("*.epc.example", Role.MME));
  private static final AgentSettings SETTINGS =
      Rig.settings(
          RULES,
          List.of(new DialledPeer(OLD_HSS, List.of("127.0.0.1"), 3868, DialledPeer.Transport.TCP)),
          List.of(
              Route.toHss("", "001019", "001019", List.of(OLD_HSS)),
              Route.toHss("partner.example", "", "", List.of(OLD_HSS))));

  private final Rig rig = new Rig(SETTINGS);
  private final TestPeer mme = rig.open("mme1");

  @Test
  void anSmsCentreGetsNoVectorsEvenThroughARelay() {
    TestPeer smsc = rig.open("smsc");
    TestPeer relay = rig.open("dra");
    relay.originHost = smsc.host;
    for (TestPeer peer : List.of(smsc, relay)) {
      peer.write(peer.air(IMSI));
      assertThat(peer.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);
    }
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void aHostThatMustUseTlsIsServedOnlyThroughARelayThatDoes() {
    TestPeer plain = rig.open("dra");
    plain.originHost = "mme.secure.example";
    plain.write(plain.air(IMSI));
    assertThat(rig.calls).isEmpty();
    assertThat(plain.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);

    TestPeer secure = rig.accept("dra");
    secure.certified = List.of(secure.host);
    secure.write(secure.cer().putApplication(Application.S6A));
    secure.originHost = plain.originHost;
    secure.write(secure.air(IMSI));
    assertThat(rig.calls).hasSize(1);
  }

  @Test
  void anSmsCentreGetsNoCancelsEither() {
    TestPeer smsc = rig.open("smsc");
    rig.deliver(1, smsc, 400 * MS, new Notice.Cancel(false));
    assertThat(smsc.inbox).isEmpty();
  }

  @Test
  void onlyARelayMaySpeakForOthersAndTheNodesLearnOfEach() {
    TestPeer relay = rig.open("dra");
    mme.originHost = "mme.visited.example";
    relay.originHost = "mme.visited.example";
    mme.write(mme.ulr(IMSI));
    assertThat(mme.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);
    relay.write(relay.ulr(IMSI));
    long connection = ((Request.UpdateLocation) rig.reply(Rig.registered())).connection();
    assertThat(rig.told.getLast())
        .isEqualTo(new ToNode.Reaches(connection, Hashes.hostKey(relay.originHost)));
  }

  @Test
  void theHostsThatARelayAnnouncesAreBounded() {
    TestPeer relay = rig.open("dra");
    for (int i = 0; i < 3000; i++) {
      relay.originHost = "mme" + i + ".visited.example";
      relay.write(relay.air(IMSI));
      rig.reply(Refusal.USER_UNKNOWN.answer());
      rig.advance(1);
    }
    assertThat(relay.inbox).hasSize(3000);
    assertThat(rig.told(ToNode.Reaches.class))
        .hasSizeLessThan(1100)
        .extracting(ToNode.Reaches::hostKey)
        .contains(ToNode.Reaches.ANY_HOST);
  }

  @Test
  void tlsMustCertifyThePeersName() {
    Map.of(
            List.<String>of(),
            3010,
            List.of("other.secure.example"),
            3010,
            List.of("MME.secure.example"),
            2001)
        .forEach((names, code) -> {
          TestPeer peer = rig.accept("mme.secure.example");
          peer.certified = names;
          peer.write(peer.cer().putApplication(Application.S6A));
          assertThat(peer.result().code()).isEqualTo(code);
        });
  }

  @Test
  void aCertificateWithoutADnsNamePassesForNoHost() {
    TestPeer peer = rig.accept("smsc");
    peer.tls = true;
    peer.write(peer.cer().putApplication(Application.S6C));
    assertThat(peer.result().code()).isEqualTo(3010);
  }

  @Test
  void aPeerThatLeavesTheAllowListIsClosed() {
    rig.agent.reconfigure(Rig.settings(RULES.subList(0, 2), List.of(), List.of()));
    assertThat(mme.closed).isTrue();
  }

  @Test
  void aLoopIsDetected() {
    mme.write(mme.air(IMSI).putText(Avp.ROUTE_RECORD, "agent1.epc.example"));
    assertThat(mme.result()).isEqualTo(Result.LOOP_DETECTED);
  }

  @Test
  void aNumberThatIsNotOursGoesToTheOtherHss() {
    rig.agent.join(
        new Switchboard(List.of(new Switchboard.Line(rig.agent, Runnable::run))), (_, _, _) -> {});
    TestPeer old = rig.open(OLD_HSS);
    TestPeer smsc = rig.open("smsc");
    smsc.write(smsc.request(Command.SEND_ROUTING_INFO_FOR_SM).putTbcd(Avp.MSISDN, "4477009"));
    rig.reply(new Answer.Claim(Digits.NONE, 0));
    rig.reply(new Answer.Claim(Digits.NONE, 0));

    assertThat(smsc.inbox).isEmpty();
    Message srr = old.read();
    assertThat(at(srr, Avp.MSISDN).tbcd()).isEqualTo("4477009");
    old.write(old.answer(srr, Result.tgpp(5550)));
    assertThat(smsc.result()).isEqualTo(Result.tgpp(5550));
  }

  @Test
  void theOldHssIsNotBelievedAboutTheFormerNumberOfASubscriberThatHasMovedHere() {
    TestPeer old = rig.open(OLD_HSS);
    TestPeer smsc = rig.open("smsc");
    Map<Answer, Result> results =
        Map.of(
            new Answer.Missing(3),
            Result.USER_UNKNOWN,
            new Answer.Missing(0),
            Result.SUCCESS, // An SMS router makes its IMSIs up.
            Refusal.BUSY.answer(),
            Result.UNABLE_TO_DELIVER);
    results.forEach((held, result) -> {
      askForAStrangersNumber(smsc, old, IMSI);
      assertThat(smsc.inbox).isEmpty();
      rig.reply(held);
      assertThat(smsc.result()).isEqualTo(result);
    });
    askForAStrangersNumber(smsc, old, OLD_IMSI);
    assertThat(smsc.result()).isEqualTo(Result.SUCCESS);
  }

  @Test
  void norIsItAskedAboutANumberWhoseHolderCannotBeConfirmed() {
    TestPeer old = rig.open(OLD_HSS);
    TestPeer smsc = rig.open("smsc");
    smsc.write(smsc.request(Command.SEND_ROUTING_INFO_FOR_SM).putTbcd(Avp.MSISDN, "4477009"));
    rig.reply(new Answer.Claim(Digits.pack(OLD_IMSI), 1));
    rig.reply(Refusal.BUSY.answer());
    assertThat(smsc.result()).isEqualTo(Result.TOO_BUSY);
    assertThat(old.inbox).isEmpty();
  }

  private void askForAStrangersNumber(TestPeer smsc, TestPeer old, String itsImsi) {
    smsc.write(smsc.request(Command.SEND_ROUTING_INFO_FOR_SM).putTbcd(Avp.MSISDN, "4477009"));
    rig.reply(new Answer.Claim(Digits.NONE, 0));
    rig.reply(new Answer.Claim(Digits.NONE, 0));
    old.write(old.answer(old.read(), Result.SUCCESS).putText(Avp.USER_NAME, itsImsi));
  }

  @Test
  void aNumberFollowsItsHoldersRouteEvenIfWeHaveACopy() {
    TestPeer old = rig.open(OLD_HSS);
    TestPeer smsc = rig.open("smsc");
    for (String imsi : List.of(OLD_IMSI, IMSI)) {
      smsc.write(smsc.request(Command.SEND_ROUTING_INFO_FOR_SM).putTbcd(Avp.MSISDN, "4477009"));
      rig.reply(new Answer.Claim(Digits.pack(imsi), 1));
      rig.reply(Refusal.BARRED.answer());
    }
    assertThat(old.inbox).as("the routed one").hasSize(1);
    assertThat(smsc.inbox).as("our own").hasSize(1);
    old.write(old.answer(old.read(), Result.SUCCESS));
    assertThat(List.of(smsc.result(), smsc.result()))
        .containsExactly(Result.tgpp(5557), Result.SUCCESS);
  }

  @Test
  void anImsiRangeGoesToTheOtherHssOnAnotherThread() {
    Rig other = new Rig(SETTINGS);
    Switchboard switchboard =
        new Switchboard(
            List.of(
                new Switchboard.Line(rig.agent, Runnable::run),
                new Switchboard.Line(other.agent, Runnable::run)));
    rig.agent.join(switchboard, (_, _, _) -> {});
    other.agent.join(switchboard, (_, _, _) -> {});
    TestPeer old = other.open(OLD_HSS);

    mme.write(
        mme.air(OLD_IMSI)
            .putText(Avp.DESTINATION_HOST, Rig.HSS)
            .putEncoded(HexFormat.of().parseHex("0001869f40000008")));
    Message air = old.read();
    assertThat(air.endToEndId()).isEqualTo(mme.lastId);
    assertThat(air.avps().find(Avp.DESTINATION_HOST)).isFalse();
    assertThat(at(air, Avp.ROUTE_RECORD).text()).isEqualTo(mme.host);
    old.write(old.answer(air, Result.tgpp(5420)));
    assertThat(mme.inbox.element().hopByHopId()).isEqualTo(mme.lastId);
    assertThat(mme.result()).isEqualTo(Result.tgpp(5420));

    old.write(
        old.request(Command.CANCEL_LOCATION, OLD_IMSI).putText(Avp.DESTINATION_HOST, mme.host));
    mme.write(mme.answer(mme.read(), Result.SUCCESS));
    assertThat(old.result()).isEqualTo(Result.SUCCESS);
    old.write(old.request(Command.CANCEL_LOCATION, IMSI).putText(Avp.DESTINATION_HOST, mme.host));
    assertThat(old.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void aRealmWhosePeerIsDownOrDiesIsUndeliverable() {
    mme.destinationRealm = "partner.example";
    mme.write(mme.air(IMSI));
    assertThat(mme.result()).isEqualTo(Result.UNABLE_TO_DELIVER);
    TestPeer old = rig.open(OLD_HSS);
    mme.write(mme.air(IMSI));
    assertThat(old.inbox).hasSize(1);
    old.agent.onClose();
    assertThat(mme.result()).isEqualTo(Result.UNABLE_TO_DELIVER);
  }

  @Test
  void aDialledPeerIsKeptConnected() {
    List<TestPeer> dialled = new ArrayList<>();
    rig.agent.join(
        new Switchboard(List.of(new Switchboard.Line(rig.agent, Runnable::run))),
        (peer, opened, _) -> dialled.add(new TestPeer(rig, peer.host(), opened)));
    rig.advance(100 * MS);
    TestPeer old = dialled.getFirst();
    Message cer = old.read();
    assertThat(at(cer, Avp.ORIGIN_HOST).text()).isEqualTo("agent1.epc.example");
    old.write(old.answer(cer, Result.SUCCESS).putApplication(Application.S6A));
    rig.advance(15_000 * MS);
    mme.write(mme.air(OLD_IMSI));
    assertThat(old.inbox)
        .extracting(Message::command)
        .containsExactly(Command.DEVICE_WATCHDOG, Command.AUTHENTICATION_INFORMATION);
    assertThat(dialled).hasSize(1);
    old.agent.onClose();
    rig.advance(100 * MS);
    assertThat(dialled).hasSize(2);
  }

  @Test
  void badSettingsAreRefusedWithTheirRemedy() {
    assertThatThrownBy(() -> Route.toHss("", "0011", "001", List.of(OLD_HSS)))
        .hasMessageContaining("one length");
    assertThatThrownBy(() -> Rig.settings(List.of(Rig.ANYONE), List.of(), SETTINGS.routes()))
        .hasMessageContaining("role hss");
    assertThatThrownBy(() -> new Entry("mme", Role.MME).busyCode(5001).rule())
        .hasMessageContaining("not 5001");
  }
}
