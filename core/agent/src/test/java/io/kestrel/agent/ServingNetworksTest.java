package io.kestrel.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Limits;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** TS 29.272 5.2.3.1.3. We are 262/02 and 208/01, and the IMSI is of 001/01. */
class ServingNetworksTest {
  private static final String OURS = "epc.mnc002.mcc262.3gppnetwork.org";
  private static final String THEIRS = "epc.mnc410.mcc310.3gppnetwork.org";

  private final Rig rig =
      new Rig(
          new AgentSettings(
              Rig.HSS,
              Rig.HSS,
              Rig.REALM,
              List.of(OURS),
              List.of("20801"),
              List.of(
                  PeerRule.of("relay.example", Role.MME, Role.RELAY),
                  PeerRule.of("mme.localdomain", Role.MME),
                  limitedTo("shared.example", "90170", "310410"),
                  limitedTo("any." + THEIRS, PeerRule.ANY_PLMN)),
              List.of(),
              List.of(),
              List.of(),
              Limits.DEFAULT,
              false));
  private final TestPeer relay = rig.open("relay.example");

  @ParameterizedTest
  @CsvSource({
    "mme." + THEIRS + ", " + THEIRS + ", 130014, true",
    "mme.partner.example, EPC.MNC410.MCC310.3GPPNETWORK.ORG, 130014, true",
    "mme." + THEIRS + ", " + THEIRS + ", 130024, false",
    "mme." + THEIRS + ", " + THEIRS + ", 00f110, false",
    "mme." + THEIRS + ", " + OURS + ", 62f220, false",
    "mme." + THEIRS + ", localdomain, 00f110, false",
    "mme." + OURS + ", " + OURS + ", 62f220, true",
    "mme." + OURS + ", " + OURS + ", 02f810, true",
    "mme." + OURS + ", " + OURS + ", 00f110, true",
    "mme." + OURS + ", " + OURS + ", 130014, false",
    "mme." + OURS + ", " + OURS + ", ffffff, false",
    "mme." + OURS + ", localdomain, 00f110, true",
    "mme." + OURS + ", " + THEIRS + ", 130014, false",
    "mme.localdomain, localdomain, 00f110, true",
    "mme.localdomain, localdomain, 09f107, false",
    "unlisted.example, example, 00f110, true",
    "unlisted.example, example, 62f220, true",
    "unlisted.example, example, 09f107, false",
    "shared.example, example, 09f107, true",
    "shared.example, " + OURS + ", 62f220, false",
    "any." + THEIRS + ", " + THEIRS + ", 09f107, true"
  })
  void aHostGetsVectorsForItsOwnNetworks(String host, String realm, String plmn, boolean served) {
    relay.originHost = host;
    relay.originRealm = realm;
    relay.write(air(Integer.parseInt(plmn, 16), Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO));
    assertThat(rig.calls).hasSize(served ? 1 : 0);
    if (!served) {
      assertThat(relay.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);
      assertThat(rig.log.getLast()).contains(host, "plmns");
    }
  }

  @Test
  void soDoesOneThatAsksForUtranVectors() {
    relay.originRealm = THEIRS;
    relay.write(air(0x00f110, Avp.REQUESTED_UTRAN_GERAN_AUTHENTICATION_INFO));
    assertThat(relay.result()).isEqualTo(Result.AUTHORIZATION_REJECTED);
  }

  private MessageWriter air(int plmn, Avp kind) {
    return relay
        .request(Command.AUTHENTICATION_INFORMATION, Rig.IMSI)
        .putInt24(Avp.VISITED_PLMN_ID, plmn)
        .beginGroup(kind)
        .endGroup();
  }

  private static PeerRule limitedTo(String host, String... plmns) {
    return new Entry(host, Role.MME).plmns(List.of(plmns)).rule();
  }

  @ParameterizedTest
  @CsvSource({
    "mme." + OURS + ", 00f110, '', ''",
    "mme." + OURS + ", 02f810, '', ''",
    "mme." + THEIRS + ", 130014, 310410, 310410",
    "shared.example, 09f107, 90170, 90170",
    "any." + THEIRS + ", 00f110, 310410, 310410",
    "any." + THEIRS + ", 02f810, 310410, 310410",
    "any." + THEIRS + ", 09f107, 90170, 310410",
    "any." + THEIRS + ", 130062, 310260, 310260"
  })
  void aForeignHostIsJudgedByItsNameToo(String host, String plmn, String abroad, String own) {
    relay.originHost = host;
    relay.write(air(Integer.parseInt(plmn, 16), Avp.REQUESTED_UTRAN_GERAN_AUTHENTICATION_INFO));
    var air = (Request.Authenticate) rig.reply(Refusal.ROAMING_NOT_ALLOWED.answer());
    assertThat(air.abroad()).isEqualTo(Digits.pack(abroad));
    assertThat(air.sendersNetwork()).isEqualTo(Digits.pack(own));
    assertThat(relay.result()).isEqualTo(Result.ROAMING_NOT_ALLOWED);
  }
}
