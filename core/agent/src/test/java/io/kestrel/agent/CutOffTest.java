package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static io.kestrel.agent.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.DialledPeer;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ToAgent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CutOffTest {
  private static final String CHOOSY = "choosy." + Rig.REALM;
  private static final List<PeerRule> RULES =
      List.of(new Entry(CHOOSY, Role.MME).disconnectWhenCutOff(true).rule(), Rig.ANYONE);

  private final Rig rig =
      new Rig(
          Rig.settings(
              RULES,
              List.of(new DialledPeer(CHOOSY, List.of("mme"), 3868, DialledPeer.Transport.TCP)),
              List.of()));

  @Test
  void aPeerWithAnotherWayIsSentAwayUntilTheSiteIsBack() {
    TestPeer choosy = rig.open(CHOOSY);
    TestPeer captive = rig.open("captive");
    spend(Readiness.ISOLATED, 1200);
    Message dpr = dprs(choosy).getFirst();
    assertThat(TestPeer.at(dpr, Avp.DISCONNECT_CAUSE).int32()).as("REBOOTING").isZero();
    assertThat(dprs(captive)).isEmpty();

    choosy.write(choosy.air(IMSI));
    choosy.write(choosy.answer(dpr, Result.SUCCESS));
    assertThat(choosy.closed).as("with a request under way").isFalse();
    rig.reply(Refusal.BUSY.answer());
    spend(Readiness.ISOLATED, 100);
    assertThat(choosy.closed).isTrue();
    choosy.agent.onClose();
    assertThat(rig.log.getLast()).contains("is down: this site is cut off");

    TestPeer again = rig.accept(CHOOSY);
    again.write(again.cer().putApplication(Application.S6A));
    assertThat(again.closed).isTrue();
    assertThat(again.inbox).as("an error would stop it from trying again").isEmpty();
    assertThat(rig.open("newcomer").closed).isFalse();

    spend(Readiness.SERVING, 100);
    assertThat(rig.open(CHOOSY).closed).isFalse();
  }

  @Test
  void takeoversSendNobodyAway() {
    TestPeer choosy = rig.open(CHOOSY);
    for (int i = 0; i < 5; i++) {
      spend(Readiness.ISOLATED, 800);
      spend(Readiness.SERVING, 100);
    }
    assertThat(dprs(choosy)).isEmpty();
  }

  @Test
  void suchAPeerIsNotDialledMeanwhile() {
    spend(Readiness.ISOLATED, 1200);
    List<DialledPeer> dialled = new ArrayList<>();
    rig.agent.join(
        new Switchboard(List.of(new Switchboard.Line(rig.agent, Runnable::run))),
        (peer, _, _) -> dialled.add(peer));
    spend(Readiness.ISOLATED, 5000);
    assertThat(dialled).isEmpty();
    spend(Readiness.SERVING, 100);
    assertThat(dialled).hasSize(1);
  }

  private void spend(Readiness readiness, int millis) {
    rig.tell(new ToAgent.Hosting(0, 1, readiness));
    rig.advance(millis * MS);
  }

  private static List<Message> dprs(TestPeer peer) {
    return peer.inbox.stream().filter(each -> each.command() == Command.DISCONNECT_PEER).toList();
  }
}
