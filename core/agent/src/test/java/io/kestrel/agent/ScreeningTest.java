package io.kestrel.agent;

import static io.kestrel.agent.Rig.MS;
import static io.kestrel.agent.TestPeer.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.agent.settings.Screening;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Notice;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Peers that are marked as external. */
class ScreeningTest {
  private static final String FRENCH = "epc.mnc001.mcc208.3gppnetwork.org";
  private static final String GERMAN = "epc.mnc001.mcc262.3gppnetwork.org";
  private static final String HUB = "hub.ipx.example";
  private static final Notice CANCEL = new Notice.Cancel(false);
  private static final int IN_GERMANY = 0x62f210;

  private final Rig rig = new Rig(settings(Screening.ENFORCE));
  private final TestPeer hub = rig.open(HUB);

  @ParameterizedTest
  @CsvSource({
    "mme1.epc.example, " + GERMAN + ", our names",
    "MME1.EPC.EXAMPLE., " + GERMAN + ", our names",
    "listed.corp.example, " + GERMAN + ", our names",
    "mme.nowhere.example, epc.example, our names",
    "mme." + GERMAN + ", " + FRENCH + ", not of its realm",
    "mme.nowhere.example, " + FRENCH + ", visited network 26201",
    "mme.nowhere.example, nowhere.example, visited network 26201"
  })
  void aBreachIsRefusedOrOnlyLogged(String host, String realm, String reason) {
    ulr(hub, host, realm);
    assertThat(hub.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);
    assertThat(rig.log.getLast()).startsWith("Screening refused").contains(reason);
    assertThat(rig.calls).isEmpty();

    rig.agent.reconfigure(settings(Screening.LOG));
    ulr(hub, host, realm);
    assertThat(rig.log.getLast()).startsWith("Screening would have refused").contains(reason);
    assertThat(rig.calls).hasSize(1);
    assertThat(rig.agent.metrics().total(AgentMetrics.Event.SCREENED)).isEqualTo(2);
  }

  @Test
  void aPartnersMmeRegistersAndGetsItsNoticesButNoneOfOurs() {
    ulr(hub, "mme." + GERMAN, GERMAN);
    rig.reply(Rig.registered());
    assertThat(hub.result()).isEqualTo(Result.SUCCESS);
    rig.deliver(1, hub, 400 * MS, CANCEL);
    assertThat(hub.read().command()).isEqualTo(Command.CANCEL_LOCATION);

    for (String host : List.of("mme1.epc.example", "listed.corp.example", "unheard.example")) {
      hub.originHost = host;
      rig.deliver(2, hub, 400 * MS, CANCEL);
    }
    assertThat(hub.inbox).isEmpty();
    assertThat(rig.outcomes()).hasSize(3).containsOnly(CopyOutcome.UNWRITTEN);
  }

  @Test
  void anExternalHostIsScreenedBehindOurOwnRelay() {
    TestPeer relay = rig.open("dra");
    ulr(relay, "guest.partner.example", FRENCH);
    assertThat(relay.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);
    ulr(relay, "mme1.epc.example", Rig.REALM);
    assertThat(rig.calls).hasSize(1);
  }

  @Test
  void aDefaultRouteLeadsToTheHubWhoseRealmsSpeakOfTheirOwnImsisAlone() {
    TestPeer mme = rig.open("mme1");
    mme.write(mme.air(Rig.IMSI));
    assertThat(rig.calls).as("our own realm is served").hasSize(1);
    rig.calls.clear();
    mme.destinationRealm = GERMAN;
    mme.write(mme.air("262010000000001"));
    assertThat(hub.read().command()).isEqualTo(Command.AUTHENTICATION_INFORMATION);

    hub.originHost = "hss." + GERMAN;
    hub.originRealm = GERMAN;
    hub.write(
        hub.request(Command.CANCEL_LOCATION, "234150000000001")
            .putText(Avp.DESTINATION_HOST, mme.host));
    assertThat(hub.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);
    assertThat(rig.log.getLast()).contains("does not fit the IMSI");
    hub.write(
        hub.request(Command.CANCEL_LOCATION, "262010000000001")
            .putText(Avp.DESTINATION_HOST, mme.host));
    rig.reply(new Answer.Missing(0));
    assertThat(at(mme.read(), Avp.ORIGIN_REALM).text()).isEqualTo(GERMAN);
  }

  private static void ulr(TestPeer peer, String host, String realm) {
    peer.originHost = host;
    peer.originRealm = realm;
    peer.write(peer.ulr(Rig.IMSI, IN_GERMANY, 1004, 0x22));
  }

  /** Each may name any network, so only screening refuses anything. */
  private static AgentSettings settings(Screening screening) {
    return Rig.settings(
        Stream.of(
                new Entry(HUB, Role.RELAY, Role.MME, Role.HSS).screening(screening),
                new Entry("guest.partner.example", Role.MME).screening(screening),
                new Entry("listed.corp.example", Role.MME),
                new Entry("*.epc.example", Role.MME, Role.RELAY))
            .map(entry -> entry.plmns(List.of(PeerRule.ANY_PLMN)).rule())
            .toList(),
        List.of(),
        List.of(Route.toHss(Route.ANY_REALM, "", "", List.of(HUB))));
  }
}
