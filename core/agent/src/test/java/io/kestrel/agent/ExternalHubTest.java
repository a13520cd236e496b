package io.kestrel.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.agent.settings.Screening;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A screened hub with routes of both kinds, beside a French partner that is connected directly. */
class ExternalHubTest {
  private static final String HUB = "hub.ipx.example";
  private static final String FRENCH = "epc.mnc001.mcc208.3gppnetwork.org";
  private static final String GERMAN = "epc.mnc001.mcc262.3gppnetwork.org";
  private static final String AMERICAN = "epc.mnc410.mcc310.3gppnetwork.org";
  private static final String DIRECT = "hss.fr.example";

  private final Rig rig = new Rig(settings());
  private final TestPeer mme = rig.open("mme1");
  private final TestPeer hub = rig.open(HUB);
  private final TestPeer direct = rig.open(DIRECT);

  @ParameterizedTest
  @CsvSource({
    "partner.example, 901280000000001, true",
    AMERICAN + ", 311180000000001, true",
    AMERICAN + ", 901280000000001, false",
    "partner.example, 901290000000001, false"
  })
  void aPartnerCancelsTheNetworksOfItsRoute(String realm, String imsi, boolean passes) {
    assertThat(cancels(as(hub, "hss." + realm, realm), imsi)).isEqualTo(passes);
  }

  @ParameterizedTest
  @ValueSource(strings = {FRENCH, FRENCH + ".", "ims.mnc001.mcc208.3gppnetwork.org"})
  void noSpellingOfTheDirectPartnersRealmIsTheHubs(String realm) {
    assertThat(cancels(as(hub, "hss." + FRENCH, realm), "208010000000001")).isFalse();
    assertThat(reaches(hub, hub.request(Command.RESET))).isFalse();
  }

  @Test
  void norIsTheNameOfItsHss() {
    assertThat(reaches(as(hub, DIRECT, "fr.example"), hub.request(Command.RESET))).isFalse();
    assertThat(rig.log.getLast()).contains("no route gives it");
  }

  @Test
  void onePartnersRequestsGoToNoOther() {
    as(hub, "mme7.de.example", GERMAN).destinationRealm = FRENCH;
    hub.write(hub.ulr("208010000000001", 0x62f210, 1004, 0x22));
    assertThat(hub.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);
    assertThat(direct.inbox).isEmpty();
    assertThat(rig.log.getLast()).contains("to another external peer");
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void norDoThoseOfItsHss(boolean mmeBehindHub, boolean onlyLogs) {
    String german = "mme." + GERMAN;
    rig.agent.reconfigure(
        Rig.settings(
            Stream.of(
                    new Entry(HUB, Role.RELAY, Role.MME, Role.HSS).screening(Screening.ENFORCE),
                    new Entry(DIRECT, Role.HSS)
                        .screening(onlyLogs ? Screening.LOG : Screening.ENFORCE),
                    mmeBehindHub
                        ? new Entry(german, Role.MME)
                        : new Entry(german, Role.MME).screening(Screening.ENFORCE))
                .map(Entry::rule)
                .toList(),
            List.of(),
            List.of(Route.toHss(FRENCH, "", "", List.of(DIRECT)))));
    TestPeer exit = mmeBehindHub ? hub : rig.open(german);
    if (mmeBehindHub) {
      as(hub, german, GERMAN).write(hub.ulr("001010000000001", 0x62f210, 1004, 0x22));
      rig.calls.clear();
    }
    as(direct, DIRECT, FRENCH);

    direct.write(direct.request(Command.RESET).putText(Avp.DESTINATION_HOST, german));
    direct.write(
        direct
            .request(Command.CANCEL_LOCATION, "208010000000001")
            .putText(Avp.DESTINATION_HOST, german));
    rig.reply(new Answer.Missing(0));

    assertThat(exit.inbox).hasSize(onlyLogs ? 2 : 0);
    assertThat(rig.log).anyMatch(line -> line.contains("to another external peer"));
  }

  @Test
  void aPartnersMmeGivesNoImsisAway() {
    rig.agent.reconfigure(settings(Screening.LOG));
    as(hub, "mme7.de.example", GERMAN).destinationRealm = FRENCH;
    hub.write(hub.ulr("234150000000001", 0x62f210, 1004, 0x22));
    assertThat(direct.read().command()).isEqualTo(Command.UPDATE_LOCATION);
    assertThat(cancels(as(direct, DIRECT, FRENCH), "234150000000002")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"hss, , true", "hss, 20801, false", "smsc, , false", "secure, , false"})
  void anHssHasNoMoreRightsThanItsEntryAndItsRelay(String host, String limit, boolean passes) {
    rig.agent.reconfigure(limit == null ? settings() : settings(limit));
    assertThat(cancels(as(hub, host + "." + GERMAN, GERMAN), "262010000000001")).isEqualTo(passes);
  }

  private static TestPeer as(TestPeer peer, String host, String realm) {
    peer.originHost = host;
    peer.originRealm = realm;
    return peer;
  }

  private boolean cancels(TestPeer peer, String imsi) {
    return reaches(peer, peer.request(Command.CANCEL_LOCATION, imsi));
  }

  private boolean reaches(TestPeer peer, MessageWriter request) {
    peer.write(request.putText(Avp.DESTINATION_HOST, mme.host));
    if (!rig.calls.isEmpty()) {
      rig.reply(new Answer.Missing(0));
    }
    if (mme.inbox.isEmpty()) {
      assertThat(peer.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);
    }
    return !mme.inbox.isEmpty();
  }

  private static AgentSettings settings(String... hubPlmns) {
    return settings(Screening.ENFORCE, hubPlmns);
  }

  private static AgentSettings settings(Screening ofHub, String... hubPlmns) {
    return Rig.settings(
        Stream.of(
                new Entry(HUB, Role.RELAY, Role.MME, Role.HSS)
                    .plmns(List.of(hubPlmns))
                    .screening(ofHub),
                new Entry("smsc." + GERMAN, Role.SMS_CENTRE),
                new Entry("secure." + GERMAN, Role.HSS).requireTls(true),
                new Entry(DIRECT, Role.HSS).plmns(List.of("20801")).screening(Screening.LOG),
                new Entry("*.epc.example", Role.MME))
            .map(Entry::rule)
            .toList(),
        List.of(),
        List.of(
            viaHub("partner.example", "90128"),
            viaHub(AMERICAN, "311180"),
            Route.toHss(FRENCH, "", "", List.of(DIRECT)),
            viaHub(Route.ANY_REALM)));
  }

  private static Route viaHub(String realm, String... plmns) {
    var partner = new Route.Partner(List.of(plmns), List.of());
    return new Route(
        Route.HSS, realm, null, null, List.of(new Route.Target(HUB, 1, 1)), false, partner);
  }
}
