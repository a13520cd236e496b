package io.kestrel.diameter.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemoteNodeTest {
  private static final LocalNode LOCAL =
      new LocalNode("hss.example", "example", List.of(Application.S6A), 1);

  @ParameterizedTest
  @CsvSource({
    "0, false, 2001",
    "0, true, 2001",
    "1, false, 5017",
    "1, true, 2001",
    "2, true, 5017"
  })
  void aPeerMayNameTlsWhereItIsInUse(int inbandSecurityId, boolean overTls, int expected) {
    MessageWriter cer =
        new MessageWriter()
            .beginRequest(Command.CAPABILITIES_EXCHANGE, 1, 1)
            .putText(Avp.ORIGIN_HOST, "mme.example")
            .putText(Avp.ORIGIN_REALM, "example")
            .putApplication(Application.S6A)
            .putInt32(Avp.INBAND_SECURITY_ID, inbandSecurityId);
    Result result = Result.SUCCESS;
    try {
      RemoteNode.read(new Message().wrap(cer.end().toBytes(), 0), LOCAL, overTls);
    } catch (DiameterException refusal) {
      result = refusal.result();
    }
    assertThat(result.code()).isEqualTo(expected);
  }
}
