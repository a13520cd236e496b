package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Any framed bytes get one well-formed answer or a closed connection, and harm no other peer. */
class AgentFuzzTest {
  private static final AgentSettings SETTINGS =
      Rig.settings(
          List.of(PeerRule.of("*." + Rig.REALM, Role.values())),
          List.of(),
          List.of(Route.toHss("", "9", "9", List.of("absent." + Rig.REALM))));

  static Stream<byte[]> samples() {
    TestPeer peer = new Rig().accept("mme1");
    return Stream.of(
            peer.cer().putApplication(Application.S6A).putInt32(Avp.INBAND_SECURITY_ID, 0),
            peer.base(Command.DISCONNECT_PEER),
            peer.air(IMSI)
                .beginGroup(Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO)
                .putInt32(Avp.NUMBER_OF_REQUESTED_VECTORS, 2)
                .putOctets(Avp.RE_SYNCHRONIZATION_INFO, new byte[30])
                .endGroup(),
            peer.ulr(IMSI)
                .putTbcd(Avp.MME_NUMBER_FOR_MT_SMS, "123")
                .putInt32(Avp.DRMP, 3)
                .beginGroup(Avp.OC_SUPPORTED_FEATURES)
                .endGroup(),
            peer.request(Command.PURGE_UE, "9")
                .putText(Avp.ROUTE_RECORD, "dra")
                .beginGroup(Avp.PROXY_INFO)
                .putText(Avp.PROXY_HOST, "p")
                .endGroup(),
            peer.request(Command.NOTIFY, IMSI).putInt32(Avp.NOR_FLAGS, 64),
            peer.request(Command.CANCEL_LOCATION, "9").putText(Avp.DESTINATION_HOST, "nobody"),
            peer.request(Command.SEND_ROUTING_INFO_FOR_SM)
                .putTbcd(Avp.MSISDN, "123")
                .putTbcd(Avp.SC_ADDRESS, "45"),
            peer.request(Command.REPORT_SM_DELIVERY_STATUS)
                .beginGroup(Avp.USER_IDENTIFIER)
                .putText(Avp.USER_NAME, IMSI)
                .endGroup()
                .putTbcd(Avp.SC_ADDRESS, "45")
                .beginGroup(Avp.SM_DELIVERY_OUTCOME)
                .beginGroup(Avp.MME_SM_DELIVERY_OUTCOME)
                .putInt32(Avp.SM_DELIVERY_CAUSE, 1)
                .endGroup()
                .endGroup(),
            peer.answer(
                new Message().wrap(peer.request(Command.CANCEL_LOCATION).end().toBytes(), 0),
                Result.USER_UNKNOWN))
        .map(message -> message.end().toBytes());
  }

  @MethodSource("samples")
  @FuzzTest(maxDuration = "60s")
  void anyMessage(byte[] input) {
    if (input == null || input.length < Message.HEADER_BYTES || input.length > Message.MAX_BYTES) {
      return;
    }
    byte[] bytes = input.clone();
    ByteBuffer.wrap(bytes).putInt(bytes[0] << 24 | bytes.length);
    Rig rig = new Rig(SETTINGS);
    rig.agent.trace(Digits.pack(IMSI), Digits.NONE, Duration.ofSeconds(1), _ -> {});
    TestPeer bystander = rig.open("mme2");
    for (TestPeer peer : List.of(rig.accept("mme1"), rig.open("mme1"))) {
      peer.write(bytes, rig.nowNanos);
      while (!rig.calls.isEmpty()) {
        rig.reply(Refusal.USER_UNKNOWN.answer());
      }
      if (!peer.closed) {
        assertThat(peer.inbox).hasSize(new Message().wrap(bytes, 0).isRequest() ? 1 : 0);
      }
      for (Message answer : peer.inbox) {
        assertThat(Result.of(answer).isProtocolError()).isEqualTo(answer.isError());
        assertThat(answer.avps().find(Avp.UNKNOWN)).isFalse();
      }
    }
    bystander.inbox.clear();
    bystander.write(bystander.ulr(IMSI));
    rig.reply(Rig.registered());
    assertThat(bystander.result()).isEqualTo(Result.SUCCESS);
  }

  @Test
  void seededMutations() {
    SplittableRandom random = new SplittableRandom(1);
    for (byte[] sample : samples().toList()) {
      for (int i = 0; i < 500; i++) {
        byte[] bytes = Arrays.copyOf(sample, sample.length - (i % 5 == 0 ? random.nextInt(12) : 0));
        for (int flips = random.nextInt(4); flips >= 0; flips--) {
          bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
        }
        anyMessage(bytes);
      }
    }
  }
}
