package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.TestLab.REALM;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.RawPeer;
import io.kestrel.lab.Ports;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that the OTP peer, on which the other tests rest, notices a planted fault. */
@Needs(ERLANG)
class StrictDecodingTest {
  @ParameterizedTest
  @CsvSource({
    "CANCELLATION_TYPE, 9, 5004",
    "AUTH_SESSION_STATE, 1, 5009",
    "CLR_FLAGS, 1, 5005", // It lacks Cancellation-Type.
    "ERROR_DIAGNOSTIC, 1, 5008"
  })
  void aFaultyCancelIsNoticed(Avp avp, int value, String error) throws Exception {
    int port = Ports.findFree(1);
    OtpPeer mme = new OtpPeer("strict", REALM).listen(port);
    try (RawPeer hss = RawPeer.open("planter", port)) {
      mme.awaitConnections(1);
      hss.ask(
          hss.begin(Command.CANCEL_LOCATION)
              .putNoStateMaintained()
              .putText(Avp.DESTINATION_HOST, mme.host())
              .putText(Avp.DESTINATION_REALM, REALM)
              .putText(Avp.USER_NAME, Phone.stranger().imsi())
              .putInt32(avp, value));
    }
    assertThatThrownBy(mme::close)
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("{" + error);
  }
}
