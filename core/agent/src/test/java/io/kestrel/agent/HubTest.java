package io.kestrel.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The HSSs of several partners behind one hub, on a default route. */
class HubTest {
  private static final String HUB = "hub.ipx.example";

  private final Rig rig =
      new Rig(
          Rig.settings(
              List.of(
                  new Entry(HUB, Role.HSS, Role.RELAY)
                      .plmns(List.of("20810", "20820", "26201"))
                      .perSecond(10)
                      .rule(),
                  Rig.ANYONE),
              List.of(),
              List.of(Route.toHss("*", "", "", List.of(HUB)))));
  private final TestPeer mme = rig.open("mme1");
  private final TestPeer hub = rig.open(HUB);

  @ParameterizedTest
  @CsvSource({"mnc010.mcc208, 2", "mnc020.mcc208, 0", "mnc001.mcc262, 0"})
  void onlyAVisitorsOwnHssCancelsOrResetsIt(String network, int passed) {
    speakAs(network);
    cancel();
    hub.write(
        hub.request(Command.RESET)
            .putText(Avp.DESTINATION_HOST, mme.host)
            .putText(Avp.USER_ID, "20810"));
    assertThat(mme.inbox).hasSize(passed);
    assertThat(hub.inbox).hasSize(2 - passed);
  }

  @Test
  void theirRequestsAreHeldToTheHubsRate() {
    speakAs("mnc010.mcc208");
    for (int i = 0; i < 10; i++) {
      cancel();
    }
    assertThat(mme.inbox).hasSize(2);
    assertThat(hub.inbox).map(Result::of).hasSize(8).containsOnly(Result.UNABLE_TO_DELIVER);
  }

  private void speakAs(String network) {
    hub.originRealm = "epc." + network + ".3gppnetwork.org";
    hub.originHost = "hss." + hub.originRealm;
  }

  private void cancel() {
    hub.write(
        hub.request(Command.CANCEL_LOCATION, "208100000000001")
            .putText(Avp.DESTINATION_HOST, mme.host));
    if (!rig.calls.isEmpty()) {
      rig.reply(new Answer.Missing(0));
    }
  }
}
