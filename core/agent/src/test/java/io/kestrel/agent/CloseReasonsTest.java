package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static io.kestrel.agent.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Result;
import java.util.List;
import org.junit.jupiter.api.Test;

class CloseReasonsTest {
  private final Rig rig = new Rig();

  @Test
  void noCer() {
    TestPeer silent = rig.accept("mme1");
    rig.advance(10_100 * MS);
    assertThat(lineAtCloseOf(silent)).startsWith("Closed a connection from").contains("no CER");
  }

  @Test
  void aRequestBeforeTheCer() {
    TestPeer hasty = rig.accept("mme1");
    hasty.write(hasty.air(IMSI));
    assertThat(lineAtCloseOf(hasty)).endsWith("its first message was not a CER");
  }

  @Test
  void noCommonApplication() {
    TestPeer charging = rig.accept("ocs");
    charging.write(charging.cer().putInt32(Avp.AUTH_APPLICATION_ID, 4));
    assertThat(lineAtCloseOf(charging)).endsWith("failed with result 5010");
  }

  @Test
  void theWatchdog() {
    TestPeer mme = rig.open("mme1");
    rig.advance(100_000 * MS);
    assertThat(lineAtCloseOf(mme))
        .isEqualTo("Peer mme1.epc.example is down: it was silent for three watchdog periods");
  }

  @Test
  void aDwrThatWaitedTooLong() {
    TestPeer mme = rig.open("mme1");
    rig.advance(1100 * MS);
    mme.write(mme.answer(mme.read(), Result.SUCCESS));
    rig.advance(32_000 * MS);
    mme.write(mme.ulr(IMSI));
    assertThat(lineAtCloseOf(mme)).contains("a DWR unanswered for 30 s");
  }

  @Test
  void aMalformedAnswer() {
    TestPeer mme = rig.open("mme1");
    byte[] answer = mme.base(Command.CANCEL_LOCATION).end().toBytes();
    answer[0] = 2;
    answer[4] = 0;
    mme.write(answer, rig.nowNanos);
    assertThat(lineAtCloseOf(mme)).endsWith("a malformed message (5011)");
  }

  @Test
  void eitherSidesDpr() {
    TestPeer leaving = rig.open("mme1");
    TestPeer polite = rig.open("mme2");
    TestPeer deaf = rig.open("mme3");
    leaving.write(leaving.base(Command.DISCONNECT_PEER).putInt32(Avp.DISCONNECT_CAUSE, 0));
    assertThat(lineAtCloseOf(leaving)).endsWith("it sent a DPR");
    rig.agent.stop(() -> {});
    polite.write(polite.answer(polite.read(), Result.SUCCESS));
    assertThat(lineAtCloseOf(polite)).endsWith("we are stopping");
    rig.advance(3100 * MS);
    assertThat(lineAtCloseOf(deaf)).contains("did not answer our DPR");
  }

  @Test
  void aReloadThatDropsThePeer() {
    TestPeer mme = rig.open("mme1");
    rig.agent.reconfigure(
        AgentSettings.of(Rig.HSS, Rig.REALM, List.of(PeerRule.of("other", Role.MME))));
    assertThat(lineAtCloseOf(mme)).endsWith("is down: it is not on the allow list");
  }

  @Test
  void aStrangerGetsOneLineAndAHealthCheckNone() {
    rig.accept("checker").agent.onClose();
    TestPeer stranger = rig.accept("mme.elsewhere.example");
    stranger.write(stranger.cer().putApplication(Application.S6A));
    stranger.agent.onClose();
    assertThat(rig.log)
        .containsExactly("Refused peer mme.elsewhere.example: it is not on the allow list");
  }

  @Test
  void anEmptyAllowListIsNotTakenForARestore() {
    AgentSettings nobody = AgentSettings.of(Rig.HSS, Rig.REALM, List.of());
    for (AgentSettings settings : List.of(nobody, nobody.closedForRestore())) {
      rig.agent.reconfigure(settings);
      TestPeer mme = rig.accept("mme1");
      mme.write(mme.cer().putApplication(Application.S6A));
    }
    assertThat(rig.log)
        .containsExactly(
            "Refused peer mme1.epc.example: it is not on the allow list",
            "Refused peer mme1.epc.example: the cluster is closed for a restore");
  }

  @Test
  void aStormOfClosesIsCounted() {
    rig.advance(100 * MS);
    for (int i = 0; i < 1000; i++) {
      TestPeer hasty = rig.accept("mme1");
      hasty.write(hasty.air(IMSI));
      hasty.agent.onClose();
    }
    rig.advance(10_100 * MS);
    assertThat(rig.log).hasSize(21).endsWith("980 more peer events were not logged");
  }

  private String lineAtCloseOf(TestPeer peer) {
    assertThat(peer.closed).isTrue();
    rig.log.clear();
    peer.agent.onClose();
    assertThat(rig.log).hasSize(1);
    return rig.log.getFirst();
  }
}
