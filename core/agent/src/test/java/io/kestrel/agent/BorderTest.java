package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static io.kestrel.agent.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.border.RelayRights;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Limits;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.agent.settings.Screening;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.ToNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Roaming partners' relays and HSSes. We are 001/01, and 208/01 and 262/02 are partners. */
class BorderTest {
  private static final String OURS = "epc.mnc001.mcc001.3gppnetwork.org";
  private static final String FRENCH = "epc.mnc001.mcc208.3gppnetwork.org";
  private static final String GERMAN = "epc.mnc002.mcc262.3gppnetwork.org";
  private static final String US_012 = "epc.mnc012.mcc310.3gppnetwork.org";
  private static final String US_120 = "epc.mnc120.mcc310.3gppnetwork.org";
  private static final String MEXICAN = "epc.mnc020.mcc334.3gppnetwork.org";
  private static final String LISTED = "dea." + OURS;
  private static final String NAMED = "dea." + FRENCH;
  private static final String OLD_IMSI = "001019000000001";
  private static final int HOME = 0x00f110;
  private static final int FRANCE = 0x02f810;

  private static final List<PeerRule> RULES =
      List.of(
          limited(LISTED, 0, "20801"),
          limited(NAMED, 0),
          limited(NAMED + ".", 0),
          limited("dra.example", 0),
          limited("slow.example", 10),
          limited("both.example", 0, "20801", "00101"),
          limited("wide.example", 0, "20801", "26202"),
          limited("any.example", 0, PeerRule.ANY_PLMN),
          PeerRule.of("mme.corp.example", Role.MME, Role.SMS_CENTRE),
          PeerRule.of("hss.listed.example", Role.HSS).limitedTo(List.of("23415", "310125"), 0),
          PeerRule.of("*.hss.example", Role.HSS),
          PeerRule.of("*." + OURS, Role.MME, Role.SMS_CENTRE));

  private final Rig rig = new Rig(settings(RULES));

  @ParameterizedTest
  @CsvSource({
    "mme." + FRENCH + ", 02f810, true",
    "mme." + FRENCH + ", 00f110, false",
    "mme." + FRENCH + ", 62f220, false",
    "mme." + GERMAN + ", 02f810, false",
    "mme." + GERMAN + ", 62f220, false",
    "mme." + OURS + ", 00f110, false",
    "mme." + OURS + ", 02f810, false",
    "mme." + OURS + "., 02f810, false",
    "mme.corp.example, 02f810, false",
    "mme.merged.example, 02f810, false",
    "mme.merged.example., 02f810, false",
    "both.example, 02f810, false",
    "any.example, 00f110, false",
    "wide.example, 02f810, true",
    "wide.example, 62f220, false",
    "unlisted.example, 02f810, true",
    "unlisted.example, 00f110, false"
  })
  void aHostBehindAPartnersRelayNamesOnlyThatPartnersNetwork(
      String host, String network, boolean served) {
    int plmn = Integer.parseInt(network, 16);
    TestPeer old = open("old.hss.example");
    for (String name : List.of(LISTED, NAMED, NAMED + ".")) {
      TestPeer relay = open(name);
      relay.originHost = host;
      for (String imsi : List.of(IMSI, OLD_IMSI)) {
        relay.write(relay.ulr(imsi, plmn, 1004, 0x22));
        relay.write(
            relay
                .request(Command.AUTHENTICATION_INFORMATION, imsi)
                .putInt24(Avp.VISITED_PLMN_ID, plmn));
      }
      assertThat(relay.inbox)
          .hasSize(served ? 0 : 4)
          .allMatch(answer -> Result.of(answer).equals(Result.AUTHORIZATION_REJECTED));
    }
    assertThat(rig.calls).hasSize(served ? 6 : 0);
    assertThat(old.inbox).hasSize(served ? 6 : 0);
  }

  @Test
  void aHubWhoseScreeningOnlyLogsGetsNoticesForHostsThatHaveYetToSpeak() {
    PeerRule hub = new Entry("trial.example", Role.RELAY, Role.MME).screening(Screening.LOG).rule();
    var rights = new RelayRights("trial.example", hub, false, settings(RULES));
    assertThat(rights.mustHaveHeard("unlisted.example")).isFalse();
  }

  @Test
  void aUlrIsHeldToItsSendersNetworkBehindOurOwnRelayToo() {
    TestPeer relay = open("dra.example");
    relay.originHost = "mme." + FRENCH;
    relay.write(relay.ulr(IMSI, HOME, 1004, 0x22));
    assertThat(relay.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);
    relay.write(relay.ulr(IMSI, FRANCE, 1004, 0x22));
    assertThat(rig.calls).hasSize(1);
  }

  @Test
  void aPartnersRelayCanNeitherPurgeNorReportInTheNameOfOurHosts() {
    TestPeer relay = open(LISTED);
    relay.originHost = "mme." + OURS;
    for (Command command :
        List.of(Command.PURGE_UE, Command.NOTIFY, Command.SEND_ROUTING_INFO_FOR_SM)) {
      relay.write(relay.request(command, IMSI));
      assertThat(relay.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);
    }
    assertThat(rig.told(ToNode.Reaches.class))
        .extracting(ToNode.Reaches::hostKey)
        .doesNotContain(Hashes.hostKey(relay.originHost));
    assertThat(rig.log.getLast()).contains(relay.originHost, LISTED, "plmns");
  }

  @Test
  void aNameDoesNotEscapeItsRelaysRate() {
    TestPeer relay = open("slow.example");
    relay.originHost = "mme." + OURS;
    for (int i = 0; i < 10; i++) {
      relay.write(relay.air("00101000000000" + i));
    }
    assertThat(rig.calls).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    LISTED + ", mme." + OURS + ", false",
    NAMED + ", mme." + OURS + ", false",
    LISTED + ", mme.corp.example, false",
    LISTED + ", mme." + GERMAN + ", false",
    LISTED + ", unlisted.example, false",
    LISTED + ", mme." + FRENCH + ", true",
    "both.example, mme." + OURS + ", true",
    "both.example, mme.corp.example, true",
    "dra.example, unlisted.example, true"
  })
  void aNoticeLeavesOnlyByARelayThatMaySpeakForItsHost(String name, String host, boolean leaves) {
    TestPeer relay = open(name);
    relay.originHost = host;
    List<Notice> notices =
        List.of(
            new Notice.Cancel(false),
            new Notice.Update(Rig.subscription(Profile.DEFAULT), 0, List.of()),
            new Notice.Alert(Digits.pack("1"), Digits.pack("2")));
    notices.forEach(notice -> rig.deliver(1, relay, 400 * MS, notice));
    rig.agent.reset(
        new Reset.Order(List.of(), Duration.ZERO, List.of(new Host(host, OURS)), Set.of()),
        _ -> {});
    TestPeer old = open("old.hss.example");
    old.write(old.request(Command.CANCEL_LOCATION, OLD_IMSI).putText(Avp.DESTINATION_HOST, host));
    rig.advance(100 * MS);
    assertThat(relay.inbox).hasSize(leaves ? 5 : 0);
    assertThat(rig.outcomes()).hasSize(leaves ? 0 : 3).allMatch(CopyOutcome.UNWRITTEN::equals);
  }

  @Test
  void aHostThatNobodyKnowsGetsNoticesWhereItHasSpoken() {
    TestPeer relay = open(LISTED);
    relay.originHost = "unlisted.example";
    relay.write(relay.ulr(IMSI, FRANCE, 1004, 0x22));
    rig.deliver(1, relay, 400 * MS, new Notice.Cancel(false));
    assertThat(relay.read().command()).isEqualTo(Command.CANCEL_LOCATION);
  }

  @Test
  void aRelayThatIsLimitedLaterLosesTheHostsThatItHasCarried() {
    TestPeer relay = open("dra.example");
    relay.originHost = "mme." + OURS;
    relay.write(relay.air(IMSI));
    rig.agent.reconfigure(
        settings(
            RULES.stream()
                .map(rule -> rule.matches(relay.host) ? limited(relay.host, 0, "20801") : rule)
                .toList()));
    relay.write(relay.air(IMSI));
    assertThat(relay.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);
    assertThat(rig.told(ToNode.Disconnected.class)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "hub.hss.example, " + FRENCH + ", 20801, true",
    "hub.hss.example, " + GERMAN + ", 26202, true",
    "hub.hss.example, " + FRENCH + ", 26202, false",
    "hub.hss.example, " + FRENCH + ", 23415, false",
    "hub.hss.example, " + FRENCH + ", 50501, false",
    "hss.listed.example, listed.example, 23415, true",
    "hss.listed.example, listed.example, 50501, false",
    "hss.listed.example, " + FRENCH + ", 20801, false",
    "one.hss.example, one.example, 50501, true",
    "one.hss.example, one.example, 20801, false",
    "one.hss.example, one.example, 23415, false",
    "old.hss.example, " + OURS + ", 20801, false"
  })
  void anHssSpeaksOnlyOfItsRealmsNetworks(String name, String realm, String plmn, boolean passes) {
    assertThat(cancels(name, realm, plmn + "0000000001")).isEqualTo(passes);
  }

  /** A realm's name writes the MNCs 12 and 012 alike. */
  @ParameterizedTest
  @CsvSource({
    "hub.hss.example, " + US_012 + ", 310012, true",
    "hub.hss.example, " + MEXICAN + ", 334020, true",
    "us.hss.example, " + US_120 + ", 310120, true",
    "hub.hss.example, " + US_012 + ", 310120, false",
    "hss.listed.example, listed.example, 310125, true",
    "hub.hss.example, " + US_012 + ", 310125, false",
    "us.hss.example, epc.mnc010.mcc208.3gppnetwork.org, 208010, false"
  })
  void theLongerNetworkHasAnImsiThatTwoBegin(
      String name, String realm, String plmn, boolean passes) {
    assertThat(cancels(name, realm, plmn + "000000001")).isEqualTo(passes);
  }

  @ParameterizedTest
  @CsvSource({"two.hss.example, two.example", "hub.hss.example, " + FRENCH})
  void whereNamesSayNothingTheRealmOfTheUlrsDecides(String name, String realm) {
    TestPeer mme = open("mme2." + OURS);
    mme.destinationRealm = realm;
    mme.write(mme.ulr("505010000000001"));
    assertThat(cancels("one.hss.example", "one.example", "505010000000001")).isFalse();
    assertThat(cancels(name, realm, "505010000000001")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"dra.example, mme." + FRENCH, LISTED + ", unlisted.example"})
  void butNotThatOfAPartnersOwnUlrs(String name, String host) {
    TestPeer relay = open(name);
    relay.originHost = host;
    relay.destinationRealm = FRENCH;
    relay.write(relay.ulr("505010000000001", FRANCE, 1004, 0x22));
    assertThat(cancels("hub.hss.example", FRENCH, "505010000000001")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "hub.hss.example, hss." + FRENCH + ", " + FRENCH + ", 20801, true",
    "hub.hss.example, hss." + FRENCH + ", " + FRENCH + ", 00101, false",
    "hub.hss.example, hss." + GERMAN + ", " + FRENCH + ", , false",
    "one.hss.example, one.hss.example, one.example, , true",
    "one.hss.example, hss." + FRENCH + ", " + FRENCH + ", , false",
    "one.hss.example, old.hss.example, one.example, , false",
    "one.hss.example, old.hss.example, " + OURS + ", , false",
    "old.hss.example, front." + OURS + ", " + OURS + ", 00101, true",
    "old.hss.example, hss." + FRENCH + ", " + FRENCH + ", , false",
    "old.hss.example, hss." + FRENCH + ", " + OURS + ", , false",
    "old.hss.example, one.hss.example, " + OURS + ", , false",
    "unrouted.hss.example, unrouted.hss.example, " + OURS + ", , false"
  })
  void anHssResetsOnlyInItsOwnNames(
      String name, String host, String realm, String prefix, boolean passes) {
    TestPeer mme = open("mme." + OURS);
    TestPeer hss = open(name);
    hss.originHost = host;
    hss.originRealm = realm;
    MessageWriter rsr = hss.request(Command.RESET).putText(Avp.DESTINATION_HOST, mme.host);
    hss.write(prefix == null ? rsr : rsr.putText(Avp.USER_ID, prefix));
    assertThat(mme.inbox).hasSize(passes ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({
    "hss." + FRENCH + ", " + FRENCH + ", true",
    "front." + OURS + ", 3gppnetwork.org, false",
    "old.hss.example, hss.example, false"
  })
  void alsoOnTheDefaultRouteWhereItChoosesItsRealm(String host, String realm, boolean passes) {
    rig.agent.reconfigure(
        settings(
            RULES,
            List.of(
                Route.toHss("", "001019", "001019", List.of("old.hss.example")),
                Route.toHss(Route.ANY_REALM, "", "", List.of("hub.hss.example")))));
    anHssResetsOnlyInItsOwnNames("hub.hss.example", host, realm, null, passes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"one.example", FRENCH})
  void andAlertsOnlyInItsOwnRealm(String realm) {
    TestPeer centre = open("smsc." + OURS);
    TestPeer hss = open("one.hss.example");
    hss.originRealm = realm;
    hss.write(
        hss.request(Command.ALERT_SERVICE_CENTRE)
            .putText(Avp.DESTINATION_HOST, centre.host)
            .putTbcd(Avp.MSISDN, "336"));
    assertThat(centre.inbox).hasSize(realm.equals(FRENCH) ? 0 : 1);
  }

  @Test
  void andOnlyOfItsOwnNumbers() {
    assertThat(germanyAlertsFor("33600000001")).isFalse();
  }

  @Test
  void alsoIfItAddsOneOfThose() {
    assertThat(germanyAlertsFor("33600000001", "49170000001")).isFalse();
  }

  @Test
  void anAlertPassesThoughNoAgentRemembersTheCentresRequest() {
    assertThat(germanyAlertsFor("49170000001")).isTrue();
  }

  private boolean germanyAlertsFor(String... numbers) {
    rig.announceLevel8();
    TestPeer centre = open("smsc." + OURS);
    TestPeer hss = open("hub.hss.example");
    hss.originRealm = GERMAN;
    MessageWriter alr =
        hss.request(Command.ALERT_SERVICE_CENTRE)
            .putText(Avp.DESTINATION_HOST, centre.host)
            .beginGroup(Avp.USER_IDENTIFIER);
    Stream.of(numbers).forEach(number -> alr.putTbcd(Avp.MSISDN, number));
    hss.write(alr.endGroup());
    return !centre.inbox.isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "trial.example hub.example, 2, false",
    "dra.example trial.example, 2, true",
    "dra.example trial.example hub.example, 2, true"
  })
  void aHubWhoseScreeningOnlyLogsIsNeitherOursNorRefused(
      String relays, int served, boolean logged) {
    List<PeerRule> rules = new ArrayList<>(RULES);
    rules.add(new Entry("trial.example", Role.RELAY, Role.MME).screening(Screening.LOG).rule());
    rules.add(new Entry("hub.example", Role.RELAY, Role.MME).plmns(List.of("20801")).rule());
    rig.agent.reconfigure(settings(rules));
    for (String name : relays.split(" ", -1)) {
      TestPeer relay = open(name);
      relay.originHost = "unlisted.example";
      relay.write(relay.request(Command.PURGE_UE, IMSI));
    }
    assertThat(rig.calls).hasSize(served);
    assertThat(rig.log.stream().anyMatch(line -> line.contains("would have refused")))
        .isEqualTo(logged);
  }

  @ParameterizedTest
  @CsvSource({"50501, true", "*, true", "50502, false"})
  void aRoutesNetworksLetACancelPassThoughNoAgentRemembersTheUlr(String plmn, boolean passes) {
    routeByHub("one.example", new Route.Partner(List.of(plmn), List.of()));
    rig.announceLevel8();
    assertThat(cancels("hub.hss.example", "two.example", "505010000000001")).isFalse();
    assertThat(cancels("hub.hss.example", "one.example", "505010000000001")).isEqualTo(passes);
  }

  @ParameterizedTest
  @CsvSource({
    ", , 49170000001, true",
    ", , 000000000000000, true",
    "23201, , 43660000001, true",
    "90128, , 88239000001, false",
    "*, , 33600000001, false",
    ", 88239, 88239000001, true",
    ", 4917, 49160000001, false",
    ", *, 33600000001, true"
  })
  void aRouteSaysWhichNumbersAreItsPartners(
      String plmn, String prefix, String number, boolean passes) {
    routeByHub(
        GERMAN,
        new Route.Partner(Stream.ofNullable(plmn).toList(), Stream.ofNullable(prefix).toList()));
    assertThat(germanyAlertsFor(number)).isEqualTo(passes);
  }

  /** The hub has every other realm too. */
  private void routeByHub(String realm, Route.Partner partner) {
    Route others = Route.toHss(Route.ANY_REALM, "", "", List.of("hub.hss.example"));
    var own = new Route(Route.HSS, realm, null, null, others.targets(), false, partner);
    rig.agent.reconfigure(settings(RULES, List.of(own, others)));
  }

  @Test
  void aPartnersRelayCannotUseTheNameOfAHostBehindAnother() {
    TestPeer first = open("dra.example");
    TestPeer second = open(LISTED);
    for (TestPeer relay : List.of(first, second)) {
      relay.originHost = "unlisted.example";
      relay.write(relay.request(Command.PURGE_UE, IMSI));
    }
    assertThat(second.inbox).map(Result::of).containsExactly(Result.AUTHORIZATION_REJECTED);
  }

  @Test
  void anImsiOfWhichNothingIsKnownBelongsToNoPartner() {
    rig.announceLevel8();
    assertThat(List.of("one", "two"))
        .filteredOn(name -> cancels(name + ".hss.example", name + ".example", "505010000000001"))
        .isEmpty();
  }

  @Test
  void aHostGetsItsNoticesHoweverManyItsRelayHasCarried() {
    TestPeer relay = open(LISTED);
    for (int i = 0; i < 1100; i++) {
      relay.originHost = "mme" + i + ".unlisted.example";
      relay.write(relay.request(Command.PURGE_UE, IMSI));
    }
    rig.deliver(1, relay, 400 * MS, new Notice.Cancel(false));
    assertThat(relay.inbox).extracting(Message::command).contains(Command.CANCEL_LOCATION);
  }

  private boolean cancels(String name, String realm, String imsi) {
    TestPeer mme = open("mme." + OURS);
    TestPeer hss = open(name);
    hss.originRealm = realm;
    hss.write(hss.request(Command.CANCEL_LOCATION, imsi).putText(Avp.DESTINATION_HOST, mme.host));
    if (!rig.calls.isEmpty()) {
      rig.reply(new Answer.Missing(0));
    }
    boolean passed = !mme.inbox.isEmpty();
    if (!passed) {
      assertThat(hss.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);
    }
    mme.agent.onClose();
    return passed;
  }

  private TestPeer open(String name) {
    TestPeer peer = rig.open(name);
    peer.destinationRealm = OURS;
    return peer;
  }

  private static AgentSettings settings(List<PeerRule> rules) {
    return settings(
        rules,
        List.of(
            Route.toHss(FRENCH, "", "", List.of("hub.hss.example")),
            Route.toHss(GERMAN, "", "", List.of("hub.hss.example")),
            Route.toHss(US_012, "", "", List.of("hub.hss.example")),
            Route.toHss(MEXICAN, "", "", List.of("hub.hss.example")),
            Route.toHss(US_120, "", "", List.of("us.hss.example")),
            Route.toHss("epc.mnc010.mcc208.3gppnetwork.org", "", "", List.of("us.hss.example")),
            Route.toHss("listed.example", "", "", List.of("hss.listed.example")),
            Route.toHss("one.example", "", "", List.of("one.hss.example")),
            Route.toHss("two.example", "", "", List.of("two.hss.example")),
            Route.toHss("", "001019", "001019", List.of("old.hss.example"))));
  }

  private static AgentSettings settings(List<PeerRule> rules, List<Route> routes) {
    return new AgentSettings(
        "hss." + OURS,
        "hss." + OURS,
        OURS,
        List.of("merged.example"),
        List.of(),
        rules,
        List.of(),
        routes,
        List.of(),
        Limits.DEFAULT,
        false);
  }

  private static PeerRule limited(String host, int perSecond, String... plmns) {
    return PeerRule.of(host, Role.RELAY, Role.MME, Role.SMS_CENTRE)
        .limitedTo(List.of(plmns), perSecond);
  }
}
