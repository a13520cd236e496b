package io.kestrel.interop;

import static io.kestrel.interop.rig.Request.hex;
import static io.kestrel.interop.rig.TestLab.REALM;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.RawPeer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** RFC 6733 over a bare socket. It needs no outside program. */
class BaseProtocolTest extends LabTest {
  private static final int COMMAND_CODE_END = 7;
  private static final int APPLICATION_END = 11;

  @Test
  void capabilitiesExchangeLooksForAnyCommonApplication() throws Exception {
    RawPeer mixed = unopened("mixed." + REALM);
    MessageWriter offer =
        mixed.cer().putInt32(Avp.AUTH_APPLICATION_ID, 4).putInt32(Avp.ACCT_APPLICATION_ID, 3);
    assertThat(mixed.ask(offer.putApplication(Application.S6A))).isEqualTo(Result.SUCCESS);

    RawPeer relay = unopened("Mixed-Case." + REALM);
    assertThat(relay.ask(relay.cer().putInt32(Avp.AUTH_APPLICATION_ID, -1)))
        .isEqualTo(Result.SUCCESS);

    RawPeer charging = unopened("charging." + REALM);
    assertThat(charging.ask(charging.cer().putInt32(Avp.AUTH_APPLICATION_ID, 4)))
        .isEqualTo(Result.NO_COMMON_APPLICATION);
    assertThat(charging.isAtEnd()).isTrue();

    RawPeer stranger = unopened("mme.example.org");
    assertThat(stranger.ask(stranger.cer().putApplication(Application.S6A)))
        .isEqualTo(Result.UNKNOWN_PEER);
    assertThat(stranger.isAtEnd()).isTrue();
  }

  @Test
  void whatIsUnknownLeavesTheLinkUp() throws Exception {
    Phone phone = lab.provision();
    RawPeer mme = rawPeer("unknown", "a");
    // Framed-MTU, which S6a has no use for, without the M bit and then with it.
    assertThat(mme.ask(mme.air(phone).putEncoded(hex("0000000c0000000c000005dc"))))
        .isIn(Result.SUCCESS, Result.AUTHENTICATION_DATA_UNAVAILABLE);
    assertThat(mme.ask(mme.air(phone).putEncoded(hex("0000000c4000000c000005dc"))))
        .isEqualTo(Result.AVP_UNSUPPORTED);

    byte[] identityCheck = mme.air(phone).end().toBytes();
    identityCheck[COMMAND_CODE_END] = (byte) 324;
    Message answer = mme.exchange(identityCheck);
    assertThat(Result.of(answer)).isEqualTo(Result.COMMAND_UNSUPPORTED);
    assertThat(answer.isError()).isTrue();

    byte[] overS13 = mme.air(phone).end().toBytes();
    overS13[APPLICATION_END]++;
    assertThat(Result.of(mme.exchange(overS13))).isEqualTo(Result.APPLICATION_UNSUPPORTED);

    assertThat(mme.ask(mme.begin(Command.DEVICE_WATCHDOG))).isEqualTo(Result.SUCCESS);
    assertThat(mme.ask(mme.begin(Command.DISCONNECT_PEER).putInt32(Avp.DISCONNECT_CAUSE, 0)))
        .isEqualTo(Result.SUCCESS);
  }

  @Test
  void brokenFramingGetsItsError() throws Exception {
    Phone phone = lab.provision();
    RawPeer mme = rawPeer("broken", "b");
    // A DRMP that claims to be longer than the message.
    assertThat(mme.ask(mme.air(phone).putEncoded(hex("0000012d0000004000000001"))))
        .isEqualTo(Result.INVALID_AVP_LENGTH);
    byte[] request = mme.air(phone).end().toBytes();
    request[4] |= 0x20;
    assertThat(Result.of(mme.exchange(request))).isEqualTo(Result.INVALID_HDR_BITS);
    request = mme.air(phone).end().toBytes();
    request[0] = 2;
    assertThat(Result.of(mme.exchange(request))).isEqualTo(Result.UNSUPPORTED_VERSION);
    assertThat(mme.isAtEnd()).isTrue();
  }

  @Test
  void messagesAreFoundHoweverTcpCutsThem() throws Exception {
    Phone phone = lab.provision();
    RawPeer mme = rawPeer("pieces", "c");
    for (byte octet : mme.air(phone).end().toBytes()) {
      mme.write(new byte[] {octet});
      Thread.sleep(1);
    }
    List<Integer> answered = new ArrayList<>(List.of(mme.readAnswer().hopByHopId()));

    var stream = new ByteArrayOutputStream();
    for (int i = 0; i < 501; i++) {
      stream.writeBytes(mme.air(phone).end().toBytes());
    }
    byte[] bytes = stream.toByteArray();
    mme.write(Arrays.copyOf(bytes, bytes.length - 50));
    for (int i = 0; i < 500; i++) {
      answered.add(mme.readAnswer().hopByHopId());
    }
    mme.write(Arrays.copyOfRange(bytes, bytes.length - 50, bytes.length));
    answered.add(mme.readAnswer().hopByHopId());
    assertThat(answered.stream().sorted()).isEqualTo(IntStream.range(2, 504).boxed().toList());
  }

  private RawPeer unopened(String host) throws IOException {
    return closedLater(new RawPeer(host, lab.port("a")));
  }
}
