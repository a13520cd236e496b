package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static io.kestrel.agent.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.border.RelayRights;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Limits;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.codec.Endpoint;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

class HomeNetworkTest {
  private static final int TWO_DIGITS = 0x00f110;
  private static final int THREE_DIGITS = 0x000110;

  @Test
  void aLongerMncThatBeginsTheImsiIsAbroadIfOurRealmNamesTheShorter() {
    assertThat(roams("epc.mnc001.mcc001.3gppnetwork.org", THREE_DIGITS)).isTrue();
    assertThat(roams("epc.mnc001.mcc001.3gppnetwork.org", TWO_DIGITS)).isFalse();
  }

  @Test
  void aShorterMncIsAbroadIfHomePlmnsNamesTheLonger() {
    assertThat(roams("epc.mnc010.mcc001.3gppnetwork.org", TWO_DIGITS, "001010")).isTrue();
    assertThat(roams("epc.mnc010.mcc001.3gppnetwork.org", THREE_DIGITS, "001010")).isFalse();
  }

  @Test
  void anImsiOfAnotherNetworkIsNotOursForTheFirstDigitOfItsMsin() {
    assertThat(roams("epc.example", TWO_DIGITS, "00110")).isFalse();
    assertThat(roams("epc.mnc010.mcc001.3gppnetwork.org", TWO_DIGITS)).isFalse();
  }

  @Test
  void aReloadThatChangesHomePlmnsIsToldToTheNodesUntilTheyHaveIt() {
    Rig rig = new Rig(settings("epc.example", "20801"));
    rig.announceLevel8();
    rig.agent.reconfigure(settings("epc.example", "20810"));
    rig.advance(100 * MS);
    for (Answer answer : List.of(Answer.DONE, Refusal.CONFLICT.answer(), Answer.DONE)) {
      assertThat(rig.calls).isNotEmpty();
      while (!rig.calls.isEmpty()) {
        assertThat(((Maintenance.ChangeHome) rig.reply(answer)).plmns())
            .containsExactly(Digits.pack("20810"));
      }
      rig.advance(2100 * MS);
    }
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void soIsTheListThatAnAgentStartsWith() {
    Rig rig = new Rig(settings("epc.example", "20810"));
    rig.announceLevel8();
    rig.advance(100 * MS);
    assertThat(rig.homes)
        .flatExtracting(Maintenance.ChangeHome::plmns)
        .containsExactly(Digits.pack("20810"));
  }

  @Test
  void butNoListThatAnotherSiteHasYetToConfirm() {
    Rig rig = new Rig(settings("epc.example", "20801"));
    rig.agent.expectAgents(List.of(new Endpoint(Endpoint.Role.AGENT, 1, 1, 0)));
    rig.announceLevel8();
    rig.advance(3000 * MS);
    rig.agent.reconfigure(settings("epc.example", "20810"));
    rig.advance(3000 * MS);
    assertThat(rig.homes).isEmpty();
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void theRelayOfANationalPartnerStaysLimitedToItsNetwork() {
    AgentSettings settings = settings("epc.mnc001.mcc001.3gppnetwork.org", "00102");
    PeerRule relay = PeerRule.of("*.3gppnetwork.org", Role.RELAY, Role.MME);
    var ours = new RelayRights("dra." + settings.realm(), relay, false, settings);
    var theirs = new RelayRights("dea.epc.mnc002.mcc001.3gppnetwork.org", relay, false, settings);

    String french = "mme.epc.mnc001.mcc208.3gppnetwork.org";
    assertThat(ours.ruleFor(french)).isNotNull();
    assertThat(theirs.ruleFor(french)).isNull();
    assertThat(theirs.ruleFor("mme.epc.mnc002.mcc001.3gppnetwork.org")).isNotNull();
  }

  private static AgentSettings settings(String realm, String... homePlmns) {
    return new AgentSettings(
        Rig.HSS,
        Rig.HSS,
        realm,
        List.of(),
        List.of(homePlmns),
        List.of(Rig.ANYONE),
        List.of(),
        List.of(),
        List.of(),
        Limits.DEFAULT,
        false);
  }

  private static boolean roams(String realm, int visited, String... homePlmns) {
    return ulr(realm, visited, homePlmns).roaming();
  }

  private static Request.UpdateLocation ulr(String realm, int visited, String... homePlmns) {
    Rig rig = new Rig(settings(realm, homePlmns));
    TestPeer mme = rig.open("mme1");
    mme.destinationRealm = realm;
    mme.write(mme.ulr(IMSI, visited, 1004, 0x22));
    return (Request.UpdateLocation) rig.reply(Rig.registered());
  }
}
