package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Refusal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open5GS's MME drops a ULA without a subscription, which only a success may have. */
class RefusedUlrTest {
  private final Rig rig = new Rig();

  @Test
  void itHasNothingThatAnMmeCouldTakeForASuccess() {
    TestPeer mme = rig.open("mme1");
    mme.write(mme.ulr(IMSI));
    rig.reply(Refusal.BUSY.answer());
    Message ula = mme.inbox.getFirst();
    assertThat(List.of(Avp.ULA_FLAGS, Avp.SUBSCRIPTION_DATA))
        .noneMatch(avp -> ula.avps().find(avp));
    assertThat(mme.result()).isEqualTo(Result.TOO_BUSY);
  }
}
