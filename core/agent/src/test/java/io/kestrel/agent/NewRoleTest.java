package io.kestrel.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

class NewRoleTest {
  private static final String HOST = "both.ims.example";

  @Test
  void aConnectedPeerMayUseAnApplicationThatAReloadHasBrought() {
    var rig = new Rig(settings(Role.MME));
    rig.announceLevel8();
    TestPeer peer = rig.accept(HOST);
    peer.write(peer.cer().putApplication(Application.S6A).putApplication(Application.SH));
    assertThat(peer.result()).isEqualTo(Result.SUCCESS);
    peer.write(udr(peer));
    assertThat(peer.result()).isEqualTo(Result.APPLICATION_UNSUPPORTED);

    rig.agent.reconfigure(settings(Role.MME, Role.APPLICATION_SERVER));
    peer.write(udr(peer));
    rig.advance(Rig.MS);

    assertThat(rig.calls.element().request()).isInstanceOf(Request.FindNumber.class);
  }

  private static MessageWriter udr(TestPeer peer) {
    return peer.request(Command.USER_DATA)
        .beginGroup(Avp.USER_IDENTITY)
        .putText(Avp.PUBLIC_IDENTITY, "tel:+4477")
        .endGroup()
        .putInt32(Avp.DATA_REFERENCE, 17);
  }

  private static AgentSettings settings(Role... roles) {
    return Rig.settings(List.of(PeerRule.of(HOST, roles)), List.of(), List.of());
  }
}
