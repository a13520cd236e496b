package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static io.kestrel.agent.Rig.MS;
import static io.kestrel.agent.TestPeer.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.DialledPeer;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Activity;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What holds for served requests holds for those that are relayed to or from another HSS. */
class RoutedGuardsTest {
  private static final String OLD_IMSI = "001019000000001";
  private static final String PARTNER_REALM = "epc.mnc410.mcc310.3gppnetwork.org";
  private static final Answer HELD =
      new Answer.Found(
          new SubscriberState(
              new Subscriber(1, 0, new byte[0], 0, 0, "default", false, List.of()),
              1,
              List.of(),
              0,
              false,
              0,
              List.of(),
              List.of(),
              Activity.NONE));
  private static final DialledPeer DIALLED =
      new DialledPeer("old.epc.example", List.of("127.0.0.1"), 3868, DialledPeer.Transport.TCP);
  private static final List<PeerRule> RULES =
      List.of(
          PeerRule.of("old.epc.example", Role.HSS),
          PeerRule.of("partner.epc.example", Role.HSS)
              .limitedTo(List.of("310260", "20801", "00101"), 0),
          PeerRule.of("hub.epc.example", Role.RELAY, Role.SMS_CENTRE),
          PeerRule.of("dra.epc.example", Role.RELAY, Role.MME),
          PeerRule.of("dra2.epc.example", Role.RELAY, Role.MME),
          new Entry("guest.epc.example", Role.MME).perSecond(10).plmns(List.of("310410")).rule(),
          PeerRule.of("*.epc.example", Role.MME, Role.SMS_CENTRE));
  private static final AgentSettings SETTINGS =
      Rig.settings(
          RULES,
          List.of(),
          List.of(
              Route.toHss(PARTNER_REALM, "", "", List.of("partner.epc.example")),
              Route.toHss("", "001019", "001019", List.of("old.epc.example"))));

  private final Rig rig = new Rig(SETTINGS);
  private final TestPeer hub = rig.open("hub");
  private final TestPeer mme = rig.open("mme1");
  private final TestPeer old = rig.open("old");

  @Test
  void aPartnersHssSpeaksOnlyOfSubscribersThatAreNeitherOursNorRoutedElsewhere() {
    TestPeer partner = rig.open("partner");
    partner.originRealm = PARTNER_REALM;
    for (String imsi : List.of(OLD_IMSI, "208010000000001", IMSI)) {
      partner.write(cancel(partner, imsi));
      if (!imsi.equals(OLD_IMSI)) {
        rig.reply(HELD);
      }
      assertThat(mme.inbox).isEmpty();
      assertThat(partner.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);
    }
    // The last is of a network in homePlmns, whose subscribers its own HSS holds.
    for (String imsi : List.of("310410000000001", "310260000000001", "208010000000002")) {
      partner.write(cancel(partner, imsi));
      rig.reply(new Answer.Missing(0));
    }
    assertThat(mme.inbox).hasSize(3);
  }

  @Test
  void aPartnersUlaWaitsForTheCancelThatItSentFirst() {
    TestPeer partner = rig.open("partner");
    partner.originRealm = mme.destinationRealm = PARTNER_REALM;
    mme.write(mme.ulr("310260000000001", 0x02f810, 1004, 0x22));
    Message ulr = partner.read();
    partner.write(cancel(partner, "310260000000001"));
    partner.write(partner.answer(ulr, Result.SUCCESS));
    rig.reply(new Answer.Missing(0));
    assertThat(mme.inbox)
        .extracting(Message::command)
        .containsExactly(Command.CANCEL_LOCATION, Command.UPDATE_LOCATION);
  }

  @Test
  void theOldHssMayBearTheNameThatWeHaveTakenOver() {
    old.originHost = Rig.HSS;
    old.write(cancel(old, OLD_IMSI));
    assertThat(mme.inbox).hasSize(1);
  }

  @Test
  void theOldHssesCancelTriesTheNextRelayWhenOneHasNoWay() {
    TestPeer lost = rig.open("dra");
    TestPeer twin = rig.open("dra");
    TestPeer other = rig.open("dra2");
    cancelBehind(other, lost, twin);
    bounce(lost);
    assertThat(other.inbox).hasSize(1);
    other.write(other.answer(other.read(), Result.SUCCESS));
    assertThat(old.result()).isEqualTo(Result.SUCCESS);
  }

  @Test
  void theOldHssesCancelTakesTheRelayThatLastCarriedItsMmeUntilThatIsSilent() {
    TestPeer first = rig.open("dra");
    TestPeer last = rig.open("dra2");
    cancelBehind(first, last);
    assertThat(first.inbox).isEmpty();
    assertThat(last.inbox).extracting(Message::command).containsExactly(Command.CANCEL_LOCATION);

    rig.advance(10_100_000_000L);
    old.write(
        old.request(Command.CANCEL_LOCATION, OLD_IMSI)
            .putText(Avp.DESTINATION_HOST, "far.epc.example"));
    assertThat(first.inbox).extracting(Message::command).contains(Command.CANCEL_LOCATION);
  }

  @Test
  void aSilentRelayGivesWayThoughTheLastCarrierHasGone() {
    var relays = new LastRelays();
    relays.onHeard(1, 4, 10);
    relays.onFailed(1, 4, 11);
    assertThat(relays.of(1, 4).favours(11)).isFalse();
    assertThat(relays.of(1, 4).favours(12)).isTrue();
    assertThat(relays.of(1, 3).favours(11)).as("for another application").isTrue();
  }

  @Test
  void aCancelIsNotSentAgainBehindALaterUlaForItsMme() {
    TestPeer lost = rig.open("dra");
    TestPeer other = rig.open("dra2");
    old.write(old.answer(cancelBehind(other, lost), Result.SUCCESS));
    bounce(lost);
    assertThat(other.inbox).extracting(Message::command).containsExactly(Command.UPDATE_LOCATION);
  }

  @Test
  void aCancelIsSentAgainBehindTheUlaOfTheMmeThatReplacedIts() {
    TestPeer lost = rig.open("dra");
    TestPeer other = rig.open("dra2");
    cancelBehind(other, lost);
    mme.write(mme.ulr(OLD_IMSI));
    old.write(old.answer(old.read(), Result.SUCCESS));
    bounce(lost);
    assertThat(other.inbox).extracting(Message::command).containsExactly(Command.CANCEL_LOCATION);
  }

  /** The cancel goes to the last relay. Returns the ULR that the first has carried. */
  private Message cancelBehind(TestPeer... relays) {
    for (TestPeer relay : relays) {
      relay.originHost = "far.epc.example";
      relay.write(relay.ulr(OLD_IMSI));
    }
    Message first = old.inbox.getFirst();
    old.inbox.clear();
    old.write(
        old.request(Command.CANCEL_LOCATION, OLD_IMSI)
            .putText(Avp.DESTINATION_HOST, "far.epc.example"));
    return first;
  }

  private static void bounce(TestPeer relay) {
    relay.originHost = relay.host;
    relay.write(relay.answer(relay.read(), Result.UNABLE_TO_DELIVER));
  }

  @Test
  void anotherHssCannotHideAnImsiFromTheCheckNorUseOurName() {
    old.write(
        cancel(old, IMSI)
            .beginGroup(Avp.USER_IDENTIFIER)
            .putText(Avp.USER_NAME, OLD_IMSI)
            .endGroup());
    old.write(cancel(old, OLD_IMSI).putText(Avp.USER_NAME, IMSI));
    old.write(cancel(old, IMSI + "@"));
    TestPeer partner = rig.open("partner");
    partner.originHost = Rig.HSS;
    partner.write(partner.request(Command.RESET).putText(Avp.DESTINATION_HOST, mme.host));
    assertThat(mme.inbox).isEmpty();
    assertThat(old.inbox).hasSize(3).noneMatch(answer -> Result.of(answer).isSuccess());
    assertThat(partner.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);
  }

  @Test
  void aRefusedRequestDoesNotMakeItsRelayARoutesTarget() {
    hub.originHost = old.host;
    hub.write(hub.request(Command.SEND_ROUTING_INFO_FOR_SM, IMSI));
    assertThat(hub.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);
    mme.write(mme.air(OLD_IMSI));
    assertThat(hub.inbox).isEmpty();
    assertThat(old.inbox).hasSize(1);
  }

  @Test
  void anSmsRelayCannotDrawTheCancelsOfAnMme() {
    hub.originHost = mme.host;
    hub.write(hub.request(Command.SEND_ROUTING_INFO_FOR_SM, IMSI));
    old.write(cancel(old, OLD_IMSI));
    assertThat(hub.inbox).isEmpty();
    assertThat(mme.inbox).hasSize(1);
  }

  @Test
  void aRoutedAirIsHeldToItsSendersNetworks() {
    TestPeer guest = rig.open("guest");
    guest.write(guest.air(OLD_IMSI));
    assertThat(old.inbox).isEmpty();
    assertThat(guest.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);
  }

  @Test
  void routedRequestsAreHeldToTheirSendersRate() {
    TestPeer guest = rig.open("guest");
    for (int i = 0; i < 10; i++) {
      guest.write(guest.ulr(OLD_IMSI, 0x130014, 1004, 0x22));
    }
    assertThat(old.inbox).hasSize(2);
  }

  @Test
  void aReportByNumberForARoutedSubscriberChangesNothingHere() {
    hub.write(
        hub.request(Command.REPORT_SM_DELIVERY_STATUS)
            .beginGroup(Avp.USER_IDENTIFIER)
            .putTbcd(Avp.MSISDN, "4477009")
            .endGroup()
            .putTbcd(Avp.SC_ADDRESS, "4477")
            .beginGroup(Avp.SM_DELIVERY_OUTCOME)
            .beginGroup(Avp.MME_SM_DELIVERY_OUTCOME)
            .putInt32(Avp.SM_DELIVERY_CAUSE, 0)
            .endGroup()
            .endGroup());
    rig.reply(new Answer.Claim(Digits.pack(OLD_IMSI), 1));
    assertThat(rig.reply(Refusal.BARRED.answer()))
        .isEqualTo(
            new Request.RouteSms(Digits.pack(OLD_IMSI), Digits.pack("4477009"), List.of(), false));
    assertThat(old.read().command()).isEqualTo(Command.REPORT_SM_DELIVERY_STATUS);
  }

  @Test
  void anMmeBehindARelayIsResetThoughItsUlrsWereAllRouted() {
    TestPeer relay = rig.open("dra");
    relay.originHost = "far.epc.example";
    relay.write(relay.ulr(OLD_IMSI));
    rig.agent.reset(
        new Reset.Order(List.of("001019"), Duration.ZERO, List.of(), Set.of()), _ -> {});
    rig.advance(100 * MS);
    assertThat(relay.inbox)
        .extracting(rsr -> at(rsr, Avp.DESTINATION_HOST).text())
        .containsExactly(relay.originHost);
  }

  @Test
  void aStopLeavesTheOtherHssUntilItsLastRequestsAreAnswered() {
    rig.agent.stop(() -> {});
    mme.write(mme.air(OLD_IMSI));
    assertThat(old.inbox)
        .extracting(Message::command)
        .containsExactly(Command.AUTHENTICATION_INFORMATION);
    old.write(old.answer(old.read(), Result.SUCCESS));
    assertThat(Result.of(mme.inbox.getLast())).isEqualTo(Result.SUCCESS);
    List.of(mme, hub).forEach(peer -> peer.agent.onClose());
    rig.advance(100 * MS);
    assertThat(old.read().command()).isEqualTo(Command.DISCONNECT_PEER);
  }

  @Test
  void aCancelStaysAheadOfTheUlaBehindItAcrossThreads() {
    List<Rig> rigs = List.of(rig, new Rig(SETTINGS), new Rig(SETTINGS));
    var tasks = new ArrayDeque<Runnable>();
    var switchboard =
        new Switchboard(
            rigs.stream().map(each -> new Switchboard.Line(each.agent, tasks::add)).toList());
    rigs.forEach(each -> each.agent.join(switchboard, (_, _, _) -> {}));
    TestPeer far = rigs.getLast().open("mme2");
    far.write(far.ulr(OLD_IMSI));
    runAll(tasks);
    Message ulr = old.read();
    old.write(
        old.request(Command.CANCEL_LOCATION, OLD_IMSI).putText(Avp.DESTINATION_HOST, far.host));
    old.write(old.answer(ulr, Result.SUCCESS));
    runAll(tasks);
    assertThat(far.inbox)
        .extracting(Message::command)
        .containsExactly(Command.CANCEL_LOCATION, Command.UPDATE_LOCATION);
  }

  @Test
  void aDialledPeerIsLeftWhenItsAddressChanges() {
    Rig dialling = new Rig(Rig.settings(RULES, List.of(DIALLED), List.of()));
    List<TestPeer> connections = new ArrayList<>();
    List<Integer> ports = new ArrayList<>();
    dialling.agent.join(
        new Switchboard(List.of(new Switchboard.Line(dialling.agent, Runnable::run))),
        (peer, opened, _) -> {
          ports.add(peer.port());
          connections.add(new TestPeer(dialling, peer.host(), opened));
        });
    dialling.advance(100 * MS);
    TestPeer former = connections.getFirst();
    former.write(former.answer(former.read(), Result.SUCCESS).putApplication(Application.S6A));
    var moved = new DialledPeer(DIALLED.host(), DIALLED.addresses(), 3869, DIALLED.transport());
    dialling.agent.reconfigure(Rig.settings(RULES, List.of(moved), List.of()));
    dialling.advance(100 * MS);
    assertThat(former.inbox).extracting(Message::command).containsExactly(Command.DISCONNECT_PEER);
    former.agent.onClose();
    dialling.advance(100 * MS);
    assertThat(ports).containsExactly(3868, 3869);
  }

  private MessageWriter cancel(TestPeer hss, String imsi) {
    return hss.request(Command.CANCEL_LOCATION, imsi).putText(Avp.DESTINATION_HOST, mme.host);
  }

  private static void runAll(ArrayDeque<Runnable> tasks) {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
