package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Avp;
import io.kestrel.protocol.Refusal;
import io.kestrel.testing.FailsOnlyWith;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The README's known issues that concern Diameter peers. */
class OpenPeerBugsTest {

  private final Rig rig = new Rig();

  @Test
  @ExpectedToFail(
      value = "Open5GS's MME drops a ULA without ULA-Flags",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[ULA-Flags].*was false")
  void aRefusedUlrIsAnsweredAsOpen5gsNeeds() {
    TestPeer mme = rig.open("mme1");
    mme.write(mme.ulr(IMSI));
    rig.reply(Refusal.BUSY.answer());
    assertThat(mme.read().avps().find(Avp.ULA_FLAGS)).as("ULA-Flags").isTrue();
  }
}
