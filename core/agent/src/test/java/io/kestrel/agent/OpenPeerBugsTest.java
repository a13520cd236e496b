package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Refusal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The README's known issues that concern Diameter peers. */
class OpenPeerBugsTest {
  private static final AgentSettings SETTINGS =
      Rig.settings(
          List.of(PeerRule.of("old.epc.example", Role.HSS), PeerRule.of("*.epc.example", Role.MME)),
          List.of(),
          List.of(Route.toHss("", "001019", "001019", List.of("old.epc.example"))));

  private final Rig rig = new Rig(SETTINGS);

  @Test
  @ExpectedToFail(
      value = "Open5GS's MME drops a ULA without ULA-Flags",
      withExceptions = AssertionError.class)
  void aRefusedUlrIsAnsweredAsOpen5gsNeeds() {
    TestPeer mme = rig.open("mme1");
    mme.write(mme.ulr(IMSI));
    rig.reply(Refusal.BUSY.answer());
    assertThat(mme.read().avps().find(Avp.ULA_FLAGS)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Another HSS's requests reach only the peers of the same agent process",
      withExceptions = AssertionError.class)
  void theOldHssesCancelIsNotRefusedForAnMmeAtAnotherAgent() {
    TestPeer old = rig.open("old");
    old.write(
        old.request(Command.CANCEL_LOCATION, "001019000000001")
            .putText(Avp.DESTINATION_HOST, "elsewhere.epc.example"));
    assertThat(old.inbox).extracting(Result::of).doesNotContain(Result.UNABLE_TO_DELIVER);
  }
}
