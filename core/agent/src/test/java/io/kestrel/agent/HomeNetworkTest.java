package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.AgentSettings;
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
  void aShorterMncIsAbroadIfOurRealmNamesTheLonger() {
    assertThat(roams("epc.mnc010.mcc001.3gppnetwork.org", TWO_DIGITS)).isTrue();
    assertThat(roams("epc.mnc010.mcc001.3gppnetwork.org", THREE_DIGITS)).isFalse();
  }

  private static boolean roams(String realm, int visited) {
    Rig rig = new Rig(AgentSettings.of(Rig.HSS, realm, List.of(Rig.ANYONE)));
    TestPeer mme = rig.open("mme1");
    mme.destinationRealm = realm;
    mme.write(mme.ulr(IMSI, visited, 1004, 0x22));
    return ((Request.UpdateLocation) rig.reply(Rig.registered())).roaming();
  }
}
