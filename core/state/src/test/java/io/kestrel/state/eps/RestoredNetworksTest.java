package io.kestrel.state.eps;

import static io.kestrel.state.eps.Phones.imsi;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.TariffFeatures;
import io.kestrel.protocol.Visit;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Phones that may not roam, which a restore has located at one of our own MMEs. */
class RestoredNetworksTest {
  private static final String OWN = "00101";
  private static final String FRANCE = "20801";
  private static final String SPAIN = "21407";
  private static final String UNKNOWN = "";
  private static final ServingNode MME =
      new ServingNode(new Host("mme1", "epc.mnc001.mcc001.3gppnetwork.org"), Digits.NONE);

  private final Phones phones = new Phones();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyOneWhoseNetworkHasLeftHomePlmnsIsCancelled(boolean leftBeforeTheRestore) {
    changeHome(FRANCE, SPAIN);
    if (leftBeforeTheRestore) {
      changeHome(SPAIN);
    }
    restore(FRANCE, SPAIN, OWN);
    if (!leftBeforeTheRestore) {
      assertThat(cancelled()).isEmpty();
      changeHome(SPAIN);
    }
    assertThat(cancelled()).containsExactly(0);
  }

  @Test
  void oneWhoseNetworkIsUnknownAttachesAgainIfItMayHaveLeft() {
    changeHome(FRANCE, OWN);
    restore(UNKNOWN);
    changeHome(FRANCE, SPAIN);
    assertThat(cancelled()).as("after its own network has gone, and another has come").isEmpty();

    changeHome(SPAIN);
    changeHome(SPAIN);
    assertThat(cancelled()).containsExactly(0);
    assertThat(phones.notices(0)).containsExactly(new Notice.Cancel(true, true));
  }

  @Test
  void theNextBackupHasTheNetworkToo() {
    changeHome(FRANCE);
    restore(FRANCE);
    var backup = phones.state().eps.records.scan(new Provision.Scan(0, 0, 9, true, true), _ -> 0);
    assertThat(Visit.plmn(backup.subscribers().getFirst().activity().visit()))
        .isEqualTo(Digits.pack(FRANCE));
  }

  @Test
  void oneThatRoamsWhereTheRestoredProfileForbidsIsCancelled() {
    changeHome(SPAIN);
    phones.putProfile("local", 1000, false, true);
    phones.call(new Maintenance.Suspect(0, List.of(MME.host())));
    List<String> networks = List.of(FRANCE, SPAIN, FRANCE);
    for (int phone = 0; phone < networks.size(); phone++) {
      phones.put(phone, phone < 2 ? "local" : "default", false);
      ServingNode abroad =
          MME.host().asMme(Digits.NONE, TariffFeatures.ALL, (int) Digits.pack(networks.get(phone)));
      phones.call(new Maintenance.Locate(0, abroad, List.of(imsi(phone))));
    }
    assertThat(phones.notices(0)).containsExactly(new Notice.Cancel(true, true));
    assertThat(phones.state().eps.registrations.hasMme(imsi(0))).isFalse();
    assertThat(List.of(1, 2))
        .allMatch(phone -> phones.state().eps.registrations.hasMme(imsi(phone)));
  }

  private void restore(String... networks) {
    phones.putProfile("local", 1000, false, true);
    phones.call(new Maintenance.Suspect(0, List.of(MME.host())));
    for (int phone = 0; phone < networks.length; phone++) {
      phones.put(phone, "local", false);
      int plmn = (int) Digits.pack(networks[phone]);
      phones.call(new Maintenance.Locate(0, MME, List.of(imsi(phone)), plmn));
    }
  }

  private void changeHome(String... plmns) {
    phones.call(new Maintenance.ChangeHome(0, Stream.of(plmns).map(Digits::pack).toList()));
  }

  private List<Integer> cancelled() {
    for (phones.reload(); phones.state().eps.nodes.isSweeping(); phones.reload()) {
      phones.sweep();
    }
    return IntStream.range(0, 3).filter(phone -> !phones.owed(phone).isEmpty()).boxed().toList();
  }
}
